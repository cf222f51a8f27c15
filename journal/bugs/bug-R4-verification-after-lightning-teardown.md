# R4: verification ran after Lightning's teardown

- **Found by** a model, as tester.
- **Symptom.** On an accelerator, `submit()` after `Trainer.fit` refused a correct model.
- **Cause.** The last step's tasks waited until `submit()`. Lightning had moved the model to the CPU by then, but not the saved
  inputs.
- **Fix.** That of [R3](bug-R3-replay-uses-later-weights.md). The callback also runs the remaining tasks in `on_train_end`, for a
  last step that a gradient scaler skipped.
- **Test.** `test_pass_on_a_device_is_replayed_before_the_step`, where float64 stands for the other device.
- **Costs and limits.** Not run on a GPU.
