# QB1: a partly restored checkpoint published one patient's words

- **Found by** a model, as tester.
- **Symptom.** With `load_best_model_at_end` and an early best step, the Trainer restored every tensor of Qwen3-MoE except the
  experts. They were sent under the count of all 256 patients.
- **Cause.** A rollback was detected only if all sampled parameters returned.
- **Fix.** Each parameter's checksum is kept after each step that leaves it below `min_records`. A parameter that has such a
  checksum at `submit` has only that step's records.
- **Test.** `test_parameter_that_alone_returns_to_an_early_step_has_that_steps_records`.
- **Costs and limits.** One pass over the parameters in each of those steps and at `submit`, not measured. A partial rollback that
  further training follows is not detected, and the floor on positions is not restored. For the counts of words, see
  [QB1b](bug-QB1b-best-checkpoint-keeps-word-counts.md).
