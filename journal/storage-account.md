# Disk space in the ledger

A model wrote this entry. All data is synthetic.

## The problem

Release 0.3.1 admitted a begin from the free space in the last heartbeat, released history once refusals had lasted 1, 3 or 10 s, and
moved stripes once a node had refused for 10 s. These were three feedback loops on delayed reports, with eight timers in one file.
About 40 files in [bugs/](bugs) are their fixes, and three bugs remained:

| Bug | Cause |
|---|---|
| OA4: a submission that fits nowhere makes full nodes exchange stripes | The planner read refusals |
| OK2b: stripes leave a full majority and return within a second | Two rules with different inputs undid each other |
| OF1b: a reverted best version is released for reports that are then replaced | A release relied on metrics that were not final |

The ledger already knows the length of every blob, so none of this needed a measurement.

## The design

[docs/storage-and-network.md](../docs/history.md#full-disks) has the rules, and `crates/ledger/src/storage` the code. The
leader proposes two facts: each node's storage, and which uploads have stalled. Everything else is a function of the state.

| Decision | Alternative, and why it lost |
|---|---|
| Admission reads sums by replica set. The chunks of each round are also counted by stripe | Sums by set alone cannot say what a move takes. The bound from the counts, a lossless chunk for each submission, is about eight times a quantized one. Recounting the manifests at a move costs sites times stripes |
| Pending chunks are counted by base and lease | A close that expires many submissions, and an eviction, then drop whole tallies. A tally for each submission would have to be regrouped at every move |
| The account is in the state | A cache outside it could differ between a node that replayed the log and one that loaded a snapshot |
| The releases are a list of alternatives, evaluated without a change | Release 0.3.1 applied them to a copy of the ledger, which a refused begin would now pay for at every retry |
| An expired lease only permits an eviction | Evicting at once would cost a site its uploaded chunks after 10 s without a link, on empty disks |
| A change of any lease also ends those that cannot complete | Three stalled uploads regained their leases on space for two, and stalled for another 10 s, in 9 of 48 seeds of `concurrent_uploads_that_fill_the_disks_halfway_yield_to_each_other` |
| `storage_bytes` is measured: free space, plus what the store holds or can reclaim | A configured size is wrong by default, and knows nothing of other programs. The declaration is lower by 1/64 of the free space, so that the ledger's own growth causes few entries |
| "Never fits" refers to the size of the file system | With `storage_bytes`, another program's temporary file would give sites a final error |
| A majority must have space | Requiring all replicas would let one small disk release everyone's history |
| Full nodes give stripes to nodes that remain emptier | "The target must fit one more submission" moves nothing when all nodes are nearly full, although a small submission would then fit. Each such move lowers the sum of the squares of the free space, so none is undone |

If the chunk lists leave the ledger, a begin needs only its totals by set. The sizes by stripe can then arrive once for each round, as
`RecordRoundBytes` already brings them for the rounds that an upgrade finds archived.

## What it costs

- **A begin pays for its space at once.** Release 0.3.1 admitted more than it had, and released history only when writes failed. Now a site
  that begins on full disks and never uploads costs the history for one submission.
- **The latest round is released even while the open round has submissions.** Before, the remaining sites waited for the close.
- **Reverted best versions stay** (TA9, TA9b). The ledger cannot tell whether a revert was a mistake, and waiting loses nothing.
- **An upgraded node frees no space below feature level 5.** Its store refuses chunks, and keeps the space for a publication.
- A refused begin computes the distinct weights of the protected versions, which is linear in the stripes.

## What failed

- **Evicting every submission without a lease as soon as its disks were short.** Nothing needed the space yet, and another program took it, so
  the next publication cost old versions. Now the begin, publication or move that needs the space evicts. An upload without a lease that
  meets a full disk evicts itself, because it would otherwise never begin again.
- **Declaring each node that goes down.** A leader whose inbound links were cut appended that entry to some logs, which changed who could win
  the election. Availability is now declared only while space is limited.
- **Defining "never fits" by the most that a node had ever declared.** In 2 of 200 new seeds the disks were full from the cluster's creation on,
  and a site got the final error for 370 bytes.
- **Assuming that an evicted chunk is deleted.** A chunk stayed until it was subtracted from its running sum, and no subtraction runs while a
  round is closing. The account had space for the publication and the disk had none. A node without space now empties such a sum instead.

## Checks

In every simulated test and seed, each node runs `Ledger::check_invariants` after its entries, which rebuilds the account from the manifests.
It also asserts that the account covers the retained blobs in its store. The seeds with `--disks` end by comparing all of the store's records
with the account; their workload, limits and timing are unchanged.

1,400 new seeds with `--disks` and 1,000 without options passed. With the pending chunks left out of the account, four of four seeds failed.
Half of the seeds that pin every version on three nodes block a round, and seeds 0 to 39 have only two such seeds, so the fixed set has eight more.

## The cost of an entry

14,848 experts in 59,396 stripes on 12 nodes, after 20 rounds. Every site has a pending submission of 1,004 chunks. This is one run of a development
build, on a machine whose load was about twice its 32 cores.

    cargo test -p moefed-ledger measure_the_entries -- --ignored --nocapture

| Entry | 600 sites | 6,000 sites |
|---|---|---|
| A declaration with ample space | 0.03 ms | 0.03 ms |
| An admitted begin, mean | 0.20 ms | 0.42 ms |
| A refused begin | 6 ms | 20 ms |
| A declaration that no release satisfies | 2.5 ms | 3.5 ms |
| A declaration that releases versions | 25 ms | 65 ms |
| A revert, which refuses every pending submission | 31 ms | 236 ms |

The node that receives a begin runs the same check first, so refused begins normally stay out of the log.
