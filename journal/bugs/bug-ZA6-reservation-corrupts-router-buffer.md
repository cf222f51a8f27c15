# ZA6: a reservation corrupts a router's balancing bias, and it is published

**Found by.** A model, as tester of the fixes of the PyTorch loop.

- Promise: CORE-08. Class: wrong answer. Regression of 0a70211 (T14).
- Trigger: `--reserve`, and a router whose `forward` runs `self.balancing_bias += 0.001 * sign`.
- Expected: at most 0.016 after 16 steps, as at 14a18a2. Actual: accepted, and the published bias of every unreserved expert is -16.016.
- Cause: `_ReservedRouter.__torch_function__` (python/moefed/torch/loop/reservations.py:87) replaces the second operand of every sum of shape (experts,) by `min - 1`, even in a write to a buffer.
- Script: reservation_corrupts_router_buffer.py

**Fix.** The bias is lowered only in a sum whose first operand has scores: it is neither a parameter nor a buffer of the router,
and needs a gradient or has several tokens.

**Test.** `test_reservation_does_not_change_the_update_of_a_balancing_bias`, and case ZA6 of tests/known_bugs.
