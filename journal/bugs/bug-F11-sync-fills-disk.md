# F11: a sync needed twice the cache, and a full disk never recovered

**Found by.** A model, as tester of the site client.

**Symptom.** Every later `sync` and `submit` failed with ENOSPC.

**Cause.** Both versions of a stripe stayed until the switch, and nothing evicted either.

**Fix.** On a full disk, each stripe keeps one file, and the call continues. A sync keeps the new version, and a
submission the synced one.

**Test.** `disk_that_is_smaller_than_two_versions_syncs_and_submits` in crates/client/tests/simulated/stored_state.rs.
