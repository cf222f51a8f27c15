# VA3: provisioning ignores the removal of `public_ca`

- **Found by:** A model, as tester.
- **Promise:** docs/configuration.md: without `public_ca`, sites trust the API's authority.
- **Symptom:** The operator replaces a TLS proxy with a TCP load balancer at the same address, removes `public_ca` and provisions. The
  command succeeds, and the kits fail with `UnknownIssuer`.
- **Cause:** `update_public_authority` in crates/provision/src/credentials.rs returns unless `public_ca` is a PEM file.
- **Script:** tests/known_bugs/operations/provisioning_ignores_removed_public_ca.py.
- **Fix:** The second fix of UC10.
- **Test:** Case VA3.
