# OB11: a round that resumes after unfreezing parameters loses its tokens

- **Found by:** a model, as tester. Release 0.3.0 has it too.
- **Promise:** P8: a delta is weighted by the tokens that trained it.
- **Symptom:** A round trains the head and then the whole model, and resumes in the second phase. The whole delta is accepted with 1,024
  of its 4,096 tokens.
- **Cause:** As in OB10. The restarted process samples other parameters, so the step log lacks its hash.
- **Script:** tests/known_bugs/training/resumed_second_phase_loses_token_counts.py.
- **Fix:** After parameters become trainable, each step is also logged under the hash of the sample that a restarted process would take.
  Only the first sample of a round is compared with these entries.
- **Cost:** In a later phase, one more sample before and after each step, and up to two more entries in the step log.
- **Not covered:** A phase that only freezes parameters, and a later phase's checkpoint that no step follows, still lose their tokens.
- **Test:** the script.
