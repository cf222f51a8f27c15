# RB6: `site log` listed uncharged private metrics as sent

**Found by.** A model, as tester of the clients.

**Symptom.** A full disk prevented an evaluation's charge, so nothing was sent. The restarted site sent another noisy value. The log
listed both as sent, at the epsilon of one, which looked like an uncharged second release.

**Cause.** `Site::charge_report` appended the entry before `commit_charge`, and nothing corrected it if that failed.

**Fix.** The entry follows the charge. Before any charged report is sent, it is appended if the log's last MiB lacks it.

**Test.** `log_lists_exactly_the_charged_reports_after_a_crash_at_any_step` in crates/client/tests/simulated/charges.rs, and case RB6.

**Cost.** Each report reads that MiB twice. One that is sent again after a further MiB of entries is listed again.
