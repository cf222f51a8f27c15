# Planted bugs

## The problem

A suite that passes says little until it has been seen to fail. `tests/planted_bugs` holds 18 protocol bugs, one patch
each, with a sentence that describes it. The script applies each to a temporary copy and prints the tests that fail:

    tests/planted_bugs/run_planted_bugs.py [PATCH...]    # --check only tests that the patches still apply

## The full run on f49f37e

The simulation had begun to draw two more settings, so its 400 fixed seeds gave other scenarios than in the first run below. The
script ran on all 18 patches, once, in 53 minutes on 6 cores that other builds shared. **All 18 were caught, each by a directed test.**

| Bug | Failing seeds, first run | Now | Other failing tests, by crate |
|---|---|---|---|
| `store-acknowledges-before-fsync` | 400 | 400 | server 1, store 1 |
| `store-skips-directory-fsync` | 20 of 20 | 400 | server 1, store 1 |
| `store-recovers-without-fsync` | 0 | 0 | store 1 |
| `log-acknowledges-before-fsync` | 25 | 18 | consensus 19 |
| `old-disk-is-trusted` | 0 | 1 | consensus 6 |
| `upload-acknowledged-by-minority` | 0 | 0 | client 1, shard 1 |
| `commit-acknowledged-by-minority` | 6 | 8 | server 1, shard 2 |
| `commit-without-durability-check` | 0 | 28 | client 1, server 2 |
| `begin-without-duplicate-check` | 94 | 100 | client 2, ledger 2 |
| `commit-without-duplicate-check` | 0 | 0 | ledger 2 |
| `commit-without-epoch-check` | 0 | 0 | ledger 1 |
| `publish-without-epoch-check` | 0 | 0 | ledger 1 |
| `replica-confirms-under-old-epoch` | 0 | 0 | shard 1 |
| `publish-on-one-hash` | 116 | 167 | server 1 |
| `straggler-is-not-subtracted` | 76 | 72 | shard 2 |
| `move-completes-without-data` | 0 | 0 | shard 1 |
| `move-ignores-new-majority` | 1 | 3 | ledger 1 |
| `release-before-ledger-is-current` | 2 | 0 | shard 1 |

The seeds now catch 10 of the 18, two of those in at most 3 seeds. They gained `old-disk-is-trusted` and
`commit-without-durability-check`, and lost `release-before-ledger-is-current`, which has had a direct test for this reason. I did not
search for seeds that catch it, because the next change of the scenario would lose them again.

**One test hung instead of failing.** With `store-acknowledges-before-fsync`, the server's power loss test waited forever for a
publication, and I ended it after 12 minutes. The server's simulated tests now have a timeout of one simulated hour. With it that test
fails, and the suite ends in 20 s. The last four bugs of the run had this timeout.

## Method of the first run

One rebuild for each bug took minutes on the shared machine (load about 200). For the table, the same 18 edits were
therefore compiled once, each behind an environment variable, and the unchanged test binaries were run once for each.
The consensus and store tests were run only for bugs in their own crates, which depend on no other mutated code.
The script itself was then run on one patch, `commit-without-durability-check`, at bebf1e8. The same two server tests
failed, and so did the simulation, which had passed in the table's run: the counts of seeds change with the code.

"Seeds" is how many of the deterministic simulation's 400 fixed seeds reported a violation, on the code of 184daaf. "Other
tests" names one for each crate, with the number of further ones. New tests are in bold.

## Results of the first run

