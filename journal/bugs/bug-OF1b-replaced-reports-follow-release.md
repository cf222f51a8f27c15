# OF1b: sites replace the reports for which full disks released the best reverted version

Fixed in release 0.4.0: see [storage-account.md](../storage-account.md). The rest describes release 0.3.1.

- **Found by:** A model, while fixing OF1.
- **Symptom:** All sites report an open version as better than a reverted one, and full disks release the reverted one. The sites then
  replace their reports with worse values. The revert cannot be undone, although its version was the best.
- **Cause:** A site can replace its report of any of the last four versions.
- **Open:** Waiting for final metrics reopens TA9, whose case has a complete and open best version. A pin keeps the reverted version.
- **Test:** `replaced_reports_do_not_cost_a_reverted_best_version` in crates/ledger/tests/ledger/evaluations.rs is expected to fail.
