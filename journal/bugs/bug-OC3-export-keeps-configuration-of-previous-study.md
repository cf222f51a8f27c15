# OC3: an export keeps the previous study's configuration

- **Found by:** A model, as tester. It is the remainder of I11.
- **Promise:** docs/checkpoints.md: a directory with another model's configuration or tokenizer files is refused.
- **Symptom:** A next study's model without a config.json is exported into the previous study's directory, whose config.json and tokenizer
  stay beside the new weights.
- **Cause:** `check_directory` in crates/checkpoint/src/model_files.rs compared only the cluster id, which all studies share.
- **Fix:** The version of the weights in the directory must also be at least the study's first version.
- **Test:** Case OC3.
- **Cost and limits:** A configuration that was added to the previous study's export is refused even if it fits the new model. A later
  study's export is not recognized after the restore of an earlier study.
