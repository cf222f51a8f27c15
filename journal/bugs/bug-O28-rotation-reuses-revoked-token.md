# O28. A rotation could not reinstate an account after an interrupted rotation

- Found by: a model, as tester of the operator's tools.
- Symptom: After a lost response and a revocation, every rotation failed with "already in use".
- Cause: The pending token was reused, and it was the revoked one.
- Fix: If the cluster refuses a resumed rotation's token with a conflict, the command generates another.
- Test: `repeated_commands::rotation_replaces_a_pending_token_that_was_revoked` (end to end).
- Cost: None.
