# F28: `site receipts` listed another cluster's receipts

**Found by.** A model, as tester of the site client.

**Symptom.** With a new kit beside an old state directory, `receipts` said `accepted` and `check` passed.

**Cause.** Only `Site::open` compared the directory's identity with the kit.

**Fix.** `StateDirectory::check_identity` also serves `receipts`, `log` and `check`.

**Test.** `test_commands_refuse_the_state_directory_of_another_site` in python/tests/test_repeated_submissions.py.
