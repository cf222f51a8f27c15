# UN3b: a record count of 0 centers the router's rows in `moefed site submit`

**Found by.** A model, while fixing UN3.

**Symptom and cause.** As in UN3, with the file of `--records`.

**Fix.** `read_record_file` omits a count of 0 for an expert without tokens.

**Test.** The case `cli` of python/tests/test_unused_expert_records.py.

**Cost.** `withheld` no longer lists those experts.
