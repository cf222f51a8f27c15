# QB6c: rank without state directory loses token counts

**Found by.** A model, in the review of documented limits.

**Symptom.** As QB6b, for a rank whose host lacks the state directory.

**Cause.** That rank cannot write its step log. It logs a warning.

**Fix.** The rank creates the directory on its own host. QB6d remains.

**Test.** `test_checkpoint_of_the_same_round_has_the_tokens_of_every_rank[local]`.

**Cost.** Each host keeps an owner-only file with its ranks' token counts.
