# ZC2: slow sync releases history (open)

**Found by.** A model, as tester.

**Symptom.** ZC2: one slow sync beside a full node releases the old versions (CORE-10, OPS-12).

**Cause, by reading.** crates/server/src/controller/disk_space.rs:55 drops the sample of a node with `!can_write()`, which now includes a
write of 5 s (probes.rs:95), so it counts as permanently without space.

**Fix.** There was no time to try one.

**Test.** Case ZC2 of tests/known_bugs, expected to fail.
