# OA5: a finished study's dead node is not replaced, although a release would make room

- **Found by:** A model, as tester. Release 0.3.0 passes, because its moves ignore the reserve.
- **Promise:** CORE-13, and docs/runbooks.md: after the study's end, the latest round's chunks yield to a replacement.
- **Symptom:** Four nodes have 2 MiB free and 21 MiB of the last round's chunks each. One dies, and keeps all of its stripes.
- **Cause:** `build_disk_space` in crates/server/src/controller/placement_space.rs required space for another round of that size.
- **Fix:** A finished study requires none.
- **Test:** `latest_round_of_a_finished_study_yields_to_a_replacement` in crates/server/tests/simulated/disk_placement.rs.
  The finder's script has fixed timeouts, so it is no case.
- **Cost:** None known.
