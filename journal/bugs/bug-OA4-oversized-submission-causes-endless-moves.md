# OA4: a submission that fits no node makes full nodes exchange stripes, which costs history

Fixed in release 0.4.0: see [storage-account.md](../storage-account.md). The rest describes release 0.3.1.

- **Found by:** A model, as tester.
- **Promise:** OPS-12, CORE-17: nothing is released for a shortage that no release can end.
- **Symptom:** Four nodes have 3 MiB each, and one site retries a submission of 12 MiB. The nodes move stripes to one another every 10 s.
  The moves take the free space, a small site is refused, and four retained versions are released for it.
- **Cause:** `choose_move` in crates/ledger/src/planner.rs moves a full replica's stripe to a node that cannot store the submission either.
- **Attempt, undone:** Commit e7256249 excluded a node as the target of such a move if it would lack space for the refused submission even
  without its releasable history. The test passed, but the exclusion caused [OK1](bug-OK1-large-site-prevents-moves.md) and
  [OK2](bug-OK2-latest-round-prevents-moves.md). Those stop submissions, whereas OA4 costs unpinned history.
- **Not tried:** Exclude no target if a replica is below its reserve, judge by the smallest refused submission, and count the latest
  round's chunks as releasable.
- **Test:** `submission_that_fits_no_node_moves_no_stripe` in crates/server/tests/simulated/disk_placement.rs, expected to fail.
  The finder's script has fixed timeouts, so it is no case.
