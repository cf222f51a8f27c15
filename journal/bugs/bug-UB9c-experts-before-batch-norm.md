# UB9c: the experts before a BatchNorm count unlabelled rows

**Found by.** A model, while fixing UB9b.

**Symptom.** Eight of 1,024 synthetic patients have a label, and a BatchNorm follows the experts. The head is withheld, but the
experts, the router and the encoder are published. With a LayerNorm, nothing is sent.

**Cause.** The spread gradient was not followed through indexing or attention, and only branches excluded it.

**Fix.** statistic_gradients.py applies the backward function of each operation that moves elements to their flags. An expert
credits a record only for a token that the loss reaches directly. Its token count is unchanged.

**Cost.** A model with a BatchNorm makes about four more elementwise passes over each gradient before it, while a module needs
records. UB9d remains.

**Test.** `test_experts_before_a_batch_norm_count_only_labelled_rows`.
