# OM7: a round that resumes after it has frozen parameters lacks its earlier tokens (open)

- **Found by:** a model, as tester of OB11's fix. The code before that fix has it too.
- **Promise:** P8: a delta is weighted by the tokens that trained it.
- **Symptom:** The delta is accepted with 1,024 of its 5,120 tokens.
- **Cause:** `LaterPhases.detect_phase` (python/moefed/torch/observe/phases.py) sees only new parameters, so the step log lacks the hash
  that the restarted process computes.
- **Open:** No fix was tried, because no time remained to test one.
- **Script:** tests/known_bugs/training/resumed_freezing_phase_loses_token_counts.py.
