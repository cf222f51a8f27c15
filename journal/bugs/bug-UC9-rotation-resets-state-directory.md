# UC9: a rotation resets a kit's edited `state_directory`

- **Found by:** A model, as tester.
- **Promise:** SEC-06; docs/configuration.md: a kit may be edited. `rotate-token` replaces the token.
- **Symptom:** The kit names a state directory on another disk. After `rotate-token` it names `s0.state` again, without a message, and the
  site continues without its receipts and the rest of its state.
- **Cause:** `write_token` in crates/provision/src/credentials.rs rebuilds the kit from the description, and keeps only `[privacy]`.
- **Script:** tests/known_bugs/operations/rotation_resets_state_directory.py.
- **Fix:** A rotation keeps the kit's `state_directory`, unless that is the default `NAME.state`.
- **Test:** Case UC9.
- **Cost and limits:** A rotation no longer changes one `site_state_directory` for another. The edit of a deleted kit is lost, and
  `[connection]` still follows the description.
