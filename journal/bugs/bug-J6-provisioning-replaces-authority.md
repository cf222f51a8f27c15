# J6. A new `public_ca` broke the kits in `sites/`

- Found by: a model, as tester of the operator's tools.
- Symptom: They kept the nodes' addresses, but trusted the proxy's authority.
- Cause: All kits share `sites/ca.pem`.
- Fix: Such kits get the public address, and the output lists them. Copies that were handed out are unaffected.
- Test: `repeated_commands::kit_gets_the_public_address_together_with_its_authority` (end to end).
- Cost: None.