| Bug | Seeds | Other tests |
|---|---|---|
| `store-acknowledges-before-fsync` | 400 | store `confirmed_blobs_survive_a_crash_or_power_loss_at_any_step` |
| `store-skips-directory-fsync` | 20 of the first 20 (all 400 exceeded a timeout of 500 s) | the same |
| `store-recovers-without-fsync` | 0 | the same |
| `log-acknowledges-before-fsync` | 25 | consensus `a_single_node_keeps_what_it_acknowledged_through_power_loss_at_any_step`, +14 |
| `old-disk-is-trusted` | 0 | consensus `two_rolled_back_voters_wait_for_the_only_holder_of_an_entry`, +4 |
| `upload-acknowledged-by-minority` | 0 | **Survived.** Now shard **`upload_is_not_acknowledged_when_one_replica_stores_it_before_the_others_fail`** |
| `commit-acknowledged-by-minority` | 6 | shard `minority_never_acknowledges_and_its_copy_spares_a_second_upload`, +1; server `shard_without_a_majority_delays_only_what_needs_it_...` |
| `commit-without-durability-check` | 0 | server `repeated_begin_lists_only_the_chunks_that_the_cluster_lacks`, +1 |
| `begin-without-duplicate-check` | 94 | ledger `receipts_are_final_and_each_acknowledged_submission_counts_exactly_once`, +1; client `receipt_outlives_the_spool_and_other_deltas_for_its_base_are_a_duplicate`, +1 |
| `commit-without-duplicate-check` | 0 | ledger `commit_refuses_the_other_pending_submission_for_its_base_and_releases_its_chunks`, +1 |
| `commit-without-epoch-check` | 0 | ledger `commit_checked_under_an_older_placement_is_not_acknowledged` |
| `publish-without-epoch-check` | 0 | ledger `publication_needs_a_closed_round_and_the_current_placement` |
| `replica-confirms-under-old-epoch` | 0 | **Survived.** Now shard **`replica_behind_the_placement_epoch_does_not_confirm_its_chunks`** |
| `publish-on-one-hash` | 116 | server `shard_without_a_majority_delays_only_what_needs_it_and_the_round_publishes_when_it_returns` |
| `straggler-is-not-subtracted` | 76 | None at first. Now shard `chunk_added_on_arrival_counts_only_in_the_round_of_its_commit` |
| `move-completes-without-data` | 0 | **Survived.** Now shard **`incoming_replica_reports_its_move_only_with_every_blob_of_the_stripe`** |
| `move-ignores-new-majority` | 1 | ledger `move_is_aborted_when_its_incoming_node_fails_and_a_late_completion_is_ignored` |
| `release-before-ledger-is-current` | 2 | None at first. Now shard **`restarted_replica_releases_nothing_until_its_ledger_is_current`** |

15 of 18 were caught at first, and all 18 are now. `commit-acknowledged-by-minority` was measured later, with the new tests.
[returning-voters.md](returning-voters.md) has the same exercise for each rule of recovery.

## The survivors

The causes below follow from reading the tests. Only the effect of each new test was measured.

- **A minority acknowledges an upload.** The test named for this isolated two replicas, whose requests fail at once. Both
  failures arrived before the local fsync, so the upload failed either way. The new test holds the peers' requests until
  the local copy has been confirmed. The commit checks durability again, which hides the bug from every client.
- **A replica confirms under an old epoch.** The shard tests shared one ledger, so no replica could lag. They can now start
  a replica on an outdated copy.
- **A move completes without the data.** The two remaining replicas usually hold everything, so a majority survives and
  repair then fills the third. The new test isolates the incoming node and reads its report.

Two more were caught only by the simulation.

- **No subtraction.** The shard test for exactly this passed with the bug. It ended before the replicas had begun their
  running sums, so nothing was added on arrival. It now waits for the sums.
- **Release by an outdated ledger** failed 2 seeds, which a change of timing could make 0. It now has a direct test.

## What this says about the simulation

In the first run its fixed seeds caught 9 of the 18, and three of those in at most 6 seeds. It finds bugs that every run passes through.
It misses those that need a second coincidence, such as a move that completes between a durability check and its commit,
or a client that commits before its upload is complete. The directed tests are what guard these rules, so they cannot be
dropped in the simulation's favour. No fault was added to the simulation for them.

## A wrong mutant

The first `commit-acknowledged-by-minority` changed only the test for missing chunks. The check then stopped collecting
after one answer and reported that no majority had answered, so it failed 60 tests and 391 seeds as an outage. It showed
nothing about safety. The present patch changes both conditions.

## After the split into blobs and aggregation

On 9e0fcb9 a test caught each of the 18 bugs. To save time, each bug ran only against one suite that had caught it before, and
that suite first passed without a bug. The simulation's seeds were not counted again.

## Boot records and read barriers

`boot-record-ignores-log`, `boot-record-below-floor` and `read-barrier-ignores-ballots` ran against 61 of the consensus crate's fault
tests. The directed tests caught them: two, one and one. The random faults of three voters caught none. The whole-cluster seeds were not run with them.
