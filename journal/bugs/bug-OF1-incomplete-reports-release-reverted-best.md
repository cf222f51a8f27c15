# OF1: full disks release the best reverted version for a lead that later reports end

- **Found by:** A model, by reading the fix of TA9, and shown by a ledger test. No release has it.
- **Promise:** docs/study.md: the best version that a revert undid is retained, unless the disks are full and the best version is better.
- **Symptom:** Four sites report a loss of 5 for version 1, which is reverted. Two of them report 4 for version 8, and full disks release
  version 1. A further report of 20 makes version 8 the worse one, and the revert can no longer be undone.
- **Cause:** `is_reverted_and_superseded` in crates/ledger/src/best_version/candidates.rs compared with the current result alone, whose
  reports can be incomplete.
- **Fix:** Some better version must also have final metrics, or a report from each participating site that reported the reverted version.
  Final metrics alone cannot be required: they need publications, which the shortage prevents (TA9).
- **Test:** `full_disks_retain_a_reverted_best_version_until_its_reporters_have_reported_a_better_one` in
  crates/ledger/tests/ledger/evaluations.rs.
- **Cost:** While such a report is missing, the reverted version stays and submissions can wait, as in TA9b. OF1b remains.
