# O23: a second `moefed run` exported the first run's best version

- **Found by** a model, as tester of operations.
- **Symptom.** Without `--best-metric`, a run in a reused directory exported version 1 instead of the last one.
- **Cause.** The export tested the cluster's stored setting instead of the option.
- **Fix.** It tests the option.
- **Test.** `test_endless_script_stops_after_the_last_round_and_the_best_version_is_exported` in python/tests/test_run.py.
