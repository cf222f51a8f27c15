# UN3b: a record count of 0 centers the router's rows in `moefed site submit`

**Found by.** A model, while fixing UN3.

**Symptom and cause.** As in UN3, with the file of `--records`.

**Not fixed.** No change was tried. The command needs the same filter after `read_record_file`.

**Test.** The case `cli` of python/tests/test_unused_expert_records.py, expected to fail.
