# Blobs, aggregation and the round plan

## Problem

One type, `Shard`, did replication, summation, publication, downloads and repair. Its `impl` blocks were in 14 files at
release 0.1.0, and the crate read the ledger in 42 places. A merge took its submissions, its policy and its base hashes from
separate reads, so a reader had to prove for each that no entry in between mattered. Quantized uploads were about to add
a second kind of addend to that code.

The baseline for the restructuring is **44,789 lines**, at 5286483: `git ls-files 'crates/*/src/*' | xargs cat | wc -l`.

## Decision

| Part | Knows the cluster through | Types |
|---|---|---|
| `blobs` | The `Catalog` trait: which blobs are expected, and where | `Replica`, `Replicator`, `Scanner`, `Repairer` |
| `merge` | Its arguments | `Aggregator` |
| `aggregation` | `RoundPlan` and `SubmissionPlan` | `Intake`, `RunningSums`, `Reconciler`, `Publisher` |
| `server/src/shard` | The ledger | `Uploads`, `DurabilityChecker`, `RoundDriver`, `Downloads` |

Neither new crate depends on `ledger`, so the compiler keeps the boundary. Requests between nodes did not change.

The alternatives below were rejected by reasoning, and none was built.

| Alternative | Why not |
|---|---|
| Give `blobs` a snapshot of the expected blobs instead of a trait | Repair works from one. Release cannot: a blob stored after the snapshot would be deleted. The check and the removal need one ledger read |
| A `RoundPlan` for each arriving chunk | It costs a copy of the placement and of the round's submissions, and every begin outdates it. `SubmissionPlan` takes constant time |
| `Aggregator` as a trait | It would have one implementation, and masked sums may need other signatures |
| `blobs` collects the chunks' magnitudes with their confirmations | It would depend on `merge`. It takes the request as a closure instead |

Two ledger reads needed a replacement. A catch-up of the open round must tell a chunk that is newer than its plan from a
released one, so the sums now record which submissions arrived since the plan was requested. Repair no longer calls the sums:
the round driver sees that the count of repaired blobs has changed.

## Cost

The split (c3ebc0a) made the source **197 lines longer**: 2,710 added and 2,513 deleted. It was meant to get shorter. The plans, the
catalog and each type's fields and imports cost more than the table of arriving chunks and the second validation path, which
went. The savings that were expected of the restructuring lie in the calls between nodes and in the tuning, not here. The order
of merges, the repair rate and the demotion of cached weights stayed, because nothing measured says that they can go.

## Checks

| Check | Result |
|---|---|
| Hash of version 3, release 0.1.0 against the split, `lossless` and `int8` | Equal: `c0199e0d…` and `53757418…` |
| The 20 replica tests, with only their calls renamed | Pass |
| Simulation seeds 16,000,000 to 16,000,399 | No violation |

The hashes are the `exported` events of `moefed simulate --workload hot-experts --sites 12 --expert-bytes 50000 --rounds 3 --seed 16
--unthrottled --no-training --close-early --round-duration 10m --encoding ENCODING --data-dir DIRECTORY`.

## Left

`Ledger` still has `impl` blocks in many files, which import each other. Its fields are its snapshot format, so dividing it
into several types needs a format migration.
