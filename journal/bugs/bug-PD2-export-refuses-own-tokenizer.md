# PD2: an export is refused beside the model's own tokenizer

- **Found by:** A model, as tester. It is a regression of the fix of TB8.
- **Promise:** docs/checkpoints.md: only another model's tokenizer files cause a refusal.
- **Symptom:** A script loads the imported checkpoint's tokenizer, saves it to an empty directory, and exports there. The export exits
  with 2, because chat_template.jinja is "another model's". Commit 47c48929 exports.
- **Cause:** `check_directory` in crates/checkpoint/src/model_files.rs compares the bytes of tokenizer_config.json. `save_pretrained`
  rewrites that file, and moves its chat template to a file of its own.
- **Script:** tests/known_bugs/training/export_refuses_own_tokenizer.py.
- **Fix:** That comparison was undone, which leaves TB8b open.
