# TA9b: a reverted version that is not worse than the best stays on full disks

A [stated limit](../inherent-limits.md) since release 0.4.0. The rest describes release 0.3.1.

- **Found by:** A model, while fixing TA9.
- **Promise:** CORE-17: a blocked cluster frees space within seconds, keeping pinned versions.
- **Symptom:** The unpinned version stays, and submissions wait if only its space would end the shortage.
- **Cause:** docs/study.md promises to retain it, so that a mistaken revert can be undone.
- **Open:** The ledger cannot tell whether a revert was a mistake. A release would lose the study's best weights, while the wait loses
  nothing. The runbook of MoefedDiskLow says how an operator releases the version.
- **Test:** `full_disks_retain_no_unpinned_reverted_version` in crates/ledger/tests/ledger/evaluations.rs is expected to fail.
