# T8: a rollback kept the counts of the undone steps

- **Found by** a model, as tester of training.
- **Symptom.** `load_best_model_at_end` published a delta of 4 patients with the tokens of 512.
- **Cause.** Applied passes were never removed.
- **Fix.** A hash of sampled weights identifies each step, and a return to it restores its counts.
- **Test.** `test_rollback_restores_the_counts_of_its_checkpoint`.
- **Limits.** Rollbacks of a part of the model, or without a `torch.optim` optimizer of its parameters, are not detected.
- **Cost.** It adds work to training steps, which was not measured.
