# Runs on separate machines

docs/sizing.md has the current figures. This entry has what broke, what I changed, and what still misses its target.
[The third series](#the-third-series-quantized) is the newest; the sections before it are about release 0.1.0.

## The hardware's limit

The virtual machines reach each other through a user-space tunnel that runs on one of their cores. With all of them sending
to three others at once, a machine received 97 to 364 MB/s in one cluster of 100 (median 204), and 63 to 352 MB/s in one of
150. The sum was 21 GB/s, so the limit is per machine. Which machines are slow changes from cluster to cluster, and a run's
p99 follows its slowest few.

At 400 sites on 12 nodes, a node must receive 250 MB/s and send 167 MB/s at the peak, and send 417 MB/s after a
publication. Most of these machines cannot, so the 0.5 s target is beyond this hardware on 12 nodes. As a control, the same
12 machines with 40 sites gave a p99 of 0.45 and 0.49 s: sync 0.11, encode 0.03, begin 0.05, upload 0.06, commit 0.05 and
publication 0.09 s at the median. Four round trips of 30 ms are part of that. A profile at 400 sites showed the servers
half idle, with the tunnel at a third of moefed's CPU.

## What broke

| Finding | Change | Effect |
|---|---|---|
| A valid token was refused as unknown while the cluster was being created | The answer is retryable | |
| Two roles on one machine blocked on the deployment's lock, silently | Only writers lock it | |
| After the silent loss of a zone, an idle site tried the four dead nodes in turn: begin took up to 15 s | A probe asks several nodes at once | p99 of that round 16.4 s, then 5.0 s, on different machines and with the loss earlier in the round |
| A site connected to at most 16 nodes. Every site chose the same 16, which forwarded for all | The limit is 128, and a stripe goes to the replica with the shortest queue | See below |
| An idle node used 0.15 core | journal/node-overhead.md | |

The routing change was not a clear win.

| 4,000 sites on 100 nodes | Round 1 | Rounds 2 and 3 | On time |
|---|---|---|---|
| Limit of 16 (commit ccd2d3d) | 2.6 s | 3.4, 3.6 s | 99.2% |
| Limit of 128 (commit d579d85) | 8.0 s | 1.7, 1.6 s | 95.3% |

Round 1 now pays for about 100,000 TLS handshakes at once. Later rounds meet the 2 s target. Sites stay connected in
production, so I kept it.

| Unthrottled ingest, encoded MB/s, two rounds on the same machines | 3 nodes | 6 | 12 | 24 | 48 |
|---|---|---|---|---|---|
| `baseline` | 87, 95 | 206, 239 | 371, 398 | 414, 498 | 795, 961 |
| Commit d579d85 | 132, 140 | 275, 273 | 442, 539 | 586, 608 | 446, 525 |
| Commit d579d85, three rounds, a quarter of an hour earlier | 126 to 157 | 163 to 208 | 143 to 260 | 338 to 595 | 250 to 412 |

The figure is a round's bytes over its slowest site's time, with ten sites a node. **At 48 nodes the current commit is
slower than `baseline`, and I have not found out why.** Suspects: every site now uses the slowest machines directly, and an
unthrottled site starts all its chunks at once, so queue lengths carry no information; a peer's send window shrank from 48
to 12 MB; a slow third replica now holds the leader's upload memory for 250 ms. The next step is to revert each by itself.
The same sensitivity shows in `meridale` on 48 nodes, where the load is a third of the median machine's rate: p99 was 4.7 to
6.5 s in one run, and 2.2 and 2.5 s in the rounds without a node fault of two others. A node that is slow but not down should delay
nobody. These runs suggest that it does, although slow site machines, which carried 16 sites each, may explain part of it.

## Full size

One run, at commit 3e2072f. Round 1 missed its 5 s target, and round 2 met the 10 s target for a destroyed node.

| p99, seconds | Sync | Encode | Begin | Upload | Commit | Close to publish | Overhead |
|---|---|---|---|---|---|---|---|
| Round 1 | 2.1 | 7.4 | 0.4 | 1.3 | 0.9 | 4.3 | 14.6 |
| Round 2 | 0.6 | 5.6 | 0.4 | 1.3 | 0.6 | 1.9 | 9.4 |

The upload's 1.3 s is 0.3% of framing on 420 s, and is the floor. The bottleneck is encoding, during which the link is idle:
the submission id hashes every encoded chunk, so nothing can be sent before the last is encoded. The workload ends uploads 5
to 10 s before the deadline without allowing for that, so 58 sites missed round 1, and subtracting them and the 20 planned
stragglers then delayed the publication too.

Encoding took 2.8 to 4.4 s per GB at the median, with six sites sharing four cores and one disk. The codec alone needs 0.2 s
on four cores. I guessed that the disk was the rest, but one site alone took 1.5 to 2.8 s with its state on disk and 2.8 to
3.2 s on tmpfs. Fresh pages are slow on these machines either way, and the simulator reads its deltas from a file under one
lock. I did not switch the site's files to direct I/O, because that would be slower on an ordinary disk with a warm cache.

The remedy is a protocol change that is not built: let the manifest hash each chunk's decoded values. The pass before begin
would then be one BLAKE3 pass (0.06 s for 1.6 GB on four cores), and encoding would overlap the upload. A replica decodes
every chunk anyway, so it could verify that hash. Repair, disk reservation and the spool would all have to follow.

Node 24, the leader of the hottest expert's first stripe, was destroyed within the last second before round 2's close. That
was timed by the clock, not by a count of acknowledgements. Recomputing the 805 GB took 2 to 7 s on each of 67 machines.

## Real faults

100 sites on six nodes, 10 s rounds, 20 rounds, at commit ccd2d3d. In order: a power loss of one node; of all; a partition of
two against four for 12 s; a one-way partition for 10 s; a second power loss of all; a node destroyed, replaced
automatically after 30 s, and returned with an empty disk. A power loss dropped unsynced writes. All 2,000 submissions were
counted once, 184 of them deferred, with no operator and no violation. The slowest publication took 5.1 s.

## My own errors

I ran the workloads in fixed time slots, and stopped two overloaded runs before their last round was published. The checker
rightly reported acknowledged submissions that no published round counted. Both were run again to their end, and those are
the runs in the table of release 0.1.0 below.

## The second series

It follows slow-nodes.md, site-encoding.md and node-efficiency.md. The slowdown at 48 nodes was none of the three suspects
above: sites kept sending slow nodes their share. These machines' links carried 96 to 407 MB/s, with a median of 193. Runs on 12
and 48 nodes and the ingest were at commit 32304c2, full size and the 2-core headroom at 121fc31, and the 4-core headroom and
the alternating runs at d0d9f78. The runs that the table of release 0.1.0 marks as older are from the first series.

| p99 overhead, pooled over rounds; different machines | First series | Second | Target |
|---|---|---|---|
| `meridale`, 48 nodes | 6.2 s | 1.8 s | |
| `deadline-burst`, 48 nodes | 7.9 s | 3.0 s | |
| `hot-experts`, 12 nodes | 1.6 s | 1.0 s | 0.5 s |
| `meridale`, 12 nodes | 3.9 s | 6.8 s | 0.5 s |
| `deadline-burst`, 12 nodes | 8.0 s | 7.7 s | 0.5 s |
| Leaders killed, 12 nodes | 6.5, 8.0 s | 4.2, 5.8 s | 2.5 s |
| Ingest on 48 nodes | 490 MB/s | 1,176 MB/s | |

The fourth row looked like a regression, so I alternated the two builds on one set of machines, twice, which is what the
budget allowed: **11.1 and 8.3 s before, 6.3 and 3.8 s after.** The machines differ more than the builds do.

### Why 12 of these machines cannot meet 0.5 s

- **The floor without load** was 0.45 to 0.49 s on them, with 40 sites.
- **After a publication** the sites fetch 6.6 GB. Twelve links of 193 MB/s need 2.85 s for that. The largest site's own link
  needs 2.1 s, so it waits at least 0.7 s, even with perfect balance. Measured: 1.2 to 3.4 s.
- **At the peak of `deadline-burst`** each replica set must take 250 MB/s. Their second-slowest members carried 195 to 279 in a
  test that left the processors idle. In 10 s, the slowest set falls 550 MB behind, which is 2.8 s. Measured: 4.5 to 5.8 s.
  An upload that is more than 1 to 2 s late misses the round, hence 4% on time.
- The tunnel and the node share four cores, and a node used 14 to 25 CPU-seconds of a 22.5 s round.

A killed leader adds about 0.8 s to a publication, so those rounds miss 2.5 s because the rounds without a fault do. With the
same links limited on one machine, their counters stayed at the limit throughout the peaks (slow-nodes.md). What remains
to gain is the slow nodes' idle outbound links, and placement by speed.

### Ingest

Three nodes had a second-slowest link of 245 MB/s, and each larger cluster had a replica set at 152 to 158. Every submission uses
every set, so the links' own limit scales at 62 to 64% of linear. The runs reached 62, 76, 80, 64 and 48% of that limit on 3 to 48
nodes. On 48 nodes all 25 site machines finished within 0.5 s of each other, whatever their own link, so a shared part paces the
run. A set moved about 82 MB/s. Sites sent 4 to 8% of their bytes twice. ingest-scaling.md traces such repeats to the slowest
sets, and adds placement by capacity.

### Full size

| Median and p99, seconds | Sync | Encode | Begin | Upload | Commit | Close to publish | p99 overhead |
|---|---|---|---|---|---|---|---|
| Round 1 | 1.6, 3.1 | 2.0, 4.1 | 0.1, 0.2 | 0.7, 1.1 | 0.1, 0.5 | 1.3 | 8.9 |
| Round 2, a node destroyed | 0.5, 1.2 | 1.0, 2.4 | 0.1, 0.2 | 1.6, 3.8 | 0.2, 0.3 | 1.2 | 7.5 |

Round 2 meets its 10 s, and round 1 misses its 5 s. All 380 eligible sites were on time in round 1. One missed round 2, in which
the leader of the most used expert's first stripe was destroyed after 261 acknowledgements, 3 to 4 s before the close.

- **Encoding** took 2.0 s per GB in round 1, against 0.5 in a rehearsal on the same kind of machine with short rounds. The sites
  wait up to 12 minutes between training and upload, and on the machine that I sampled the page cache then held 3 GB of
  their 11 GB of deltas and bases, so the rest presumably came from the disk. Reading 3.2 GB for the largest site at the disk's 1.1 to 1.8 GB/s takes 1.8 to 2.9 s, so this is
  near the disk's limit. A real site has its deltas in memory. Hashing decoded values, as sketched above, would spare the
  base's half of that.
- **Round 1's sync** opens every connection, and six sites write 75 MB/s into fresh pages on one machine.
- **Round 2's upload** was my bug. Most sites began it by resending up to three chunks, because the early hedge judged the link
  idle by the previous round's last samples. On one machine, 8 sites with 32 MB experts resent 5 chunks in three rounds
  before the fix (0857c86) and none after. The full-size run was not repeated.

Framing, the disk and the publication make a floor of about 0.6 + 1.8 + 1.2 s for the largest site on these machines, before
any round trip or sync. Round 2's phases with round 1's upload would give about 5 s; that is an estimate, not a run.

### 4,000 sites

Rounds 2 and 3 meet 2 s on 4-core nodes. Round 1, in which all sites connect within 100 ms, went from 8.0 to 5.3 s. The change
that bears on it is P-256 certificates: rcgen's default is P-384. A local run could not resolve that gain from its noise. In a
profile on one machine, a first sync cost a site 35 ms of CPU, and 80 sites shared each machine here.

Wrong guess: I blamed the tunnel's first packets between each pair of machines. A second run on the same machines was as slow
in round 1, and each of three sampled machines had retransmitted only 12 SYNs. On 2-core nodes every round missed, by 3 to 8 s,
and a first run of one round took 19.9 s.

## Not measured in release 0.1.0

A real 1,500-byte MTU: the test network's was 60,000 bytes, which makes 1% packet loss far milder than on the internet. Restart
and replacement were timed with at most 4.5 GB on the node, where a node of 12 holds 275 GB.

## The figures of release 0.1.0

### Runs

The machines were AMD EPYC virtual machines with 4 cores and 16 GB, unless stated. Their network carried 96 to 407 MB/s a
machine, with a median of 193, which is **less than 12 nodes need**. Sites ran on further machines, with a 30 ms round trip.
Each line is one run of [`moefed simulate` on several machines](../docs/simulation.md) with `retained_rounds = 1`, and every version
was verified. Runs marked * predate the routing around slow nodes; [the journal](separate-machines.md) names
each run's commit.

| Run | Nodes | p99 overhead by round | On time |
|---|---|---|---|
| **Full size**: 403 GB a round, five hot experts, uploads ending 5 to 10 s before the deadline; a shard leader destroyed after 261 acknowledgements of round 2 | 100 of 2 cores | 8.9, 7.5 s | 759 of 760 |
| `meridale`, 400 sites, 1 MB experts, 22.5 s rounds | 12 | 7.0, 4.9, 2.3 s | 99.9% |
| | 12 | 5.5, 6.6, 3.1 s | 100% |
| | 12 | 3.6, 3.9, 3.3 s | 100% |
| | 48 | 1.8, 2.0, 0.9 s | 100% |
| | 5* | 38, 46, 37 s | 13% |
| The same with 60 s rounds | 5* | 3.4, 4.4 s | 100% |
| `hot-experts` | 12 | 1.1, 0.9, 0.8 s | 100% |
| `deadline-burst` | 12 | 7.6, 7.9, 5.9 s | 4% |
| | 48 | 1.9, 3.2, 1.1 s | 87% |
| `meridale`; a shard leader killed in round 2, and the ledger's leader at round 3's close | 12 | 2.9, 4.2, 5.8 s | 100% |
| | 48* | 2.5, 3.5, 2.2 s | 100% |
| `failures` | 48* | 2.2, 1.9, 2.2 s | 100% |
| 4,000 sites, 1,024 experts of 32 KB | 100 | 5.3, 1.4, 1.5 s | 97% |
| | 100 of 2 cores | 10.6, 5.0, 9.9 s | 88% |
| 100 sites with a 300 ms round trip and 1% loss; three zones 20 ms apart, one lost in round 2 | 12* | 6.7, 5.0, 5.9 s | 100% |

| At full size | |
|---|---|
| Close to publish | 1.2 to 1.3 s. With one node's share of 12 (2.56 GB of weights, 8 cores, 7.2 GB of memory)*: 1.9 and 2.7 s |
| Memory | 1.3 GB on the largest node; 80 MB a site, on the one machine that was sampled before its uploads ended |
| Upload, and the busiest node over the mean | 21.04 bits a parameter; 1.08 |
| Ledger | 13 to 22 MB of log a round, which every node receives |
| Restart with a cold page cache, until ready | 0.3 s with 4.5 GB of data on 6 nodes; 0.6 s with 1.4 GB on 100 |
| Replacing a destroyed node, after `replace_node_after` | 38 s at most for 4.5 GB on 6 nodes; 13 s at most for 1.4 GB on 100 |

The full-size run predates early chunks, and up to 4.1 s of its overhead was an idle uplink during the encoding. These figures
are from **one shared machine**, with the sites and three nodes on four cores ([method](site-encoding.md#early-chunks)):

| A site with 40 experts of 40 MB | Without early chunks | With them |
|---|---|---|
| Idle uplink at 20 Mbps; one to four sites, files cached or on disk | 0.5 to 7.3 s | at most 0.17 s |
| Overhead of a round at 40 Mbps; two sites, files on disk | 7.8 to 11.6 s | 4.2 to 4.4 s |
| Peak memory of `site submit` | 63 MB | 86 MB |

### Ingest by node count

Ingest is a round's encoded bytes over its slowest site's time, when all sites upload at once without a rate limit. On equal links
release 0.1.0 scaled at 88% of linear or better up to 24 nodes, and at about 80% on 48, where six runs ranged from 70 to 83%. [The journal](ingest-scaling.md) has every run.

| Encoded MB/s, and share of linear | 3 nodes | 6 | 12 | 24 | 48 |
|---|---|---|---|---|---|
| One machine, equal links of 3 MB/s | 2.7 | 5.3, 98% | 10.1, 92% | 19.4, 89% | 36, 83% |
| The same with 12 MB/s and 4 MB experts | 10.9 | | | | 144, 83% |
| Links of 1.5 to 6.5 MB/s | 2.8 | 4.7, 84% | 9.8, 88% | | 28, 63% |
| The same with each node's `capacity` set | | | | | 35, 79% |
| Virtual machines of one core and 65 to 174 MB/s, five sites a node | 53 | 96, 91% | 178, 84% | 305, 72% | 289, 34% |
| The same with each node's `capacity` set | | | | | 485, 57% |

The first four rows are medians of three runs of `experiments/slow-nodes/ingest.py`, with data on tmpfs. The last two are medians of
three rounds. All rows are from release 0.1.0 or earlier. The first four relied on [tuning for such slow links](tuning.md)
that nodes no longer have; before it, 48 equal links reached 50% of linear.

[Capacities](../docs/operator-guide.md#unequal-nodes) cost availability. With the uneven links above, two failed nodes block a stripe in 64%
of cases instead of 18% on 12 nodes, and in 38% instead of 4% on 48.

## The third series: quantized

`experiments/separate-machines/results.txt` has all 57 runs with their phases, link rates and floors. None had a violation. I stopped four more early, to change
the build or for lack of time, and one did not start. 400 sites shared 20 to 100 machines of 4 cores. Between the full-size run's transfers, its site machines served the other runs.

| Build | Commit |
|---|---|
| A | de32230 with the workload and parallel connections; nodes still had their own scheduler |
| B | b0fc0a3, or the same before a rebase: tokio's worker pool |
| C, D | 680bf2a before and after its rebase: chunks in batches, overlapping the begin. docs/sizing.md counts both |

### The floor

Before each run, every node receives from three others for 2 s, and then sends to the sites' machines for 2 s. A fluid model shares those rates among the run's
own transfers, with ingest limited by the slowest replica set's second-slowest member. It is an estimate, not a bound. The same machines gave lossless `meridale` a floor of 1.7 s
and, minutes later, of 0.2 s. It also assumes idle cores, 60 KB packets and no fault.

### The burst

For about a second each node should receive 200 to 250 MB/s. On 8 cores nodes reached 140 to 200 MB/s with half their cores idle, on links that
measured 148 to 260. So they are near the links' limit, and the upload's p99 excess is 0.4 to 1.0 s. Sync adds 0.6 to 1.0 s, and the publication 0.15 s. The 0.75 s needs faster links **and** a cheaper sync.

| `deadline-burst`, rounds 2 and 3; one run unless stated | Cores | p99 overhead, s | On time |
|---|---|---|---|
| A | 8 | 2.29, 4.52 | 64% |
| B, the same machines | 8 | 2.67, 2.37 | 95% |
| B with `MIMALLOC_PURGE_DELAY=-1`, the same machines | 8 | 2.38, 1.73 | 96% |
| B | 4 | 2.01, 2.53 | 89% |
| B with one stripe an expert, the same machines | 4 | 1.55, 1.64 | 91% |
| B, worst round of each of three runs | 8 | 1.52, 1.53, 1.83 | 100% |
| C, alternating with those | 8 | 1.79, 1.67, 1.81 | 97.5 to 100% |

In a profile of A, decoding and adding were a tenth of the busy time, and the rest was spread over HTTP/2, wake-ups and the tunnel. I concluded that batches were the
remedy. For the burst on 8 cores that was wrong: they left p99 unchanged. They took 4,000 sites from 1.75 s (A) to 1.15 s, together with B's changes. One stripe an expert was not kept, because
it gives up the balance of hot-experts.md, and one run does not show that disabling the purge pays.

The worst runs on 4 cores, 3.14 s and 6.30 s with faults, were C on one set of machines. D on another gave 1.85 and 1.44 s, and 4.02 and 3.70 s. In the worst runs sites sent about 7% of their bytes
twice, so hedging adds to an overload. Detecting a paused node or electing a leader takes about a second, which is all the margin that these uploads have. Only a killed shard leader came near its target under D: 1.3 to 2.1 s.

`meridale` took 0.51 to 0.60 s in five of six rounds with 5 sites a machine, and 0.75 to 0.86 s with 20, although those nodes had twice the cores. So the shared site machines probably cost
0.25 s of sync. The sixth round's 1.34 s was mostly upload, and I do not know its cause.

### Token routing

A round brings each of 12 nodes up to 2.6 GB in 90,000 chunks. At the 190 MB/s of the links that takes 14 s of 22.5. On 4 cores a node took 75 MB/s under A and 125 MB/s under C, with 80% of its CPU busy, so the
round does not fit. The late submissions are then subtracted and added again, and a publication takes up to 10 s. **Here the limit is CPU time, and part of it is the software's.** In a profile
of C, the node process had two thirds of the busy time and the tunnel a quarter. The decode and add kernels had 12%, and B-tree searches and scans about as much: every 250 ms, catch-up and
repair can visit all the round's chunks. Making those incremental, and batching downloads, are untried.

### Full size

The rehearsal gave 4 nodes the load of 4 in 16, with 128 sites, 64 experts and 130 s rounds: p99 7.1 and 9.7 s, all on time. Its fault came only at the publication, so it did not show what followed.

| p99, s | Sync | Upload | Commit | Close to publish | Overhead | Floor |
|---|---|---|---|---|---|---|
| Round 1 | 12.8 | 3.6 | 1.4 | 2.6; 8.7 for the 20 planned stragglers | 19.5 | 7.8 |
| Round 2 | 6.5 | 8.1 | 4.5 | 8.7 | 21.4 | 7.7 |

- **The links.** The peak needs 188 MB/s a node for 20 s. They measured 131 to 266, with a median of 178, and the sampled node took 155 with half its cores idle. In round 2 the
  250th acknowledgement came only in the last second, so the uploads were 5 to 8 s late before the fault. The fault then deferred the remaining 130.
- **The publication** reads and writes 1.9 GB of weights on each node, in 2.6 s. In round 2 it also subtracted 150 submissions, about 3 GB of chunks a node, and the lost node's stripes needed both survivors.
  Those submissions are then added to the next round. Moving them to its sums in the same pass is untried.
- **Sync.** In round 1 the slow sites had fast neighbours on their machines, and two nodes missed heartbeats, so I suspect the nodes, which encode the whole model then. In round 2 the four sites of a machine
  were slow together, which points at those machines.
- **Repair.** With `replace_node_after = "30s"`, all stripes had three copies 68 s after the loss. The process was killed and its directory deleted; the machine stayed up, so connections were refused and not silent.

### Lossless, alternating with release 0.1.0

| p99 by round and on time; 12 x 4 cores, one run each | 230fec8 | C |
|---|---|---|
| `meridale` | 3.16, 4.56, 4.52 s; 100% | 2.62, 3.37, 2.86 s; 100% |
| `hot-experts` | 1.62, 1.02, 0.92 s; 100% | 1.08, 0.88, 0.82 s; 100% |
| `deadline-burst`, floor 2.5 to 3.5 s | 5.14, 9.46, 5.64 s; 33.6% | 8.04, 8.88, 7.39 s; **0.5%** |

The last row may be a regression. D gave 66.8% on another seed, but its partner run is the one that did not start.

## The figures of release 0.2.0

### The full-size run

400 sites sent 403 GB of synthetic deltas a round, quantized in both directions, with 300 sites on five hot experts and 95% of the uploads
ending 5 to 10 s before the deadline. In round 2, a hot expert's leader was killed after about 250 acknowledgements and its data deleted. This is one run, at
commit b0fc0a3. Nothing was lost, and every version equalled its recomputation.

| 16 nodes of 8 cores | Round 1, empty caches | Round 2, a node destroyed |
|---|---|---|
| p99 [overhead](../crates/simulator/README.md#report), of 900 s | 19.5 s | 21.4 s (target: 10 s) |
| On time, of 380 | 380 | 250; the others were deferred |
| Close to publish | 2.6 s | 8.7 s |
| Largest data directory, with `retained_rounds = 1` | 12.6 GB | 22.6 GB |

A node's memory peaked at 5.1 GB, and the one that was sampled had 4.3 cores busy at the peak. Every stripe had three copies again 38 s after
`replace_node_after` had passed. A node held about 16 GB then.

### The same byte rates with small experts

Experts of 1 MB in 22.5 s rounds load the links like the full size. Each figure is the worst of three verified runs at commit 680bf2a, quantized,
with 400 sites unless stated. The floor is the largest overhead that the nodes' measured links alone would cause from round 2, without round trips.

| [Workload](../crates/simulator/README.md#built-in-workloads) | Nodes x cores | p99 overhead: round 1 | From round 2 | Target | Floor | On time, round 1 included |
|---|---|---|---|---|---|---|
| `meridale` | 12 x 4 | 1.85 s | 1.34 s | 0.75 s | 0.00 s | 100% |
| | 12 x 8 | 1.37 s | 0.86 s | 0.75 s | 0.04 s | 100% |
| | 5 x 4 | 4.07 s | 2.46 s | 2.5 s | 0.79 s | 100% |
| `hot-experts` | 12 x 4 | 0.99 s | 0.73 s | 0.75 s | 0.06 s | 100% |
| `deadline-burst` | 12 x 4 | 3.31 s | 3.14 s | 0.75 s | 0.20 s | 64.9% |
| | 12 x 8 | 3.35 s | 1.81 s | 0.75 s | 0.13 s | 97.5% |
| The same; a shard's or the ledger's leader killed or paused at the peak | 12 x 4 | 3.26 s | 6.30 s | 1.75 s | 0.09 s | 57.2% |
| | 12 x 8 | 2.60 s | 3.86 s | 1.75 s | 0.52 s | 78.2% |
| `token-routing` | 12 x 4 | 12.7 s | 29.4 s | 1.5 x floor | 3.21 s | 39.6% |
| The same, one run | 12 x 8 | 5.56 s | 9.72 s | 1.5 x floor | 2.73 s | 85.5% |
| 4,000 sites, 1,024 experts of 50 KB | 12 x 4 | 4.23 s | 1.15 s | 2 s | 0.10 s | 98.7% |

## The fourth series: the close waits

close-delay.md, load-plan.md, sync.md and third-copy.md have the changes, and `results.txt` the runs.

- **The burst on 12 x 8** misses 0.75 s by its uploads, whose p99 excess is 0.5 s. Sites offer 1 GB/s for a second, and the cluster took about 0.8. A profiled node had 4 of 8 cores busy, and its link
  carried 260 MB/s. The floor's fluid model predicts no queue, because it takes the faster probe of idle machines.
- **Leader faults** add a commit of 1.0 to 1.3 s, which is the detection or the election, and then the close's wait of up to 1.2 s for the sites that were delayed.
- **4,000 sites** spend 0.8 s between the close and the publication, on machines of 4 cores. I did not profile that.
- **Five nodes** are near their floor in the upload. The sync adds 3.8 to 4.8 s, during which nodes miss heartbeats, and one publication took 6 s after its close.
- **Release 0.1.0 was "100% on time"** in two of three lossless bursts, because no upload ended by the deadline and each empty round got a second period. Its rounds took 45 s. In the third it was 0.09%.
  Its uploads' excess in round 1 was 5.0, 9.0 and 4.6 s, against 5.2, 15.0 and 3.6 s for this build on the same machines.
- Sites' delta generation saturated their shared machines during other sites' syncs, so it now starts later in the training time. That changed together with the batched downloads, and I did not separate the two.
