# N9: a rotated operator token works on an empty node

- **Found by:** A model, by reading the journal; a model as tester reproduced it.
- **Symptom:** The old token restored a backup onto emptied nodes.
- **Cause:** Only `node.toml` named the bootstrap token, and only provisioning changed it.
- **Fix:** Each node records retired hashes beside its `node.toml`, outside the data directory. Commands also update the directory's
  `node.toml` files.
- **Test:** `operator_history::emptied_nodes_refuse_a_rotated_token_although_their_configuration_names_it` (end to end).
- **Cost and limits:** The systemd unit makes `/etc/moefed` writable. A node that never applied the rotation, or has a read-only
  configuration directory, still needs its new `node.toml`.

The read-only directory is open as N9b: `tests/known_bugs/recovery/read_only_configuration_keeps_rotated_token.py`.
