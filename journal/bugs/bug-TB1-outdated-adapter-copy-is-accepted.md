# TB1: an outdated copy of a LoRA adapter repeats an earlier round

- **Found by:** A model, as tester.
- **Promise:** P8 and PY-12: a delta that an outdated copy wrote raises `InvalidInputError`; each submission counts once.
- **Symptom:** Master weights of a LoRA adapter are created before the loop, or the adapter checkpoint of round 1 is restored after the
  steps of round 2. The submission is accepted, and version 2 contains the delta of round 1 again (1.001 times, expected 0.001).
- **Cause:** `StaleCopyDetector` (python/moefed/torch/model/stale_copy.py) samples only `get_merged_parameters`, which has no adapter
  factors. `AdapterSet.record_start` (adapters.py) tests B only before the round's first step, so any later write of the previous B passes.
- **Script:** tests/known_bugs/training/outdated_adapter_copy_repeats_earlier_round.py.

**Fix.** `AdapterCopyDetector` keeps samples of the B matrices of the process's last 16 submissions. It refuses matrices that equal
master weights which had such values before their first step, and matrices that were assigned such values after the last step.
TB1b is the remainder.

**Test.** The script, and `test_copy_of_an_adapter_is_refused_only_if_it_is_outdated` in python/tests/test_adapters.py.

**Cost.** From the second round with adapters, one sample of the B matrices after each step.
