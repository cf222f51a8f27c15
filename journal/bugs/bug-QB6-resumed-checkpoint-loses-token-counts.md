# QB6: a resumed checkpoint lost its token counts (fixed for one rank)

- **Found by** a model, as tester of the clients.
- **Symptom.** After SIGKILL at step 12 of 16, `resume_from_checkpoint` in the same round sent the whole delta with 1,024 of its
  4,096 tokens, and so with a quarter of its weight.
- **Cause.** No count survived the process.
- **Fix.** After each step, the client appends the hash of a sample of the weights and the token counts to `step-tokens-1.bin` in
  the state directory. A round whose first step begins at such weights starts with those counts. Records are not restored, so the
  floors may withhold more than they would without the crash.
- **Test.** `test_checkpoint_of_the_same_round_has_its_tokens_after_a_restart`.
- **Cost.** One append without fsync for each step: 32 bytes, and 8 for each expert. Its time was not measured.
- **Limits, by reading.** Tokens are still lost for all ranks but the first, without a `torch.optim` optimizer on the model's own
  parameters, for a checkpoint in a lower precision, and if a power failure or a full disk loses the entry.
