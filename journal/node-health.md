# When a running node counts as failed

A language model wrote this design, its code and its tests.

## The problem

565a8f95 failed a node by six rules with five timers: silent, catching up, lagging, unable to write, crashing, and two of these across
leaders' terms. Each was added for one trigger. Two triggers were left: a node that receives ledger entries but no large packet (PD3), and
one whose fsync fails in the store (TA3b). Both look healthy while they have no stripe, so no observation of real traffic can keep them out.

## The design

The leader has one timer for a node: the ticks since its last *usable* report. A usable node has caught up, applies the ledger, can write, and has
not failed the test of its data path. It fails when that timer reaches `replace_node_after`, and returns only after a passed test.

The node runs the test itself, every 30 s or every quarter of `replace_node_after`. It writes, syncs, reads and deletes 64 KiB beside its
segments, with the same calls. It asks two peers, others each time, to send it 64 KiB on the connections for chunks, and returns those.
That is 190 MB of writes and 750 MB of traffic for a node a day (calculated).

| A healthy node could fail because | Why it does not |
|---|---|
| Its disk is full | The write is skipped unless there is space for the cache, and `ENOSPC` passes |
| Its disk's queue is long | The test has no timeout on the disk, and does not queue behind chunks |
| Its link is saturated | The exchange has a quarter of `replace_node_after`, at least 5 s. It also passes if a peer's request of 16 KiB arrived or weights were served meanwhile |
| A peer is broken | Both peers must report a failure, or one if the other is silent, in every test for `replace_node_after` |
| The whole network is broken | The leader ignores the tests unless over half of the nodes that are up pass |

## Options

| Option | Result |
|---|---|
| The leader sends the test chunk | Not built. It cannot test itself, and its own link would decide for all nodes |
| The node sends the chunk to a peer | Not built. It misses PD3, whose fault drops only packets to the node's listening port |
| Fail a node whose missing blobs do not decrease | Not built. Slow sources would fail it too, and it would return once it lacks nothing |
| Store the test chunk as a blob | Not built. It needs a key that earlier releases cannot read, and an fsync error would end the process |
| Let the test replace the crash count | Not possible: a process that is killed 0.5 s after each start (TA3) can pass a test in between. A required uptime would fail nodes that miss heartbeats in an overload |
| Let it replace the check for lag | The test needs no ledger entry, so it passes on a node that applies none. The lag is now a term of the one timer |

## Limits

- A node that receives but cannot send large packets passes while traffic arrives. It fails only in a pause of `replace_node_after`.
- A fault in the existing segments alone, or only in writes of over 64 KiB, passes the test. The store's write error and the scrub cover those.
- A new leader counts a failed test from zero. Below feature level 5 no test runs.
