# T14: reservation sigmoid router

**Found by.** A model, as tester.

**Symptom.** A reservation does not route a DeepSeek-V3 layer to the reserved experts if their balancing bias is below the others'.

**Cause.** The reservation lowered logits, but the bias is added after the sigmoid.

**Fix.** In a rerouted call of the router's module, a per-expert bias that is added after the logits is lowered for the other experts.
A bias that is added outside of that module, or that requires a gradient, is not. Evaluation uses the unchanged bias.

**Test.** `test_balancing_bias_selects_no_other_expert_in_training`.
