# A9, H15: an executed request took effect again

- **Found by** models, as testers of the API (A9) and of client histories (H15).
- **Symptom.** A repeated revert discarded a round after 1,024 other actions, and a repeated suspension took effect after a restore.
- **Cause.** The ledger remembered the last 1,024 requests, and a restore none.
- **Fix.** From feature level 4 on, it remembers every action but a close, whose repetition has no effect. A restore and an upgrade
  rebuild that index from the records of actions.
- **Test.** `executed_request_has_no_further_effect_after_many_actions_an_upgrade_and_a_restore` in
  crates/ledger/tests/ledger/restore.rs.
- **Cost.** The state keeps a hash, a time and a version for each action.
