# J4. `model revert` ignored `--timeout`

- Found by: a model, as tester of the operator's tools.
- Symptom: With two of five nodes down it waited without output.
- Cause: It waited for the version without a deadline.
- Fix: It waits as `round close` does, and exits with status 4, the cause, and a note that the revert is recorded.
- Test: `repeated_commands::revert_exits_at_its_timeout_if_the_open_round_cannot_be_published` (end to end).
- Cost: None.
