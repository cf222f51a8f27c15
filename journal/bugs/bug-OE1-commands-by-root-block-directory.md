# OE1: root's `account add` makes the inventory unreadable for its owner

- **Found by:** A model, from a tester's lead. It is the remainder of RC7 and SD1.
- **Promise:** OPS-07: the directory restores the cluster.
- **Symptom:** After root has added an account or rotated a token in a user's directory, that user's `account add`, rotations, renewals and
  restores fail with `Permission denied`.
- **Cause:** `write_private_file` in crates/provision/src/files.rs replaces a file by one of mode 600 that belongs to its caller. Only the
  history and the privacy copies went to the directory's owner.
- **Fix:** Every file and subdirectory does. At the top of a deployment directory, the owner is that of `authority`, so a deployment that
  root provisions inside a user's directory stays root's.
- **Test:** Case OE1, and `root_keeps_the_secrets_that_it_provisions_in_another_users_directory` (crates/provision).
- **Cost and limits:** The owner can read root's copies of the certificates and keys that the description names, so root must trust that
  description. Files that an earlier release gave to root need a `chown`.
