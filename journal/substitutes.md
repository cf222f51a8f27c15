# Substitute replicas

A language model wrote this design, its code and its tests.

## The problem

With two replicas of a stripe down, 565a8f95 acknowledged nothing and published nothing. After 30 s it began a move, but a move needs a
majority of the old replicas too, so it helped only once the incoming node had copied all history, at the background rate.
On separate machines, two paused nodes of six left 116 of 400 sites in their round.

## The design

A stripe keeps its three `replicas`. While they lack a majority, the ledger adds `substitutes`, and any two of the replicas and the
substitutes are a majority. A substitute is an ordinary holder, so the code that replicates, confirms, repairs, merges, agrees on hashes,
serves downloads and accounts for space treats it like the incoming node of a move. When all replicas are complete again, the substitutes
become `former_substitutes`, which hold the stripe but do not count, and then they leave.

Repair copies the latest weights, then the chunks of unpublished rounds, then the history. The rate limit applies to neither of the first two
while a replica is down, and never to a replica's latest weights. A restart verifies in the same order, and is `ready` before the history.

| Alternative | Why not |
|---|---|
| Swap the replica at once, for every move | It is one concept fewer. But the joint majority must stay for feature level 4, and a pause of one second would copy all history and leave other replica sets behind. Not built |
| Substitute after one failure | Two replicas hold every acknowledged chunk from then on, so a second failure loses nothing, and most failures are single. Not built |
| Five replicas | Measured below |

## The safety argument

Chunks and weights are immutable and carry their hash, and the ledger alone orders commits and publications. No reader consults a
quorum to learn the latest value, so two write quorums need not intersect. A reader needs any one copy, and finds it among the holders.
P1 is therefore one invariant. `q` is the size of a majority of the replicas, which is 2.

> **Every committed chunk and every retained version is durable on `q` of its stripe's replicas, substitutes and former substitutes.**

Without substitutes, this is the old P1. Every change to a stripe gives it a new epoch, and these are all the entries that matter.

| Entry | Why the invariant holds after it |
|---|---|
| A commit or a publication | Its proposer found the blobs on a majority of some epoch, and the ledger refuses it if a stripe has changed since. A node confirms only after it has applied that epoch, so it is not about to release the blob |
| A substitute is added, or becomes a former one, or counts again | The set only grows or stays |
| A move begins or is aborted | Its incoming node is not in the set, unless it is a substitute, and then it stays one |
| `CompleteMoves` removes the outgoing node and the former substitutes | See below |

Call the other holders the *remaining* ones. `has_majority` is true only if `q` remaining holders have the blob: a former substitute never
counts, and the outgoing node counts only in the old half of a joint majority. So the blobs of the current epoch survive the removal.
For those of earlier epochs, `q` remaining holders must have reported, under the current epoch, that they hold everything. The incoming
node's report alone suffices only if the stripe has no substitutes of either kind, as before.

That is why a substitute leaves in two entries. With one, a chunk could be committed on a replica and the substitute between the
replicas' reports and the entry, and it would be left with one copy.

| Concern | Answer |
|---|---|
| P2, P4, P5 | They depend on the ledger's order alone, which placement does not touch |
| P3 | The substitute computes the weights itself, from the base and the round's chunks, each of which it verifies against its hash. Two equal hashes from different nodes are still required |
| A false suspicion | It adds a holder and removes none. Two groups of nodes may each be a majority, but only the ledger commits |
| Flapping | A former substitute has kept its data, and counts again after one entry. No data is deleted until the replicas are complete |
| The failed nodes return intact | They fetch what they missed, report that, and the placement is exactly the one before the failure |
| They return with old or empty disks | The same: they report only what their stores hold. The substitutes stay until then |
| They never return | After `replace_node_after` ordinary moves replace them, preferably by the substitutes. Those moves complete although the old replicas have no majority |
| The survivor lacks a chunk | No hash is reported, so the round waits, and the status names the chunk. The site sends it again from its spool |
| The survivor lacks the latest weights | It recomputes them from the retained chunks. If it lacks one of those too, the stripe waits for a failed node |
| Disk space | The account counts a substitute like any holder. A suspicion of one second releases no history: a node without space takes a stripe only through the move that begins after 30 s |

`crates/protocol/tests/placement.rs` checks the induction step for all 270 placements on six nodes and every set of copies and reports.

### What the spool covers

A chunk has two copies from its acknowledgement until the third arrives. On a healthy link the three travel together. On a saturated one
the third is left to repair. Three delays stood between the loss of those two and the site's second upload, and are gone: reads waited 10 s
for paused nodes, the site's long poll lasted 5 s, and a lookup listed every chunk without a majority, which after a substitution is all of them.

I also tried fetching skipped third copies without the rate limit. In one run each, the p99 overhead of three healthy rounds was 7.7, 3.7
and 4.2 s against 7.1, 4.8 and 3.8 s, and that of the failure 11.7 against 12.8 s, with the same uploaded bytes. That is within the noise, so
they still yield to uploads. I did not measure the window itself.

One window has no spool. Sites delete theirs at the publication, and the third replica may then still lack some of that round's chunks.
If the two others fail before it has fetched those, the stripe waits for one of them.

## Measurements

`experiments/slow-nodes/two_failures.py` runs real processes on synthetic data at an eighth of 400 sites, 256 experts of 2 MB and links of
1.5 Gbit/s, without delay between the zones. Two replicas of one set fail after a quarter of round 2's acknowledgements, for two rounds.
The new builds were development builds, on a machine with 32 cores and a load of 40 to 250. No run had a violation.

