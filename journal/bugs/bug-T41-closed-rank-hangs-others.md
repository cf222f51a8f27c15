# T41: closed rank hangs others

**Found by.** A model, as tester.

**Symptom.** If the first rank closes its `Site` while its DataLoader's workers live, the other rank waits without an error.

**Cause, by reading.** python/moefed/torch/model/ranks.py:72 only drops the gloo group, and the workers keep its sockets open; other ranks
wait without a timeout.

**Fix.** `close` sends the other ranks a message, and no longer relies on the sockets' end. Cost: the connections of the last closed `Site`
stay open until the next one closes. For a rank that fails inside a call, see [T41b](bug-T41b-failed-rank-hangs-others.md).

**Test.** `test_closed_rank_ends_the_others_calls_while_its_forked_workers_live` in python/tests/test_distributed.py, and case T41 of tests/known_bugs.
