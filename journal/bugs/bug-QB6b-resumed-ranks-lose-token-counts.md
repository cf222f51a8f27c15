# QB6b: resumed ranks lose token counts

**Found by.** A model, in the review of documented limits.

**Symptom.** Two ranks that resume from a checkpoint of the same round report 3 of an expert's 4 tokens.

**Cause.** Only the first rank had a step log.

**Fix.** Each other rank appends to `step-tokens-1.rank-N.bin` in the state directory.

**Costs and limits.** One append for each rank and step. QB6c remains.

**Test.** `test_checkpoint_of_the_same_round_has_the_tokens_of_every_rank[shared]`.
