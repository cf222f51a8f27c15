# A period starts with its own entry

A model wrote this entry.

**The problem.** Sites keep 80% of a period after a late publication. An entry has the time of its proposal, so a ledger that stalls before
the commit shortens the next round by the stall. Release 0.3.1 proposed `ExtendDeadline` if the same leader saw its own publication applied over
a second late. That missed a revert (OA3: 3.4 s of 10 s remained after a stall of 7 s), and a publication that the next leader committed (TA7b).

| Option | Result |
|---|---|
| Also watch reverts | One more trigger. TA7b stays |
| Extend after every election | Repeated elections postpone a close without limit |
| Use each node's time of applying the entry | Too late on a node that restarted, and not deterministic |
| **A flag in the round, which `StartPeriod` clears** | Any leader proposes it once it has applied the publication, and it takes effect once. It costs one small entry a round |

While the flag is set, `remaining_ms` is at least 80% of a period, so a site that reads the round between the two entries plans for the right
deadline. A stall of `StartPeriod` itself shortens nothing, because the version is visible by then.

Below feature level 5 an upgraded leader proposes neither entry, and the deadline follows the publication's own time.
