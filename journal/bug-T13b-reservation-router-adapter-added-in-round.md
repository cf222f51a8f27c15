# T13b: reservation router adapter added in round (open)

**Found by.** A model, as tester.

**Symptom.** T13b: a router's LoRA adapter that is added inside a round gets no reservation loss in that round.

**Cause, by reading.** `_hook_adapter_layer` in `reservations.py` runs only at the round's start. 49% of the published router's choices are
the reserved experts, against 100% in the control.

**Fix.** There was no time to try one.

**Test.** Case T13b of tests/known_bugs, expected to fail.
