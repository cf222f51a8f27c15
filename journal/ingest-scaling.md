# Why ingest did not scale to 48 nodes

`experiments/slow-nodes/*.patch` has left the tree, and is in commit 230fec8.

The target is 80% of linear. **On equal links on one machine it is now met up to 24 nodes, and 48 nodes reach 78 to 83%.** The last
two sections have those changes. They were not measured on separate machines, where 24 and 48 nodes had missed it.

## The problem

On separate machines, 48 nodes reached 48% of what their links allowed (separate-machines.md). The histories of those runs
held a clue that I had passed over: sites sent 4 to 8% more than they had encoded. That looks harmless, but every submission uses
every replica set, and a site repeats only the chunks that are late, which are those of the slowest sets. With 16 sets, 6% of all
bytes is 96% of one set's. The histories do not say where the repeats went, so I measured it on one machine.

`experiments/slow-nodes/ingest.py` gives each node a link of 3 MB/s, or one of the measured rates scaled to that median. It has one
unthrottled site a node, at least six, and 1 MB experts. It prints each link's utilization for each second.
`ingest-switches.patch` logs the cause of each repeated upload, and turns each mechanism off. All local runs had six cores of a
shared, loaded machine, data on tmpfs, and no violation.

## What the links showed

On 48 equal links, most sets were done after 24 s. A few stayed at 96% inbound for another 10 s, although no node stored over 1.07
times the mean. They were receiving the same chunks again. With uneven links the busiest node received 1.7 to 2.1 times an equal share.

| Cause of a repeated upload, 48 uneven links, 4,800 chunks | With the first change below | With both |
|---|---|---|
| The node was taken for down | 909 | 10 |
| Hedges | 381 | 370 |
| The ledger was unavailable | 239 | 80 |
| Replication timed out | 72 | 51 |

A saturated link delays heartbeats and probes by hundreds of milliseconds. The node is declared down, and every site sends its
outstanding chunks to another replica, which forwards them over the same link.

## The changes

1. **No early hedge, and a four times later ordinary one, when another replica of the stripe is slow.** A timely majority then needs
   the node that the site is waiting for. I expected this to be the whole fix. By itself it gained nothing that I could resolve: 18.6
   and 22.3 MB/s on 48 uneven links, against 20.6, and 15.7 in a run whose syncs overlapped the uploads. It does stop those hedges,
   as a deterministic test shows.
2. **A node that answers a heartbeat late is congested for 6 s.** It is then down after 1.8 s of silence instead of 0.6 s, and sites do
   not judge it by their own probes. Added to the first change, it gave 23.3 and 25.9 MB/s, and on 24 links of twice the rate 31.1
   against 22.6. The price is 1.2 s more to leave a congested node that pauses or loses power. A refused connection still counts at once.
3. **Stripes in proportion to each node's `capacity`**, below.

One run for each cell; the four smaller clusters ran at the same time. Repeated runs differed by up to 30%, so only the trend across
a row counts. The share of linear is relative to the row's first cell.

| Encoded MB/s | 3 nodes | 6 | 12 | 24 | 48 |
|---|---|---|---|---|---|
| Equal links, before | 2.62 | 4.24, 81% | 8.29, 79% | 13.0, 62% | 22.3, 53% |
| Equal links, changes 1 and 2 | 2.67 | 5.17, 97% | 9.50, 89% | 15.2, 71% | 28.0, 66% |
| Uneven links, before | 2.83 | 4.96, 88% | 7.42, 66% | 11.5, 51% | 20.6, 46% |
| Uneven links, changes 1 and 2 | 2.84 | 5.14, 90% | 9.09, 80% | 13.6, 60% | 25.9, 57% |
| Uneven links, with capacities too | 2.91 | 5.11, 88% | 10.7, 92% | 17.5, 75% | 30.1, 65% |
| Limit of the uneven links without capacities | 3.1 | 6.3 | 12.5 | 20 | 38 |

Sites sent 1.10 to 1.33 times their chunks on 6 to 48 nodes before, and 1.02 to 1.11 after. Equal links lost nearly as much as
uneven ones, so most of the loss was the software's.

This network exaggerates two things. Heartbeats and the ledger's messages do not shrink with the links, and a link's queue
holds 100 ms plus a burst of 85 ms.

### Three alternating runs

On equal links, with another seed for each pair; the three smaller clusters ran at the same time. Other work shared the cores during the
last pair on 48 nodes.

