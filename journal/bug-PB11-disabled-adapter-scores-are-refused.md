# PB11: scores from a `disable_adapter` block are refused after it

- **Found by** a model, as tester. It is a regression of TB12's fix.
- **Symptom.** `report_metrics` raises `InvalidInputError` for scores that are the version's.
- **Cause.** `check_is_untrained` examines the adapters at the report, and not during the passes.
- **Fix.** None was tried, for lack of time. TB12's fix stays, because its wrong metrics were silent.
- **Test.** Case PB11.
