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

## Not measured

The time to re-replicate or restart a full-size node, the ledger's bytes per round, and a real 1,500-byte MTU. The test
network's MTU was 60,000 bytes, which makes 1% packet loss far milder than on the internet.
