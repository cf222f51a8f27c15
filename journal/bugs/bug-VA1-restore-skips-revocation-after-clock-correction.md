# VA1: a restore skips a committed revocation after a clock correction

- **Found by:** A model, as tester.
- **Promise:** OPS-07 and CORE-14; docs/backup.md: a revocation that was sent without a response applies, and no result depends on a clock.
- **Symptom:** The nodes' clocks are one hour ahead during `rotate-token s0`, and are corrected before a backup. `account revoke s0` is then
  committed, but its response is lost. The restore does not repeat it, and s0 submits.
- **Cause:** A regression of UC8. `select_repeated_actions` in crates/client/src/admin/restore.rs now passes the backed-up actions to
  `select_effective_actions` in history.rs, which orders by `time_ms`, the answering node's wall clock. The earlier rotation therefore
  supersedes the revocation. The entry does not record the length of the action log at its sending, which would order them.
- **Script:** tests/known_bugs/operations/restore_skips_revocation_after_clock_correction.py.
- **Fix:** The entry records that length as `min_action_index`, and no action before that index supersedes it. No copied action supersedes
  one that was never sent.
- **Test:** Case VA1.
- **Cost and limits:** Each command reads the log's copy once more. The directory's own uncopied actions are VA1b.
