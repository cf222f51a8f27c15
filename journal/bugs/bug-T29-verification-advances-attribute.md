# T29: verification advanced a nested attribute

- **Found by** a model, as tester.
- **Symptom.** A schedule in a nested attribute of the model advanced in each replay, so training differed from plain PyTorch.
- **Cause.** The shadow copied objects to a depth of 1.
- **Fix.** It copies the site's own objects to a depth of 8.
- **Test.** `test_replay_does_not_advance_a_nested_attribute`.
- **Costs and limits.** Nested objects of frameworks and of the standard library, objects with `__del__`, and
  nested containers of over 1,024 items are still shared.
