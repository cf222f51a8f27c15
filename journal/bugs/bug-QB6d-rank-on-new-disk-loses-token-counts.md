# QB6d: a rank that restarts on another disk loses its token counts

**Found by.** A model, as the remainder of QB6c.

**Symptom.** As QB6b, for a rank that cannot write the state directory, or restarts without its earlier one.

**Why it is open.** The fix of QB6c stores the counts locally. Sending each entry to the first rank needs a message in every optimizer
step, whereas ranks exchange messages only within calls of the site. That was not built.

**Test.** `test_checkpoint_of_the_same_round_has_the_tokens_of_every_rank[ephemeral]`, expected to fail.
