# WA5: a withdrawn `[api_certificate]` leaves its authority in the kits

- **Found by:** A model, as tester.
- **Promise:** SEC-07, and docs/configuration.md: clients trust `ca` only with an `[api_certificate]`.
- **Symptom:** The operator adds the section, provisions, removes it before any renewal, and provisions again. The nodes' certificates
  never change. admin.toml works, but the files in `sites/` and `accounts/` fail with `UnknownIssuer`. They work with release 0.3.0.
- **Cause:** Since the fix of VA2, `update_public_authority` in crates/provision/src/credentials.rs copies `api_certificate.ca` over
  each `ca.pem`. It does not write the built-in authority when the description names no other.
- **Script:** tests/known_bugs/operations/withdrawn_api_certificate_breaks_kits.py.
- **Fix:** `replace_trust_anchors` applies every change of `[api_certificate]` to `ca.pem` and `ca_file`, including one to or from
  `"system"`. A further operator's file also follows admin.toml to or from the public address.
- **Test:** Case WA5, and `existing_files_connect_like_new_ones_after_a_change_of_api_certificate`.
- **Cost:** None.
