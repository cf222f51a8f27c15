# VA1b: an uncopied action with a later timestamp supersedes a revocation

- **Found by:** A model, as the remainder of VA1.
- **Promise:** OPS-07, docs/backup.md: a revocation without a response applies.
- **Symptom:** A node whose clock is ahead confirms a rotation, and the cluster fails before the command has copied the log. A revocation of
  that account gets no response, and the restore omits it.
- **Cause:** `select_effective_actions` in crates/client/src/admin/history.rs orders two uncopied actions by their timestamps.
- **Fix:** The order of their entries in the history decides.
- **Test:** `earlier_action_with_a_later_timestamp_does_not_supersede_an_unconfirmed_revocation` in
  crates/client/tests/simulated/operator_history.rs.
- **Limit:** Timestamps still order an action without a response against one that is first copied before that command's deadline.
