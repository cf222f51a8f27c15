# S18b: with uncentered inputs, reserved experts capture other sites' tokens (given up)

**Found by.** A model, when it built examples/rare_expert.

**Symptom.** With inputs of mean 1 and deviation 1, the router's first choice for 99% of a hospital's synthetic inputs is an expert
that is reserved for a clinic. With mean 0, it is for none. The hospital cannot submit those experts, so that training is lost.

**Cause.** The clinic's router loss has only positive examples, so it raises the reserved rows along the clinic's mean input, which
uncentered inputs share. A row is merged with its expert, so no other site can lower it.

**Given up.** Three changes of the router loss were run through a cluster, with examples/rare_expert's rare modality, inputs shifted by 1,
11 sites and seed 0. Accuracy in percent of versions 5 and 6, one run each:

| Variant | Rare | Common |
|---|---|---|
| No reservation | 10, 9 | 70, 70 |
| Shipped | 62, 54 | 28, 32 |
| No loss for a token that already selects the reserved experts | 80, 12 | 29, 58 |
| A tenth of the loss | 49, 7 | 56, 70 |
| Other sites add a loss that raises their own rows above the reserved ones | 9, 89 | 50, 11 |
| Shipped, with centered inputs | 91, 92 | 90, 92 |

In each variant, the two groups' rows overtake each other in alternate rounds, and one task fails in each version. Subtracting the
clinic's own mean would remove the direction that identifies its task. Center the inputs with a public mean.

**Test.** `test_hospital_inputs_are_not_routed_to_reserved_experts` in python/tests/test_reserved_uncentered_inputs.py is expected to
fail with mean 1, and passes with mean 0.
