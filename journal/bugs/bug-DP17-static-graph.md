# DP17: DDP with `static_graph=True` crashed

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** An internal assertion of PyTorch failed at every start.

**Cause.** `no_sync` leaves the delayed all-reduce of a static graph active.

**Fix.** `disable_synchronization` turns `static_graph` off during the passes.

**Test.** python/tests/test_private_isolation.py: `test_wrapper_with_a_static_graph_trains`.