| Encoded MB/s, and the median's share of linear | 3 nodes | 12 | 24 | 48 |
|---|---|---|---|---|
| 151a29d | 2.66, 2.16, 2.60 | 8.1, 9.2, 8.3: 80% | 12.7, 13.1, 14.7: 63% | 19.3, 20.7, 22.5: 50% |
| 737f6c5 | 2.89, 2.65, 2.51 | 9.0, 8.9, 10.0: 85% | 15.3, 15.9, 18.2: 75% | 25.0, 25.9, 26.2: 61% |

On 48 nodes sites sent 1.34 to 1.51 times their chunks before, and 1.13 to 1.14 after.

## Placement by capacity

**Where the capacity lives.** In the ledger, an older node would drop the unknown field. It would compute another initial
placement and another hash for a retried action, and its snapshots would erase the capacities. That needs a version handshake before
the first such entry, and forbids a downgrade. But only the planner needs capacities, and it runs outside the state machine: its
plan is the log entry. So the capacity is a key of `node.toml`, which the node reports in its heartbeat. No stored format and no entry
changed. An older leader merely evens the stripes out again. The price is a restart to change a capacity, and moves just after a
cluster's creation, when it holds only weights.

**The planner** lowers the sum of stripes^2 / capacity. Its old rule took from the fullest node in stripe order, which would strip a
slow node of the first experts and leave it its full share of the last. So a move must now also even the loads of all groups up to
its own, and go from a node at or above its zone's mean to one at or below. Counted for 1,024 stripes and the measured rates:

| Nodes, zones | Moves, and the fewest possible | The same without the rule on the mean | Fullest node over its share | Pairs that share a stripe, before and after |
|---|---|---|---|---|
| 12, none | 260, 254 | 297 | 1.00 | 12 and 42 of 66 |
| 12, 3 | 214, 208 | 250 | 1.09 | 12 and 32 of 66 |
| 48, none | 505, 412 | 905 | 1.01 | 48 and 432 of 1,128 |
| 48, 3 | 496, 397 | 752 | 1.09 | 48 and 310 of 1,128 |

The last column is the cost: two failed nodes of 48 block a stripe in 38% of cases instead of 4%. Preferring moves that add no pair
gave 330 pairs, which did not justify the code. Sets of nodes with like capacities would keep the pairs few, but need a new
initial placement, hence a ledger change. With equal capacities an added node still gets exactly its share, with no further move.

## On separate machines

48 virtual machines of **one core**, which they shared with their network tunnel; they received 65 to 174 MB/s. Five sites a node ran
on 24 more. Each line is one run at commit f37935c with the switches, and each passed the checker. Capacities were the measured rates.

| 48 nodes | MB/s in three rounds | Repeats: taken for down | Ledger unavailable | Hedges |
|---|---|---|---|---|
| Changes 1 and 2 off | 281, 290, 358 | 5,862 | 4,016 | 9,275 |
| Changes 1 and 2 | 289, 390, 259 | 78 | 1,898 | 7,724 |
| **With capacities** | 396, 485, 503 | 39 | 9 | 7,597 |
| Capacities, and 25 for the five voters | 403, 471, 466 | 3 | 7 | 7,354 |
| No upload hedges at all | 336, 358, 390 | 49 | 6,087 | 0 |
| The same with capacities | 333, 382, 501 | 26 | 2,883 | 0 |
| A narrower relay, two runs | 369, 452, 281; 404, 371, 444 | 33; 5 | 855; 418 | 7,463; 5,034 |
| The same with capacities | 408, 472, 469 | 1 | 1 | 7,802 |

Thirteen clusters of three nodes had a median of 53 MB/s, and 6, 12 and 24 nodes without capacities 96, 178 and 305: 91, 84 and
72% of linear. On 48 nodes it is 34%, and 57% with capacities. Changes 1 and 2 cut the repeated bytes from 23 to 32% to 8 to 22%, **but
did not raise the rate here**, because the ledger limited it.

## What was left then

- **The ledger's fan-out.** All begins arrive within a second, and the leader sends each manifest to 14 to 47 nodes while it carries
  its share of chunks. Nodes then waited over 5 s for a read barrier, and refused uploads. A patch (in commit f49f37e) relayed from 4 KiB,
  through four learners instead of ten. It helped above, and cut the slowest begin on 48 equal links from 6.9 to 2.5 s (29.7 against
  28.0 MB/s). It gained nothing with capacities, and I did not measure what the deeper tree costs on 100 nodes, so I did not apply it.
  On the earlier 4-core machines no begin took over 0.9 s. With 40 MB experts, manifests are an eighth as large for each byte uploaded.
