# TC5: a renewal fails after the removal of `[api_certificate]`

- **Found by:** A model, as tester.
- **Promise:** SEC-08, docs/operator-guide.md: to remove the section, provision and renew.
- **Symptom:** The external key is the output of `openssl ecparam -genkey`, which provisioning and the nodes accept. After the removal,
  `renew-certificates` fails with "invalid private key". Provisioning has replaced `ca.pem`, so the operator can no longer connect.
- **Cause:** `issue_certificate` in crates/provision/src/authority.rs keeps the node's `api.key`, and `load_key` parses only its first PEM
  block. With any other format, all nodes keep the withdrawn key.
- **Script:** tests/known_bugs/operations/renewal_fails_after_external_certificate.py.
- **Fix:** A renewal generates a new API key if another authority has issued the node's current certificate.
- **Cost:** That one renewal replaces two files, as the renewal of an external certificate does.
- **Test:** Case TC5.
