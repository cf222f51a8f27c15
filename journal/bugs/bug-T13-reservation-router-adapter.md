# T13: reservation router adapter

**Found by.** A model, as tester.

**Symptom.** With a LoRA adapter on the router, a reservation's loss trains nothing, and the reserved experts are never chosen.

**Cause.** The loss was attached to the frozen base layer's product, before the adapter's is added.

**Fix.** If a LoRA layer wraps a linear router at the start of a round, its output is rerouted instead. For an adapter that is added
inside the round, see [T13b](bug-T13b-reservation-router-adapter-added-in-round.md).
With an adapter, the other experts' logits give the router's input no gradient.

**Test.** `test_router_loss_trains_the_reserved_rows_of_an_adapter`.
