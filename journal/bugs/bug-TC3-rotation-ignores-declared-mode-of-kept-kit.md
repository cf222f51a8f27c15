# TC3: a rotation weakens the privacy mode that a site has set in its own kit

- **Found by:** A model, as tester.
- **Promise:** docs/operator-guide.md: "If the site last declared a stricter mode to the cluster, the kit has that mode."
  docs/privacy.md: the hospital sets the protection in its kit.
- **Symptom:** A site edits its kit from `public` to `consortium` and submits. `account rotate-token` issues a `public` kit, and prints that
  mode. The new kit is `consortium` only if the operator has deleted its own copy.
- **Cause:** `apply_declared_privacy_mode` in crates/provision/src/credentials.rs returns early if `sites/NAME.toml` exists.
- **Script:** tests/known_bugs/operations/rotation_ignores_declared_mode_of_kept_kit.py.
- **Fix:** The stricter declared mode also replaces that of a kept kit.
- **Cost:** To weaken a site's mode, the operator edits the kit after the rotation instead of before it.
- **Test:** Case TC3.
