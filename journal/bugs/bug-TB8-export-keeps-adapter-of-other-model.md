# TB8: an export keeps another model's adapter and tokenizer files

- **Found by:** A model, as tester.
- **Promise:** CKPT-06: `from_pretrained` loads an export. docs/checkpoints.md: a directory with another model's configuration or tokenizer
  files is refused.
- **Symptom:** An export into a directory that peft's `save_pretrained` wrote succeeds, and leaves its adapter and a chat template.
  `from_pretrained` applies that adapter, so the logits differ from the version's by 0.35.
- **Cause:** `ExportedFiles::check_directory` (crates/checkpoint/src/model_files.rs) accepts any directory without config.json, and
  `FILE_NAME_PATTERN` lacks adapter_config.json.
- **Script:** tests/known_bugs/training/export_keeps_adapter_of_other_model.py.
- **Fix:** A directory with adapter_config.json is refused. Tokenizer files remain as TB8b.
- **Test:** The script, and `directory_with_an_adapter_is_refused`.
- **Cost:** An export beside an adapter is refused.
