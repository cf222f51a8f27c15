# PB11: scores from a `disable_adapter` block are refused after it

- **Found by** a model, as tester. It is a regression of TB12's fix.
- **Symptom.** `report_metrics` raises `InvalidInputError` for scores that are the version's.
- **Cause.** `check_is_untrained` examines the adapters at the report, and not during the passes.

**Fix.** The root's `forward` records whether each pass since the load had its adapters disabled. A report is accepted with a non-zero
adapter only if there was such a pass, and no other: of the root, of an expert, or in compiled code.

**Remaining.** A pass with gradients or in compiled code counts as one with adapters. So does a script that scores both the version and
its adapter. These must report inside the block.

**Test.** The case, and `test_scores_count_as_the_versions_only_if_every_pass_disabled_the_adapters` in python/tests/test_adapters.py.