| p99 overhead of round 2, in seconds | No failure | Pause of 0 (the leader) and 1 | Pause of 4 and 5 | Kill of 1 and 2 | On time |
|---|---|---|---|---|---|
| 565a8f95 | | 48.5 | 45.2 | 46.3 | 76 to 87% |
| Substitutes, d83c5a2d | 4.8 | 10.0, 12.8 | 8.4 | 9.3 | 100% |
| Five replicas, `five-replicas.patch` on d83c5a2d | 11.0 | 9.3 | 6.6 | 4.8 | 100% |
| Substitutes, 6a2be47b, which has the new routing and send window too | 7.5, 5.7, 5.0 | 12.9, 11.4 | 13.3, 8.9, 8.6 | 8.4 | 100% |

| Without a failure, one run each | Three replicas | Five |
|---|---|---|
| p99 overhead of rounds 1 to 3 | 7.1, 4.8, 3.8 s | 10.2, 11.0, 8.3 s |
| Bytes that the nodes receive for each merged byte | 3.2 | 5.3 |
| Node CPU time; largest disk | 39 s; 295 MB | 47 s; 441 MB |

**Five replicas win the round of the failure**, by 0.7 to 4.5 s, because nothing is copied and the dead nodes' copies are saved. They lose
every healthy round, and cost two thirds more traffic and half as much disk again. Five of six nodes also cannot survive a zone and a further
node: three of the five are then down for half of the stripes (counted, not run). Substitutes stay.

**The limit is the survivor's link.** It must send the set's base weights and nearly all of its chunks of the round: about 32 + 130 MB here, or up to
7 s. `--timeline` shows it at 95 to 96% from 1.5 or 2 s after the failure until the publication. Going below that needs other sources. The sites'
spools are the only ones, and a hospital's uplink is the scarcer resource.

The substitution was committed 2.1 s after the pause of the leader and another node, in the one run whose log I read.

A commit first gave the substitute 3 s to fetch, and then asked the site for the chunks. They went to the survivor and crossed its link again.
The commit now waits while the substitute's copies progress. In two alternating runs each, with nodes 4 and 5 paused and a load of about 75,
the repeated uploads fell from 7.9 and 6.7% to 2.9 and 3.4%. The p99 overhead did not change: 9.1 and 8.4 s before, 8.9 and 8.6 s after.
The earlier side was a release build.

**On separate machines** (1998d58d, 400 sites, 4 cores and 101 to 338 MB/s a node, 30 to 70 ms, one run) every site was on time through two paused
nodes, a zone, and a further node. The p99 overhead rose from 12.8 s to 30.4 s and to 27.3 s, **which misses the target of 7 s more.** The survivor and one
substitute each used about 3.7 of their 4 cores, and the survivor sent only 50 to 150 MB/s. The substitute merged the substituted stripes last,
among its own third copies, which delayed one publication by 5 s. It now merges them first; that was not measured again. Returning nodes
also fetch the closing round at once, which competes with its publication. That remains.

### Recovery

| | 565a8f95 | Now |
|---|---|---|
| A restart with eight retained rounds on a slow disk, until `ready` (simulated clock, one build) | 13.1 s, the whole verification | 1.7 s |
| A second failure during a replacement at 100 B/s, until the round is published (simulated clock) | The whole copy | Under 4 s |
| Calculated: a rolling upgrade of five nodes with 290 GB, of which a round needs at most 32 GB, at 1.15 GB/s | 18 minutes | 2.4 minutes, and the catching up |
| Calculated: from `replace_node_after` until the incoming node has those 32 GB, at 500 MB/s or at 1.5 Gbit/s | 5 to 18 minutes | 1.1 or 2.8 minutes |

## The simulation

`--outages` fails two holders of a stripe beside the other faults. `--double-failures` checks P9 and the way back on six nodes. The P1 check
reads the disks in every epoch of a stripe. The planted bugs were compiled into one binary, behind an environment variable.

| Planted bug | Failing seeds at first | With the stricter check and fault |
|---|---|---|
| `substitute-alone-is-a-majority` | 42 of 200 | Not repeated |
| `substitute-leaves-in-one-entry` | 3 of 200 | Not repeated |
| `former-substitute-counts` | 0 of 200 | 9 of 200 |
| `outgoing-node-counts-beside-substitutes` | 0 of 200 | 6 of 200 |
| `former-substitute-leaves-without-reports` | 0 of 200 | 6 of 1,000 |
| `move-beside-substitutes-trusts-one-report` | 0 of 200 | 5 of 1,000 |
| `lost-chunk-is-not-requested`, with `--double-failures` | 1 of 40 | Not repeated |
| `substitution-keeps-the-epoch` | 0 of 200 | None before I ended a run of 800. `substitution_invalidates_earlier_reports_and_plans` is its test |

My first faults found too few. Repair restores a missing copy within 250 ms, so a wrong quorum rarely lasted until the entry that made it
a loss. The check now requires a new blob to be on the holders that will remain, at its commit. And returned nodes sometimes have no space
for chunks, so they answer and report while they store nothing.

## A substitute whose store is full

`test_substitute_whose_disk_fills_is_replaced` failed in 2 of 7 runs. A full node counted as unavailable only if its ledger could not write either, and a ledger can still have room in its last block.
The planner now also asks the storage account whether a substitute can hold what cannot be released. The unchanged test then passed 30 of 30 runs.
