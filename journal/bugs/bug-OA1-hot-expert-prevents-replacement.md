# OA1: history never yields to the replacement of a hot expert's stripes

- **Found by:** A model, as tester. Release 0.3.0 passes, because its moves ignore the reserve.
- **Promise:** CORE-13, and docs/runbooks.md: history yields to the replacement of a failed node.
- **Symptom:** All sites train one expert, the disks are nearly full, and a node dies. The moves of the hot stripes are aborted every 10 s,
  and those stripes keep two copies.
- **Cause:** `build_disk_space` in crates/server/src/controller/placement_space.rs gave every stripe the mean size of chunks. A hot stripe
  seemed to fit, so nothing was released for it.
- **Fix:** An incoming node reports each round's chunks of its 16 largest stripes. From 10 s to 60 s after an abort, the planner uses those sizes
  where they exceed the mean. A first attempt reported only the missing chunks, and failed: most had been copied by the abort.
- **Test:** `history_yields_to_the_replacement_of_a_hot_stripe` in crates/server/tests/simulated/disk_placement.rs. The finder's script
  waits a fixed 40 s, so it is no case.
- **Cost and limits:** One optional field in a node's report. The first move is still aborted, which delays the replacement by about 15 s.