- **Hedges still repeat a tenth of the chunks** on 48 nodes. A site hedges only toward a node for which it has no backlog itself, and with
  six chunks a set that is nearly always true. Removing them was no clear gain, because they also route around a lagging ledger.
- **The figure includes the ramp and the tail.** The slowest site's encoding, begin and commit took 1 to 3 s each, of 8.
- With few sites, the busiest node holds 1.07 to 1.11 times the mean on 24 and 48 nodes.

## Wrong guesses

- Longer uploads, in which the ramp and the tail count less, scale no better. With 4 MB experts, one run each gave 2.4, 12.6 and 23.9 MB/s
  on 3, 24 and 48 equal links, or 66 and 63% of linear, and the busiest node received 1.7 times an equal share.
- With a slow leader, the next replica gets two thirds of a set's uploads, and its outbound link is full. Letting the two take turns
  changed nothing: 18.8, 19.5 and 19.6 MB/s against 19.8, 19.2 and 19.5 on nine links of 8 MB/s.
- Ignoring the slow nodes changed nothing either: 32.6 against 31.2 MB/s on 24 equal links of 6 MB/s.

## Telling overload from a slow node

**The roofline** on 48 equal links: 16 replica sets at the 2.73 MB/s of three nodes are 43.7 MB/s. The workload gives the busiest set
1.07 times the mean, which leaves 40.8, or 93%. The first begin and the last commit move no chunk, and take about 2 s of 21 on these
slow links, which leaves about 84%. The product had 26 MB/s.

`experiments/slow-nodes/overload-switches.patch` applies to f49f37e. It has the changes below behind environment variables, and
logs each hedge, election and failed relay. Runs overlapped on 16 cores, and repeats differ by up to 20%, so single runs show only
large effects. All used seed 1 and had no violation.

I first removed mechanisms, to find what there was to gain. One run each:

| 48 equal links | MB/s | Busiest node over an equal share |
|---|---|---|
| Unchanged | 24.6 | 1.57 |
| Narrower relay | 30.5 | 1.34 |
| No hedges | 29.9 | 1.25 |
| Both | 33.6 | 1.16 |
| Both, and no node ever slow | 34.5 | 1.16 |

Hedges and slow marks both assume that the other replicas have capacity to spare. In an overloaded set none has. The queues collect at
the busiest set, so that is where the hedges go. And its third replica, which no upload waits for, always trails and is marked slow. Its
outbound link then idles, and its two partners need all of theirs: each forwards two copies of half the chunks. A site cannot see
overload, because it has a chunk at each node only every few seconds. The nodes can: it is the time that a chunk waits for its majority.

| Added in this order | MB/s | Median |
|---|---|---|
| A node reports a backlog, and sites do not hedge next to it; with the narrower relay (one run) | 27.7 | |
| A late copy does not count if its own majority was late; **rejected**, 5 to 7 of 16 sets still had a slow node | 30.1, 33.0, 32.7, 32.3 | 32.5 |
| Instead, **no report of a backlogged node counts** | 33.3, 37.3, 35.8, 33.0, 35.4, 34.8 | 35.1 |

That rule corrects itself. If a slow node is the bottleneck, its partners run out of work, their backlog ends, and they report it.

**The relay**, with those two in place:

| | MB/s | Slowest begin |
|---|---|---|
| As before: from 16 KiB, ten children, 500 ms timeout | 30.0, 32.2, 31.1 | 3.8 to 4.8 s |
| From 2 KiB, four children | 32.6, 33.7, 34.5 | 2.3 to 2.7 s |
| The same with a 1.5 s timeout, and a retry after 1 s instead of 5 s | the six runs above | 2.1 to 3.1 s |
| The same with ten children | 34.3, 32.2, 32.2 | 2.7 to 3.1 s |
| Four children, **the voters as roots, and a parent even for a learner that does not respond** | 34.7, 36.2, 36.8, 31.5 | 1.7 to 2.1 s |

The worst runs showed a feedback loop. A relay that timed out, or a learner whose heartbeat was late, put its entries back on the
leader's link, which delayed further heartbeats, until 30 learners had lost the leader. The last row has no such run, although its
median is no better. The retry interval made no difference and stays at 5 s. The longer timeout is the cost: a paused parent delays its
descendants by 1.5 s instead of 0.5 s. With ten learners or fewer nothing is relayed, as before.

**Uploads no longer wait for other sites' entries.** A site sent its highest log index with each chunk, and a node that lagged then
waited for a read barrier, which covers every entry. Now the upload has no index, and the node waits for the begin or the barrier,
whichever comes first. That halved the barriers. Its effect on the rate is unresolved: 35.5 against 33.7 MB/s in four runs each, but
35.1 against 35.7 with the earlier relay.

