# R3: a replay used later weights

- **Found by** a model, as tester.
- **Symptom.** On an accelerator, a head whose rows depend on the weights was withheld although it met the floors.
- **Cause.** A device's tasks ran after one or two optimizer steps, and the replay shares the current weights. A step with a
  closure had the same fault on the CPU.
- **Fix.** If a call was saved for verification, the tasks are awaited before the step, or at the end of its closure.
- **Test.** `test_pass_on_a_device_is_replayed_before_the_step`, with a substitute for the device.
- **Costs and limits.** One synchronization with the device in each step while any tensor or word needs records. Not measured, and
  not run on a GPU. An update without a `torch.optim` optimizer, or within the backward pass, still precedes the replay.
