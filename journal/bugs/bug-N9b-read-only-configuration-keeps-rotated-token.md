# N9b: a read-only configuration keeps a rotated token (open)

- **Found by:** A model, as tester.
- **Symptom:** A rotated operator token restores a backup onto emptied nodes whose configuration directory is read-only.
- **Cause:** An empty node checks the token against `node.toml` and `bootstrap-tokens.json`, and such a node cannot write the latter.
- **Fix:** The container's documented command mounted the directory read-only, and now mounts it writable, like the systemd unit. For a
  directory that stays read-only, no fix is possible. After all nodes are emptied, every byte that they, the old directory and the backup
  hold is the same as if the token had never been rotated, and then the restore must succeed. Refusing every bootstrap token there would
  prevent each creation and restore, and refusing the rotation would keep a leaked token valid on the running cluster.
- **Test:** Case N9b, expected to fail.
- **Cost and limits:** Install the new `node.toml` on such nodes.
