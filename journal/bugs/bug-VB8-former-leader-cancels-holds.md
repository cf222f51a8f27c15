# VB8: A former leader cancels a hold that the new leader has renewed

**Found by.** A model, as tester.

**Promise.** API-08: a hold keeps a superseded version for 30 s.

**Symptom.** The leader is cut off for 3 s just before a hold expires. A site renews the hold at the new leader and gets 204. Once the links
return, the version gets 410. A leader that resumed after a pause across the expiry had the same effect in 2 of 9 runs.

**Cause.** `run_holds` in `crates/server/src/controller/holds.rs` proposes the whole set as `HoldVersions`, which the ledger does not check.
`call_leader` in `crates/consensus/src/forwarding.rs` forwards the former leader's proposal to the new one, where it replaces all holds and
releases their versions.

**Script.** `tests/known_bugs/nodes/former_leader_cancels_holds.py`.

**Fix.** `Consensus::propose_in_term` appends an entry only while this node is the leader of the given term, and never forwards it. Holds,
releases, evictions, node failures, moves and the close of a round use it, with the term that was read before their evidence. The timers of
holds and shortages restart with each term, and the holds task passes a read barrier before it reads the previous leader's holds.

**Test.** Case VB8.

**Cost.** None in the format. A former leader of an earlier release still forwards its proposals.
