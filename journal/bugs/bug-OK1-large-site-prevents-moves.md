# OK1: a submission that fits no node prevents the moves that other sites need

- **Found by:** A model, as tester. It is an unreleased regression of the fix of OA4.
- **Promise:** CORE-13, OPS-12, and docs/runbooks.md: full replicas that refuse submissions give their stripes away.
- **Symptom:** Two of six nodes are full, and the others have 10 MiB each. While one site retries a submission of 12 MiB per node, no stripe
  moves. A site that needs 1 MiB per node still gets `disk_full` after 45 s, instead of a receipt after 10 s.
- **Cause:** `choose_move` in crates/ledger/src/planner.rs excluded every target that lacked space for the largest refused submission,
  even if the full replicas refused all submissions.
- **Fix:** The fix of [OA4](bug-OA4-oversized-submission-causes-endless-moves.md) is undone.
- **Test:** `submission_that_fits_no_node_does_not_prevent_moves_for_a_smaller_one` in crates/server/tests/simulated/disk_placement.rs.
  The finder's script has a fixed timeout, so it is no case.
- **Cost:** OA4 is open again.
