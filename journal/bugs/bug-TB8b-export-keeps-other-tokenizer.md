# TB8b: an export keeps another tokenizer's files if there is no config.json

- **Found by** a model, as tester. It is the remainder of TB8.
- **Symptom.** `from_pretrained` loads the other tokenizer's chat template with the export.
- **Cause.** `check_directory` recognizes another model only beside a config.json.
- **Attempt.** Comparing tokenizer_config.json also refused the model's own tokenizer, which `save_pretrained` rewrites (PD2). It was undone.
- **Test.** `directory_with_only_another_tokenizer_is_refused`, which is expected to fail.
