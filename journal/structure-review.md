# Review of the code's structure

`experiments/node_cpu` has left the tree, and is in commit 230fec8.

The reviewer had written none of the code. The review read the `src/` of every crate, `python/moefed`, and the docs and
journal as of commit `d67378d`. Tests, benchmarks and examples were only searched: for duplicates, tests without a check,
sleeps and vocabulary.

## Defects

None that loses or doubles an acknowledged submission, changes a version, or shows a site another site's data was found.
Each of these five has a test. Those of 2, 3 and 4 were also run without the fix, and failed.

| | Defect | Fix |
|---|---|---|
| 1 | Tokio confines a panic to its task. A node whose publisher, repair, controller or log writer panicked would have kept answering heartbeats without it. The simulation could not show this, because there a panic ends the process. | `spawn_essential` stops the process. A panic in a request handler still fails that request only, so that one request cannot stop every node in turn. |
| 2 | The client checked `max_abs_delta` concurrently with the begin, and ignored the begin's answer if the check failed. After a lost commit reply and a lowered limit, it reported an acknowledged submission as invalid and deleted its spool. | The check applies only while the submission is pending. |
| 3 | Version manifests did not count against `download_memory_bytes`. A site that never read them could make a node hold 100 more each second, each of about 340 KB for 5,120 stripes. | They reserve download memory like weights. |
| 4 | A site's refusal for base version 2^64 - 1 overflowed in the dashboard's round activity: a panic in a development build, and no effect in a release build. | The comparison no longer increments the base. |
| 5 | Error messages quoted input with `{:.80?}`, but `Debug` for strings ignores the precision. A 4 MiB name, or a proxy's whole error page, became the message. | `quote_excerpt` |

## Structure

| Finding | Change |
|---|---|
| The pure ledger imported `platform`, with its sockets and TLS, for the record encoding alone | The encoding is the crate `record`, with tests of its own |
| The client library knew the CLI's exit statuses | The mapping is in `cli/src/exit.rs` |
| Written more than once: the check of an expert index (4 times), the receipts table, loading a site's configuration, a path's parent directory, sorting an audit's shares | Each is written once. `site receipts` now heads its column `VERDICT`, like `receipts` |
| Three unused methods of `LocalCluster`, one unused dependency | Removed |
| Metaphors: seat, survey, tally, wiretap, recipe, quietly, room | `has_settled_role`, `NodeProbes`, `HashReports`, `DownloadTotals`, `RequestMonitor`, `SyntheticGenerator`, best effort, capacity |
| About 25 internal functions named by a bare verb, such as `load`, `put` and `apply` | Verb and noun |

`has_settled_role` is a field of the heartbeat, so builds from before this review, such as `baseline`, cannot share a cluster
with later ones.

## Compatibility tests

- `crates/client/tests/data/format-1` (414 KB compressed) holds three nodes' data directories with two published rounds, an
  acknowledged and a partly uploaded submission, a site's state directory and a backup. The test opens them in the
  deterministic simulation: the ledger stores the nodes' addresses, so real processes would need fixed ports and committed
  keys. Configuration files and the provisioning inventory are not part of the fixture.
- `crates/cli/tests/end_to_end/upgrade.rs` replaces each of five nodes with `MOEFED_UPGRADE_BINARY` while four sites submit and
  every version is recomputed. It fails with `/bin/false` as that binary. No second release exists, so it has passed with
  one build on both sides only.

## Left as it is

- **Nothing negotiates the ledger's behaviour between releases.** Each node applies commands with its own code. The first
  release that adds a command or changes the effect of one needs a cluster-wide feature level, raised after the last upgrade.
- The bootstrap token can call `POST /v1/consensus/resume` on a node with an empty ledger, even after that operator token has
  been rotated, until `node.toml` is replaced. The operator guide says to replace it.
- The merge rule is written several times on purpose: a checker must not share code with what it checks. The AVX2 and AVX-512
  kernels have the same shape with other intrinsics.
- `checkpoint` has its own one-line parent-directory function. Sharing it needs a new dependency.
- One task both follows the open round and publishes the closed one, so that the sums never serve two rounds.
- Public and conventional single-word names remain: `Site::submit`, `Site::sync`, `Store::get`, `Ledger::apply`,
  `Checkpoint::open`, constructors such as `ApiError::unavailable`, and pytest fixtures. Their type supplies the noun.
- The archive's index and a site's `submissions/` directory grow with the number of rounds, as the docs state.

## Second review: the changes from `d67378d` to `d0d9f78`

Another reviewer, who had written none of them, read the changes to `client`, `shard`, `store`, `consensus`, `platform` and
the Python package, and most of those to `server`, `ledger`, `cli` and `simulator`. No way to lose or double a submission was found.

