# OM3: a return of the first phase's parameters alone discards the second phase's training (open)

- **Found by:** a model, as tester of OB9's fix, which extended it to manual routing. With hooks, the code before that fix has it in
  consortium mode.
- **Promise:** P8: a delta is weighted by the tokens that trained it.
- **Symptom:** A round trains the head and then only the experts, and restores the head alone. It is withheld with 0 tokens, even in public
  mode.
- **Cause:** `RollbackDetector._compare_samples` (python/moefed/torch/observe/rollbacks.py) restores all counts when the first phase's
  sample returns, although the later samples are unchanged.
- **Open:** OB9's fix stays, because that bug published the training of 4 patients. Ignoring such a return was rejected without a trial: the
  restored parameters would keep the records of their undone steps. A fix needs counts for each phase.
- **Script:** tests/known_bugs/training/restored_first_phase_discards_second_phase.py.
