# T18: selective checkpointing was refused

- **Found by** a model, as tester.
- **Symptom.** The verification of the first step failed.
- **Cause.** A selective checkpoint's cache serves one backward pass, and a replay has several.
- **Fix.** In a replay, a selective checkpoint recomputes everything.
- **Test.** `test_expert_that_checkpoints_itself_is_counted`, and case T18 of tests/known_bugs.
