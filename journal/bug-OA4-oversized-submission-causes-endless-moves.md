# OA4: a submission that fits no node makes full nodes exchange stripes, which costs history

- **Found by:** A model, as tester.
- **Promise:** OPS-12, CORE-17: nothing is released for a shortage that no release can end.
- **Symptom:** Four nodes have 3 MiB each, and one site retries a submission of 12 MiB. The nodes move stripes to one another every 10 s.
  The moves take the free space, a small site is refused, and four retained versions are released for it.
- **Cause:** `choose_move` in crates/ledger/src/planner.rs moved a full replica's stripe to a node that could not store the submission either.
- **Fix:** A node that would lack space for the refused submission even without its releasable history is no target of such a move.
- **Test:** `submission_that_fits_no_node_moves_no_stripe` in crates/server/tests/simulated/disk_placement.rs.
  The finder's script has fixed timeouts, so it is no case.
- **Cost and limits:** The latest round's chunks do not count as releasable there. By reading, one timer covers all refused sites, so a
  second site whose submission needs a release gets it without the wait of 3 s.
