# Which tuning a site can feel

## The problem

Two targets, half the peer's CPU time per GB and 512 MB beyond the sums, had produced a scheduler, an allocator and a resident-set
limiter of our own. Scaling on emulated links of 3 MB/s had added two node states and a relay tree. Both targets were withdrawn,
because a node has 8 cores and 16 GB. None of the mechanisms had been judged by p99 overhead with the on-time fraction. The rule was
to keep one only if it improves that by a tenth at the target load or its headroom.

## Method

Commit 3affb3d has an environment variable that turns each mechanism off, and `experiments/tuning/ablate.py`. It ran on an otherwise idle
32-core AMD EPYC virtual machine, with seeds 31, 32 and 33, which are the three figures of each cell. The variants' order and cores rotate
with the seed. Every run had TLS and three replicas, and was verified. **All data was on tmpfs**, because the disk's slow periods
(round-speed.md) exceed every effect here. Runs have two rounds, except the last scenario's one.

| Scenario | Stands for | Shape |
|---|---|---|
| Burst | The target load | `deadline-burst`, 100 sites, 5 nodes, 16 s rounds, 16 cores |
| Slow links | The target load on a network that is too slow | 40 sites, 12 nodes with a tenth of the separate machines' link rates, 5 cores |
| Headroom | 4,000 sites on 100 nodes | `meridale`, 400 sites, 100 nodes, 1,024 experts of 32 KB, 6 s rounds: 15 times their rate of submissions |
| Full size | The largest site | One site, 40 experts of 40 MB, 3 nodes, 6 cores. int8 at 46 Mbps takes as long as 3.5 bits at 20 Mbps |

## Results

Everything was on time unless a table says otherwise. Without the allocator, mimalloc serves every size.

| Burst, without | p99 overhead, s | Peak MB of a node | CPU s of all nodes |
|---|---|---|---|
| Nothing | 1.01, 1.06, 1.17 | 746 to 747 | 82 to 85 |
| Scheduler | 1.00, 0.55, 0.68 | 746 to 768 | 101 to 118 |
| Limiter | 0.64, 1.35, 1.47 | 772 to 781 | 78 to 83 |
| Allocator and pool | 1.52, 1.50, 1.19 | 896 to 943 | 86 to 104 |
| Limiter, allocator and pool | 0.89, 1.16, 1.42 | 962 to 992 | 84 to 89 |
| **All of the node's mechanisms** | 0.52, 0.98, 1.03 | 957 to 995 | 109 to 113 |

| Headroom, without | p99 overhead, s |
|---|---|
| Nothing | 1.04, 1.05, 1.08 |
| Relay tree | 0.99, 0.99, 0.97 |
| Scheduler | 0.94, 0.97, 0.92 |
| **All** | 0.89, 0.91, 0.87 |

| Slow links, without | `meridale`: p99, s | `deadline-burst`: p99, s | `deadline-burst`: on time, % |
|---|---|---|---|
| Nothing | 4.12, 4.22, 4.82 | 5.80, 7.22, 8.71 | 55, 67, 38 |
| Congested | 3.42, 3.64, 3.49 | 6.08, 7.16, 7.69 | 59, 67, 26 |
| Backlogged | 3.56, 4.06, 4.14 | 6.30, 6.92, 8.15 | 67, 68, 47 |
| **All** | 4.23, 3.46, 4.98 | 6.19, 7.11, 8.43 | 47, 87, 36 |

| Full size, without | Overhead, s | Of that, encoding |
|---|---|---|
| Nothing | 2.16, 1.94, 2.23 | 0.04, 0.03, 0.04 |
| Early chunks and the second pass | 3.38, 3.10, 3.26 | 0.94, 0.77, 0.74 |

## Decisions

- **Early chunks stay.** They save a third of the overhead, even with the deltas and their base in memory.
- **The scheduler goes.** It saved a quarter of the CPU time, and added overhead in all six pairs.
- **The limiter and the allocator go, and this is the least certain result.** Without the limiter the median is 27% worse, but its
  range contains the control's. Without the allocator alone every run is worse. That variant keeps a limiter whose `malloc_trim` cannot reach
  mimalloc's pages, so it probably shrinks the cache; beside no limiter the allocator gains nothing. The two together gain 9% by medians.
  On tokio's pool the medians are 0.68 s with them and 0.98 s without, over the same range. Three runs do not resolve a tenth here.
- **The relay tree goes.** No link was limited in its scenario. With 4,000 full-size sites on 100 nodes the leader now sends 13 to 22 GB of log
  a round, by arithmetic, which takes up to 18 s of a 10 Gbps link. On much slower links the tree did help (ingest-scaling.md).
- **Congested and backlogged go.** They raised ingest on 48 nodes with links of 3 MB/s, which is not the target. I expected to delete all of
  backlogged, but the overload test then showed the status naming a healthy node as slow. So the slow-node detector keeps one local rule: a node
  whose own majorities are late reports no late replica. That form was not timed. In that test a site now repeats one of its 49 chunks.

Sites and nodes of 0.1.0 default the missing fields, and a leader of 0.1.0 sends entries directly when a learner refuses a relayed append.

## Memory without them

A node takes about 220 MB more in the burst. With 4,000 sites on five nodes, in two unpaced rounds with experts of 32 KB, the peak was
**895 MB including 10 MB of sums**, in one run, against 628 MB in node-memory.md. The limit is 1.5 GB, which `server/src/memory_limit.rs` reserves
before it gives the sums their share. Full-size manifests are twenty times as large, and were not measured with that many sites.

The control of soak.md, with a model of 2 MB, in one development build on a loaded machine:

| Peak MB in the 100 rounds up to | 100 | 300 | 600 | 900 | 1,200 | 1,400 | 1,600 |
|---|---|---|---|---|---|---|---|
| Split allocator and pool | 99 | 111 | 119 | 122 | 124 | 142 | 137 |
| mimalloc | 126 | 156 | 186 | 211 | 229 | 223 | 215 |

**mimalloc is not flat within 300 rounds.** It rises by 0.1 MB a round, and stopped after 1,200.
