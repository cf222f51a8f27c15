# T41b: failed rank hangs others (open)

**Found by.** A model, as tester.

**Symptom.** T41b: if the first rank fails inside a call while its DataLoader's workers live, the other rank gets no error.

**Cause, by reading.** `RankGroup.close` in `ranks.py` sends no message during a call, and forked workers keep the sockets open. The script
raises `MemoryError` from a `state_dict` hook.

**Fix.** There was no time to try one.

**Test.** Case T41b of tests/known_bugs, expected to fail.
