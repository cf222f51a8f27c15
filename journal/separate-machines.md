# Runs on separate machines

docs/sizing.md has the current figures. This entry has what broke, what I changed, and what still misses its target.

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
the runs in docs/sizing.md.

## The second series

It follows slow-nodes.md, site-encoding.md and node-efficiency.md. The slowdown at 48 nodes was none of the three suspects
above: sites kept sending slow nodes their share. These machines' links carried 96 to 407 MB/s, with a median of 193. Runs on 12
and 48 nodes and the ingest were at commit 32304c2, full size and the 2-core headroom at 121fc31, and the 4-core headroom and
the alternating runs at d0d9f78. The runs that docs/sizing.md marks as older are from the first series.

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

## Not measured

A real 1,500-byte MTU: the test network's was 60,000 bytes, which makes 1% packet loss far milder than on the internet. Restart
and replacement were timed with at most 4.5 GB on the node, where a node of 12 holds 275 GB.
