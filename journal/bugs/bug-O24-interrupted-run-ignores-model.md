# O24. An interrupted `moefed run` later accepted another model

- Found by: a model, as tester of the operator's tools.
- Symptom: After Ctrl-C at the end of the import, a run with another `--model` trained and exported the first.
- Cause: The model's hash was written after the directory was marked as initialized.
- Fix: It is written before the import.
- Test: `repeated_commands::local_cluster_is_not_initialized_without_its_model_hash` (end to end).
- Cost: None.
