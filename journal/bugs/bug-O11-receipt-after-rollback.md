# O11: a receipt outlived a restore by release 0.1.0

**Found by.** A model, as tester of operations.

**Symptom.** After a rollback, the site answered `accepted` for a discarded submission.

**Cause.** Release 0.1.0 reports no `restores`, and their absence counted as a confirmation.

**Fix.** With such a node the site looks the submission up: when its input is repeated, and for all receipts once the
version has risen by 1,000. After a restore with a smaller `--version`, only a repeated `submit` corrects a receipt.

**Test.** `restore_that_the_cluster_does_not_report_discards_the_stored_receipt` in
crates/client/tests/simulated/stored_state.rs.
