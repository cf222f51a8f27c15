# O7. A lost response to an operator's own rotation locked the operator out

- Found by: a model, as tester of the operator's tools.
- Symptom: After `account rotate-token operator` lost its response, every command failed with 401.
- Cause: The command always authenticated with the token that the committed rotation had invalidated.
- Fix: After a 401 it repeats the rotation with the pending token, in the same run or a later one.
- Test: `repeated_commands::operator_resumes_the_rotation_that_invalidated_its_own_token` (end to end).
- Cost: None.
