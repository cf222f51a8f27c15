# PB6: the scores of a trained orthogonal adapter are accepted as the version's

- **Found by:** a model, as tester.
- **Promise:** OPS-25: a report is refused once the model is no longer that version.
- **Symptom:** After `load_latest`, a site adds and restores an adapter with `init_lora_weights="orthogonal"`. The cluster accepts a loss of
  0.04 for a version whose loss is 1.19.
- **Cause:** `AdapterSet.has_nonzero_product` (python/moefed/torch/model/adapters.py) exempts that initialization by its name, whatever the
  product is.
- **Script:** tests/known_bugs/training/trained_orthogonal_adapter_reports_metrics.py.

**Fix.** An adapter with a non-zero B is exempt only if it is orthogonal and its product is within the factors' rounding error of zero.
Every rank takes part, because the factors may be sharded. PiSSA, OLoRA and CorDA are no longer exempt: their initialization changes the
weights, which was refused already, so the exemption served only restored factors.

**Cost.** A report gathers each applied B matrix. If the factors are in bfloat16, a product below 1.6% of that of unrelated factors passes.

**Test.** The script, `test_orthogonal_adapter_reports_metrics_only_while_its_product_is_zero` and
`test_restored_pissa_adapter_reports_no_metrics` in python/tests/test_adapters.py.
