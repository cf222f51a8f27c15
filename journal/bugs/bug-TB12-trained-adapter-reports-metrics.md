# TB12: the scores of a trained LoRA adapter are accepted as the version's

- **Found by:** A model, as tester.
- **Promise:** OPS-25: a report is refused once the model is no longer that version.
- **Symptom:** After `load_latest`, a site restores its personal adapter and reports a loss of 0.03 for a version whose loss is 1.19. With
  the same adapter merged, the report is refused.
- **Cause:** `check_is_untrained` (python/moefed/torch/loop/session.py) samples only the merged parameters, and not the adapters' B
  matrices.
- **Script:** tests/known_bugs/training/trained_adapter_reports_metrics.py.

**Fix.** `check_is_untrained` also refuses an applied adapter with a non-zero B, unless its initialization is neutral.

**Test.** The script.
