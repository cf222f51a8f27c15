# OJ7: with LoRA, the round after a withheld one counts as resumed

- **Found by:** a model, as tester of OB1's fix, which caused it. No release has it.
- **Promise:** P8: a branch whose input is constant counts all of its records.
- **Symptom:** Without any restart or checkpoint, a layer on a learned query is discarded despite 1,024 records.
- **Cause:** `StepBases.observe_start` (python/moefed/torch/loop/step_bases.py) took the hash of a single parameter as evidence of a resume.
  A load keeps LoRA's A matrix, so it equals the last step, and both rounds have the same base.

**Fix.** A single parameter is evidence only if a load overwrites it.

**Test.** tests/known_bugs/training/round_after_withheld_round_counts_as_resumed.py.
