# T13b: reservation router adapter added in round

**Found by.** A model, as tester.

**Symptom.** T13b: a router's LoRA adapter that is added inside a round gets no reservation loss in that round.

**Cause.** `_hook_adapter_layer` in `reservations.py` runs only at the round's start. 49% of the published router's choices are
the reserved experts, against 100% in the control.

**Fix.** The reservation listens for peft's wrappers, and hooks a router's as soon as it is added.

**Test.** `test_router_loss_trains_the_reserved_rows_of_an_adapter`, and case T13b of tests/known_bugs.
