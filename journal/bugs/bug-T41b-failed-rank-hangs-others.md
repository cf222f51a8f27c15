# T41b: failed rank hangs others

**Found by.** A model, as tester.

**Symptom.** T41b: if the first rank fails inside a call while its DataLoader's workers live, the other rank gets no error.

**Cause.** `RankGroup.close` in `ranks.py` sends no message during a call, and forked workers keep the sockets open. The script
raises `MemoryError` from a `state_dict` hook.

**Fix.** A rank whose operation fails is between two messages, so it sends the closing message, and the first rank forwards it.
The other ranks no longer wait for their replies to be received, so they can read it.

**Costs and limits.** A rank that is inside a broadcast or a gather gets its error only after that collective's timeout.

**Test.** `test_failed_operation_ends_the_others_calls_while_forked_workers_live`, and case T41b of tests/known_bugs.
