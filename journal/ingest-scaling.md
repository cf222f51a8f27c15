# Why ingest did not scale to 48 nodes

The target is 80% of linear. **It is now met up to 12 nodes, and still missed on 24 and 48.**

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
| `narrow-relay.patch`, two runs | 369, 452, 281; 404, 371, 444 | 33; 5 | 855; 418 | 7,463; 5,034 |
| The same with capacities | 408, 472, 469 | 1 | 1 | 7,802 |

Thirteen clusters of three nodes had a median of 53 MB/s, and 6, 12 and 24 nodes without capacities 96, 178 and 305: 91, 84 and
72% of linear. On 48 nodes it is 34%, and 57% with capacities. Changes 1 and 2 cut the repeated bytes from 23 to 32% to 8 to 22%, **but
did not raise the rate here**, because the ledger limited it.

## What is left

- **The ledger's fan-out.** All begins arrive within a second, and the leader sends each manifest to 14 to 47 nodes while it carries
  its share of chunks. Nodes then waited over 5 s for a read barrier, and refused uploads. `narrow-relay.patch` relays from 4 KiB,
  through four learners instead of ten. It helped above, and cut the slowest begin on 48 equal links from 6.9 to 2.5 s (29.7 against
  28.0 MB/s). It gained nothing with capacities, and I did not measure what the deeper tree costs on 100 nodes, so it is not applied.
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
