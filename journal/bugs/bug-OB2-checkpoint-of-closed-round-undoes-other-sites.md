# OB2: a checkpoint of a round that closed during an outage undoes the other sites' training

- **Found by:** a model, as tester.
- **Promise:** PY-12: an outdated copy is refused, also after a restart.
- **Symptom:** A site is killed, the round closes, and `resume_from_checkpoint` restores that round's weights in the next one. Version 2
  keeps 0.71 of the other sites' update.
- **Cause:** `StaleCopyDetector` (python/moefed/torch/model/stale_copy.py) tests the direction of the write. The killed run's own training
  is unknown to it, and lowers the correlation below its threshold.

**Fix.** `StepBases` (python/moefed/torch/loop/step_bases.py) stores a hash of each step with a hash of the loaded arrays. A round that
begins at a step of other arrays is refused, and its own steps inherit that base. Four parameters have their own hashes, because the
`Trainer` does not restore fused experts.

**Cost.** One more append for each step, of up to 80 bytes. Its time was not measured.

**Remaining, by the code.** Only the test of the direction judges a checkpoint that is restored after the first step or
in another precision (OJ6 covers `assign=True`), or that was trained without a `torch.optim` optimizer on the model's own parameters.

**Test.** The case, `test_checkpoint_of_an_unsubmitted_round_is_refused_in_the_next` and
`test_load_experts_hides_no_checkpoint_of_an_earlier_round` in python/tests/test_resumed_rounds.py.
