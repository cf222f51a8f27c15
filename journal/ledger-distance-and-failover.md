# The ledger across regions, and its failover

A model wrote and tested this. All traffic is synthetic.

## Where the time went

openraft 0.10.2 generates appends as fast as the transport takes them, but its default transport sends one at a time. A read barrier
waited in three serial queues: the follower's batch, the leader's batch, and the one heartbeat in flight. Followers refused every
candidate for 750 ms after the last heartbeat, even if the leader's port was closed.

## Each change by itself

`cargo test -p moefed-consensus --test faults distance -- --nocapture`: six nodes in three zones on the simulation's clock, with unlimited
links. "Before" is the same test on the protocol of 565a8f95. Each row exercises one change. Failovers are the median and the worst of 20 seeds, for
the slowest proposal including its own round trips.

| Change | Measure | Before | After | Limit |
|---|---|---|---|---|
| Pipelined appends | Slowest of 400 proposals of 2.5 kB at 70 ms | 221 ms | 153 ms | 140 ms |
| The same, with admission by bytes | 200 proposals of 283 kB | Timeouts at 5 s | 650 ms | 140 ms and the link time |
| Pipelined snapshot pages | An emptied node reads again, 24 MiB | 3.93 s | 1.09 s | The fence and about three round trips |
| Direct read barrier | Slowest of 400 at 70 ms | 459 ms | 84 ms | 70 ms without a clock |
| Probe: refused connection | Crash, one zone | 873, 915 ms | 146, 169 ms | One election |
| | At 70 ms | 1,388, 2,363 ms | 654, 747 ms | About 350 ms |
| Probe: no answer | Pause, one zone | 875, 946 ms | 501, 519 ms | The timeout |
| | At 70 ms | 1,327, 2,461 ms | 937, 1,033 ms | |
| Handover | SIGTERM, one zone | As a crash | 10, 39 ms | |
| | At 70 ms | As a crash | 351, 455 ms | About 245 ms |

Real processes, single runs on a shared machine at load 40 to 120:

| Measure | 565a8f95 | Now |
|---|---|---|
| 200 begins of 4,800 chunks at 70 ms: p99; entries; changes of leader | 21.9 s; 489; 4 | 1.0 s; 205; none |
| The same at level 4, with the chunk lists in the entries, beside one node of 0.3.1 | | 3.8 s; 212; none |
| A node without its ledger is ready after | 31 s | 3.6 s; 4.2 s at level 4 |
| Longest read at the SIGTERM of the leader | 0.86 s | 0.02 s |

The first row includes the gain of the chunk lists; the second does not. The links were a router in Python, which may have limited the second.

The sites' p99 overhead, with 45 sites, `deadline-burst` and experts of 8 kB on six nodes. Each is one round at load 65 to 70, and includes
the same release's changes to the close and to the choice of a zone. Every site was on time.

| Fault of the leader | One zone | Regions 70 ms apart | The close's wait in that |
|---|---|---|---|
| None | 0.27 to 0.35 s | 0.94 to 1.07 s | None |
| SIGKILL | 0.45 s | 2.04 s | 0.56 s |
| Pause | 1.05 s | 2.52 s | 0.71 s |
| Isolation | 1.10 s | 2.37 s | 0.51 s |
| SIGTERM | 0.40 s | 1.63 s | 0.32 s |

At 70 ms a failure thus adds 1.0 to 1.5 s, which misses the target of 1 s by the close's wait.

In a rolling restart beside a dead node every site was on time, at 0 and at
70 ms. The close still waited up to 0.5 and 0.7 s for uploads that were pending at the stop (load 220, so the overheads say little).
One earlier run of that stopped for good, with TLS handshakes that stalled in the simulator's relay; the two runs after the relay's fix did not.

## Options and mistakes

| Option | Result |
|---|---|
| Lease reads | Rejected: they save the last round trip only on the leader, and make a clock part of correctness |
| A shorter election timeout | Rejected: a pause of the whole machine would cause elections. The probe's timeout begins when it is sent |
| All voters campaign at once | Not built. Of two candidates of one term, the higher id deposes the other even after that has won |
| Pipelining through the old method | Not built. HTTP/2 requests overtake each other, and each such append would be a conflict. A second method tells the recipient to wait, and release 0.3.1 refuses it, which turns pipelining off for that peer |
| A window relative to the lowest latency ever | **Wrong.** After the round trip grew from 0 to 70 ms it stayed at one page: 3.6 MB/s at load 106, against 8.9 MB/s at load 48 with the correction. With that window and a node of 0.3.1, one run also had two transfers of the leadership |
| Mark a stopping node down at once | **Wrong** beside a dead node: its stripes waited a second for substitutes, and uploads took up to 1.4 s. The leader now commits the substitutes first |

## What stands in the way

- A crash is noticed when a heartbeat is overdue, up to 125 ms late. An open request to the leader would end at once.
- A failover at 70 ms takes three round trips for the probe, the pre-vote and the vote, and then the proposal's two. In a handover the
  proposers learn of the successor only from its first append; sending to it earlier would save about one.
- A pause cannot be told from load in less than the 475 ms. A leader that is descheduled for longer is replaced, where 800 ms were tolerated before.
  The timeout rises only after the first long gaps.
- A proposal that spans an election can still be appended twice, and so can one that a lagging node repeats after it was applied.
