# PB6: the scores of a trained orthogonal adapter are accepted as the version's

- **Found by:** a model, as tester.
- **Promise:** OPS-25: a report is refused once the model is no longer that version.
- **Symptom:** After `load_latest`, a site adds and restores an adapter with `init_lora_weights="orthogonal"`. The cluster accepts a loss of
  0.04 for a version whose loss is 1.19.
- **Cause:** `AdapterSet.has_nonzero_product` (python/moefed/torch/model/adapters.py) exempts that initialization by its name, whatever the
  product is.
- **Script:** tests/known_bugs/training/trained_orthogonal_adapter_reports_metrics.py.

**Open.** No fix was tried, for lack of time. The initial product is zero only up to rounding, so a fix needs a tolerance for each dtype,
and a collective operation for sharded factors. By the code, PiSSA, OLoRA and CorDA have the same exemption.
