# J7. A renewal ignored a changed `public_address`

- Found by: a model, as tester of the operator's tools.
- Symptom: `renew-certificates` printed "Renewed", and the certificates lacked the new host.
- Cause: It read only the inventory's copy of the description.
- Fix: The comparison of O25 also covers `public_address`.
- Test: `repeated_commands::renewal_requires_provisioning_after_a_change_of_the_public_address` (end to end).
- Cost: As for O25.
