# Progress that 0.3.0 carried for a nested module was not sent

- **Found by** a model, while it fixed T6.
- **Symptom.** That progress was deleted when its outer module was sent.
- **Cause.** It was stored under the key of the outer module, and the nested one had become a branch.
- **Fix.** Such deltas move to the branch's key atomically. The outer module's records do not, because they may not have reached it.
- **Test.** `test_progress_carried_under_an_outer_module_is_sent_with_its_own_branch`.
- **Costs and limits.** The move needs a gradient of the branch. If the outer module is sent before any, the rule for tensors that only some
  carried rounds changed applies.
