# J3. `moefed run` trained its first round with an earlier run's settings

- Found by: a model, as tester of the operator's tools.
- Symptom: After a failed run, the next printed its new `training_config`, and its sites used the old one.
- Cause: An open round with a submission keeps its settings.
- Fix: The run publishes such a round before its sites start, and says so. The acknowledged submissions in it still count. `cluster start` prints that the round keeps its settings.
- Test: `repeated_commands::run_publishes_a_round_with_outdated_settings_before_its_sites_start` (end to end).
- Cost: One more version, which `--rounds` does not count.
