# UC10: provisioning ignores a new `public_ca` for an unchanged public address

- **Found by:** A model, as tester.
- **Promise:** docs/configuration.md: the PEM file of `public_ca` replaces `sites/ca.pem`.
- **Symptom:** The operator replaces a TCP load balancer with a TLS proxy, sets `public_ca` and provisions again. The command succeeds, but
  `sites/ca.pem` still has the cluster's authority. It changes without a message when a site is next added.
- **Cause:** Only `prepare_connection` in crates/provision/src/credentials.rs writes that file, and `replace_retired_addresses` calls it
  only for a kit whose addresses change.
- **Script:** tests/known_bugs/operations/provisioning_ignores_new_public_ca.py.
- **Fix:** Each provisioning copies a PEM file of `public_ca` over the `ca.pem` of the kits and further accounts that use the public
  address.
- **Second fix:** A `public_ca` that is removed, or changes to or from `"system"`, updates `ca.pem` and the `ca_file` of those files. A
  `ca_file` that was edited to another path is kept.
- **Test:** Case UC10, and `existing_kits_follow_a_removed_or_system_public_ca`.
