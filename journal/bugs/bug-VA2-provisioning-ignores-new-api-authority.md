# VA2: provisioning ignores a new `ca` of `[api_certificate]` in kits and further accounts

- **Found by:** A model, as tester.
- **Promise:** docs/configuration.md: `ca` is what clients trust. docs/operator-guide.md: provisioning and renewal install your own
  certificate.
- **Symptom:** Another authority issues the next API certificate. The operator changes `ca`, provisions and renews without a warning.
  admin.toml works, but every kit in `sites/` and every file in `accounts/` fails with `UnknownIssuer`, also after another provisioning.
- **Cause:** `update_public_authority` in crates/provision/src/credentials.rs handles only a PEM file of `public_ca`. `prepare_connection`
  runs only for admin.toml, new accounts and retired addresses.
- **Script:** tests/known_bugs/operations/provisioning_ignores_new_api_authority.py.
- **Fix:** Provisioning copies a PEM file of `api_certificate.ca` over each `ca.pem` to which `public_ca` does not apply.
- **Test:** Case VA2.
- **Limits:** A change of `ca` to or from `"system"`, and the removal of the section, were fixed later (WA5).
