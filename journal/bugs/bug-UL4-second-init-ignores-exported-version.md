# UL4: a second `cluster init` ignores the version of an exported directory

- **Found by:** A model, while working on UC4.
- **Symptom:** Sites list submissions that the imported model contains as `stale_base`, if no command in the operator's directory has seen
  their rounds.
- **Cause:** `recreate_cluster` took the final version from the history alone.
- **Fix:** An exported directory has its cluster id and version in the weights' metadata, also in release 0.3.0. The rounds up to that
  version count as published.
- **Test:** Case UL4.