| | Defect | Fix |
|---|---|---|
| 1 | **Wrong deltas.** The encoder passed the cached f32 base to a source that subtracts the base. A site that had switched from f32 to bf16 still held that file, but had trained from the rounded weights. Its deltas then included the rounding error, and were merged. | Only an f32 site reads the base. |
| 2 | **Deadlock.** The upload of a two-pass submission is paused between `prepare_and_start_upload` and `upload_and_commit`, and could hold the maintenance lock meanwhile. `maintain_spool` then never returned, and no lost chunk was sent again. Python continues the upload at once, so only a Rust caller could meet this. | Maintenance is not part of the paused future. |
| 3 | With `privacy`, Python's `submit` bypassed `Site::submit`, and so no longer encoded a damaged spool again. The caller's retry would have disclosed a second sample of noise. | `StripeSource::is_reproducible` selects the single pass, and Python calls `Site::submit` again. |
| 4 | A node kept its set of slow nodes after it had lost the leadership. When it led again, it could transfer the leadership before its first heartbeat tick replaced the set. | A node that does not lead clears the set. |
| 5 | Encoded downloads waited for the store's write queue in tasks of their own, outside every memory budget. | A download is not written while that queue is full. |

The tests of 1, 2, 4 and 5 failed without their fix. That of 3 covers the choice of the single pass only, and fails without it;
no Python test damages the spool of a private submission.

| Structure | Change |
|---|---|
| `publisher.rs` also planned and reconciled the sums | `shard/src/sum_reconciliation.rs` |
| A stripe's f32 size was computed in 14 places, and the open round's count in 3 | `Stripe::get_f32_bytes`, `Ledger::get_acknowledged_count` |
| The cache would deadlock if a cached value owned a reservation. None does. | Stated as its invariant |

**Fault tests since `120ccdc`.** One limit had been loosened: sharing the set-up raised the time for the client tests' nodes to
become ready from 60 to 120 simulated seconds. It is 60 s again, now for the server's tests too. Removing the destruction guard
only adds faults, and `tests/promises` gained faults and checks under the same seed and limits. At `7a73566`, seeds 700,000 to
702,999 of the deterministic simulation and `tests/promises` pass.

**Left as it is.** With a single address, an early hedge can go to that address again, for the first transfer of a queue. The
queue begins microseconds after the attempt on a real clock, and at the same instant in the simulation, where this therefore never
happens. It affects time only. A private submission's chunks are sent while its spool is being fsynced, so a power loss in that
interval can still lead to a second sample.

## Third review: the changes from `d0d9f78` to `d72f4a6`

A third reviewer, who had written none of them, read the changes to the product's crates and the Python package, and the node side of
`experiments/node_cpu/floor`. No way to lose data or change a result was found, and no fault in the buffer pool's `unsafe` code.
Each of these six has a test that failed without its fix.

| | Defect | Fix |
|---|---|---|
| 1 | **No downgrade.** Provisioning wrote `buffer_memory_bytes` into every `node.toml` and the inventory, and earlier builds refuse unknown keys. | The default is not written. |
| 2 | **Hang.** Python's new exit handler closed the parent's sites in a forked child, and waited forever for threads that the child lacks. | A child forgets them. |
| 3 | With a small `buffer_memory_bytes`, a body above 16 MiB, such as a large model's creation or restore, was refused forever with a retryable error. | A budget with no reservation admits any size. |
| 4 | The retry hint that grows with a body applied to downloads too: 0.8 to 2.5 s for 2 MiB, instead of 50 to 150 ms. | It grows with request bodies only. |
| 5 | A stopping node shut down its main runtime while the pool still polled tasks. One with a timer of the main thread panicked, which in an essential task means exit status 1. | Both runtimes live until the exit. |
| 6 | A skipped or refused early chunk was a rate sample of zero. It could lower the peak rate to 1 byte a second, and the upload then had one chunk in flight until the next delivery. | It is no sample. |

**Checks after the fixes.** Seeds 800,000 to 802,999 pass. So does the rolling upgrade test from `151a29d` and back to it.
A submission of 100 MB was accepted and audited with the new client on old nodes, and the reverse.
The weighted planner, with equal capacities, left all nodes within one stripe of each other in 184 cases of adding 1 to 6 nodes to 3 to 24.

**Left as it is.** The first two were found by reading, and cost time only.

- Decoding and encoding hold their permit while they fetch missing weights from a peer. If no peer answers, 16 chunks of such a stripe
  stop the node's other decoding until their requests time out. Taking the permit later would let every waiting chunk pin its base.
- Early chunks count against the 16 MiB that uploads may always use. If slow readers then fill the buffer memory, a begin is refused
  until a reader or an early chunk expires.
- No test covers the 30 s limit on a client that accepts no data.
- The wake limiter and the request rate limiter are both three-line token buckets, on different clocks and in different crates.
