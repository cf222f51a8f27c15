# QB6c: rank without state directory loses token counts

**Found by.** A model, in the review of documented limits.

**Symptom.** As QB6b, for a rank whose host lacks the state directory.

**Cause.** That rank cannot write its step log. It logs a warning.

**Open.** The fix of QB6b does not cover it. Sending each entry to the first rank needs a message in every optimizer step, whereas
ranks exchange messages only within calls of the site. That was not built.

**Test.** `test_checkpoint_of_the_same_round_has_the_tokens_of_every_rank[False]`, expected to fail.
