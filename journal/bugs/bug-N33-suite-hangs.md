# N33: the test suite could hang

**Found by.** CI, which reached its limit of 90 minutes.

**Symptom.** Most Python tests failed from 58% on, and the run never ended.

**Cause.** Not established. A full disk gives the same failures and hang, and no test had a timeout.

**Fix.** pytest-timeout and nextest end a test after 15 minutes. `scripts/run-with-timeout` ends each stage with all its processes.
`scripts/test` checks the free space first, and pytest deletes a passed test's files. A fresh clone took 20 GB after a whole run.

**Test.** tests/test_scripts.py.
