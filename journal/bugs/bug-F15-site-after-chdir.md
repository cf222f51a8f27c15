# F15: `os.chdir` detached a site from its state directory

**Found by.** A model, as tester of the site client.

**Symptom.** `list_receipts` returned `[]`, and other calls failed.

**Cause.** The kit's paths stayed relative.

**Fix.** `load_site_config` makes them absolute.

**Test.** `test_site_keeps_its_state_directory_when_the_working_directory_changes` in
python/tests/test_repeated_submissions.py.
