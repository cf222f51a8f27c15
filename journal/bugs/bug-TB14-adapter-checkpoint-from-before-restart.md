# TB14: an adapter checkpoint from before a restart repeats an earlier round

- **Found by:** A model, as tester.
- **Promise:** PY-12: a delta that an outdated copy wrote raises `InvalidInputError`, also after a restart.
- **Symptom:** A restarted site ends round 2 by restoring the adapter that it submitted in round 1. Version 2 contains that delta again.
  This confirms a variant of TB1b.
- **Cause:** `AdapterCopyDetector` (python/moefed/torch/model/adapter_copies.py) keeps its history only in memory.
- **Script:** tests/known_bugs/training/adapter_checkpoint_from_before_restart_is_accepted.py.

**Fix.** The detector stores hashes of its samples in `adapter-hashes.json`, before each submission with an adapter.

**Test.** The script.

**Cost.** One more file in the state directory, which earlier releases ignore.
