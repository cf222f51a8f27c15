# OK2: the latest round's chunks do not yield to moves from full nodes, and the study stops

- **Found by:** A model, as tester. It is an unreleased regression of the fix of OA4.
- **Promise:** CORE-13, and docs/runbooks.md: the latest round's chunks yield to the move of a stripe whose full replicas refuse submissions.
- **Symptom:** Two of six nodes are full. Each of the others has 5 MiB for a submission of 6 MiB, and 12 MiB of the latest round's chunks.
  Nothing is released or moved, and the site still gets `disk_full` after 100 s.
- **Cause:** The planner excluded every target that lacked space for the submission without its releasable history, and
  `count_releasable_bytes` omits the latest round. With no target left, it recorded no blocked replacement, so nothing was released.
- **Fix:** The fix of [OA4](bug-OA4-oversized-submission-causes-endless-moves.md) is undone.
- **Test:** `latest_round_yields_to_moves_from_a_full_majority` in crates/server/tests/simulated/disk_placement.rs.
  The finder's script has a fixed timeout, so it is no case.
- **Cost and limits:** OA4 is open again. The release does not always end the refusals: see [OK2b](bug-OK2b-stripes-return-to-full-nodes.md).
