# O25. A renewal in a copy installed the original directory's certificate

- Found by: a model, as tester of the operator's tools.
- Symptom: `renew-certificates` printed "Renewed" and kept the old `[api_certificate]`.
- Cause: The inventory stores absolute paths.
- Fix: Provisioning records the description's relative path in `authority/description-path`. A renewal refuses to run while that description names other files than the inventory, and prints the provisioning command. A directory of an earlier release is compared with its `cluster.toml`. Without a description, nothing is compared.
- Test: `repeated_commands::renewal_in_a_copy_does_not_install_the_certificate_of_the_original_directory` (end to end).
- Cost: A new file, which earlier releases ignore. An invalid description blocks a renewal.
