# The cluster plans its load

docs/load.md has the rule and the current figures. `experiments/separate-machines/results.txt` has every run on separate machines.

## The problem

[The wait](close-delay.md) alone keeps sites on time only until it reaches its bound. With three nodes on one core and 40 `token-routing` sites, all were on time, but
8 s rounds were published 2.8, 3.5, 3.2 and 4.1 s late.

## When to spread the uploads

Time by which the plan moves an upload is overhead, like a wait.

- A window of the round's bytes over the capacity, always, was rejected on paper. `token-routing` sites already end at different times, and it would move them by up to 8.5 s.
- A window that grows by four times the close's delay overshot. In `token-routing` on 12 nodes, the close waited 3.1 s for a few slow sites after the queues had drained.
  The window then cost the others 5.6 to 6.1 s, and p99 rose from 9.7 to 12.4 s. Lossless `deadline-burst` swung between windows of 6 and 13.5 s, because one unsaturated round halved it.
- **Chosen:** it grows by 2.5 times the delay that saturation caused, without the unsaturated tail and without outages, and first shrinks by a fifth.
- Any outage in a period used to keep the window closed. Nodes miss heartbeats in a large sync, so five nodes waited 11 s in two rounds before they opened one.

A window does not lower p99 overhead; it keeps the cadence. On five nodes with 1 MB experts, p99 was 3.4 to 3.7 s without one and 3.2 to 3.6 s with one. With 8 MB experts, a window
of 21 s cut the close's delay from 11.1 to 1.5 s, although a node was lost in that round.

## What the capacity is

| Estimate | Result |
|---|---|
| The mean rate while saturated, over 60% of a period | `token-routing` kept 90 to 93% of its bytes, and its uploads queued for 4.1 to 4.7 s. Lossless `deadline-burst` got a limit that it did not need: one slow node also "saturates" under a light load, and the estimate swung between 5.6 and 8.4 GB |
| **The peak rate over 45% of a period, and at most the mean rate over 70%** | Chosen |

The 45% comes from one set of 12 nodes with a peak of 770 MB/s. Their p99 was 2.3 s with 5.2 GB, 4.1 s with 7.8 GB and 9.7 s with 10.1 GB, which take 30, 45 and 58% of the period.
So the limit begins before the bytes strictly cannot fit: it trades up to a quarter of them for queues of under a fifth of a period.

The limit first doubled after a round with little saturation. Rounds of 173 and 332 MiB followed each other, and the second closed 3 s late. It now grows by 5% while any saturation remains.

A partial partition makes requests wait while nothing is stored, which once gave "nodes to add: 4" for rounds of 814 bytes. Such time is now an outage.

## Where the plan cannot help

Every submission uses every replica set, so the slowest set is the capacity. On one set of 12 machines, several links carried only 100 to 125 MB/s. Ingest stayed at 420 MB/s while
the fast sets ran ahead, and then fell to about 100 MB/s for 5 s while one set finished. The plan kept all 4,000 submissions on time with 42% of the bytes, and p99 stayed at 3.3 to 10.7 s.
A lower limit would shorten that tail, and no limit gives both 5 s and 70% there. Placement by measured speed would, and is not built.

## What still misses

Three more sets of machines, all slower than the one that gave the 45%, carried 4.7 to 5.8 GB of `token-routing`'s 10.2 from round 4. Their slowest replica sets bound that, as above.
Their lossless bursts of 6.6 GB got a byte limit too, although two of them had fitted three rounds with a window and a wait. One threshold cannot serve both workloads:
a limit that begins only when the bytes cannot fit would leave `token-routing` on the fast set at a p99 of 9.7 s. A second condition on the queues' length is untried.

Faults in which a few chunks still trickle through can give one round a byte limit. The deterministic simulation shows that with rounds of under 1 KB.

## An overload with a short queue

The test of the byte limit failed once in 12 runs, and in 9 of 16 on a loaded machine. The links between the nodes were full for 4.5 s of every 3 s round,
but requests waited only about 250 ms, so at most ticks fewer than half of them were old. The close counted that as the cluster's delay and waited for its
maximum in every round, while the plan saw no saturation. I first suspected a round trip that the queue had inflated, but that estimate is a minimum.

The plan now counts as saturation the time after the deadline in which delayed chunks are stored. All 16 runs then had a limit, 15 of them after the first round.
Counting that time before the deadline too would give a byte limit to a cluster with one slow disk and punctual closes.

The same test later failed once for another reason. A disturbed first round had measured a third of the capacity. The following rounds measured twice the offered bytes, but their bursts
saturated the links briefly, so the limit grew by only 5% a round. A limit now ends as soon as a round measures 8% more than the offered bytes.
