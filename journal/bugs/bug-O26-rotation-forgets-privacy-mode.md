# O26. A rotation forgot the privacy mode of a deleted kit

- Found by: a model, as tester of the operator's tools.
- Symptom: A consortium site silently got a differential kit.
- Cause: Only the kit stored the mode.
- Fix: `authority/privacy/NAME.toml` keeps the `[privacy]` section that was last written, and the command prints the mode. A kit that an earlier release wrote and that is deleted still becomes differential, and an edit of a deleted kit is unknown; the output names the resulting mode.
- Test: `repeated_commands::rotation_keeps_and_prints_the_privacy_mode_of_a_deleted_kit` (end to end).
- Cost: New files, which earlier releases ignore.
