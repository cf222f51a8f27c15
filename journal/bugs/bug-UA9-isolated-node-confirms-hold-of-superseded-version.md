# UA9: An isolated node confirms the hold of a version that it takes for the latest

**Found by.** A model, as tester.

**Promise.** API-08, and docs/api.md: 204 once the leader has granted the hold, 503 without a leader.

**Symptom.** A follower misses the publication of version 2, and answers 204 to a hold of version 1. That version gets 410 within a second.

**Cause.** `hold_version` in `crates/server/src/api/holds.rs` decides `is_superseded` on the local ledger without a read barrier, which the
fix of QA8 left. By reading, it also answers 404 for a published version that it has not applied.

**Fix.** A node waits for a read barrier unless its ledger already has a later version. Cost: a hold of the latest version takes a round
trip to the leader, which concurrent requests share, and gets 503 without a leader.

**Script.** `tests/known_bugs/nodes/isolated_node_confirms_hold_of_superseded_version.py`.