**Without a gain that I could resolve**, and not applied:

| | MB/s |
|---|---|
| At least six transfers a site instead of three | 32.1, 35.2 |
| Repair waits 3 s for a copy that may be in flight (with the 500 ms timeout) | 30.4, 34.5, 35.1, 35.1 |
| Three times later ordinary hedges | 35.0, 37.0, 32.1, 33.8 |
| A send window of 1 MB for each peer instead of 12 MiB | 37.6, 33.7, 34.4, 37.3 |

The last may gain 2%, but it would be tuning for this network: 12 MiB is 4 s here, and 60 ms on a real link.

### Result

New seeds 11 to 13, with the two builds alternating and the four cluster sizes at the same time.

| Encoded MB/s, and the median's share of linear | 3 nodes | 12 | 24 | 48 |
|---|---|---|---|---|
| Equal links, f49f37e | 2.66, 2.56, 2.66 | 8.6, 9.6, 9.3: 88% | 18.1, 16.1, 16.1: 76% | 27.0, 26.2, 23.6: 61% |
| Equal links, 72fee98 | 2.73, 2.82, 2.41 | 10.1, 10.4, 10.0: 92% | 18.6, 20.0, 19.3: 88% | 33.0, 34.2, 35.7: 78% |
| The same with 12 MB/s and 4 MB experts | 10.7, 10.9, 10.9 | | | 131, 151, 144: 83% |
| Uneven links, f49f37e | | 8.4, 9.2, 7.7 | | 20.0, 21.8, 26.0 |
| Uneven links, 72fee98 | 2.44, 3.00, 2.78 | 10.1, 9.8, 9.7: 88% | | 27.8, 30.6, 27.0: 63% |
| The same with capacities | | | | 35.3, 38.1, 34.5: 79% |

Six nodes reached 5.1, 5.3 and 5.5 on equal links, and 4.3, 4.7 and 5.3 on uneven ones. On 48 equal links sites now send 1.02 to 1.04
times their chunks, instead of 1.11 to 1.26, and the mean inbound link is about 90% busy until the first sets finish; TCP's limit
here is 96%. The rest is the tail of the busiest set.

One slow node costs what it did (slow-nodes.md, the leader limited, three alternating runs). The p99 overhead of round 1 was 1.5, 1.6
and 1.7 s before, and 1.8, 1.4 and 1.6 s after. That of round 2 was 0.72, 0.51 and 0.61 s, and then 0.67, 0.75 and 0.79 s.

## After the review, and the cost on 100 nodes

A slow node is no longer a relay parent, and an upload that waits for its begin counts against the upload memory. My first fix excluded every
*reported* node, which a second review caught: under overload that can be all of them, and the entries would return to the leader's link.

| Encoded MB/s on equal links; seeds 21 to 23, on a faster processor | 3 nodes | 12 | 24 | 48 |
|---|---|---|---|---|
| 5d29798 | 2.61, 2.72, 2.72 | 10.1, 10.0, 10.1: 92% | 20.6, 17.9, 19.4: 89% | 35.9, **30.5**, 36.1: 83% |

The worst run on 48 nodes is 70% of linear. Its workload gave the busiest node 1.11 times the mean, against 1.03 and 1.06.

**The deeper relay costs latency where the leader's link is not the limit.** These runs had 100 nodes and 400 sites on one machine of 32 cores,
with 1,024 experts of 32 KB. Each cell is the p99 overhead of rounds 1 and 2 in seconds.

| 6 s rounds | Seed 2 | Seed 3 |
|---|---|---|
| f49f37e | 1.23, 0.72 | 1.14, 0.65 |
| e7efc0f | 1.39, 0.74 | 1.19, 0.72 |
| With `FAN_OUT` 10 | 1.28, 0.79 | 1.23, 0.71 |
| With `MIN_RELAYED_BYTES` 16 KiB | 1.44, 0.79 | 1.19, 0.66 |
| With HPACK tables | 1.34, 0.69 | 1.39, 0.75 |
| With all three | 1.10, 0.65 | 1.17, 0.63 |

The three together cost about 0.1 s, and I could not resolve any one of them. Rounds of 3.6 s saturate the cores and amplify it. In three alternating
pairs, round 1 took 1.2, 2.2 and 2.0 s before, and 1.3, 2.6 and 3.0 s after, with 100, 86 and 95% on time against 100, 81 and 76%. I kept the relay:
it removes a collapse on saturated links, and a cluster of up to 15 nodes with five voters does not use it.
