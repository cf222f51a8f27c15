# TA7: A publication that commits late leaves the next round no time

**Found by.** A model, as tester.

**Promise.** CORE-30: after a late publication, sites keep 80% of a period. CORE-09.

**Symptom.** With rounds of 6 s, all disks stall for 10 s between the sync of the weights and the commit of the publication. The next round
closes about 10 ms after the stall, and a site that submits 2 s after it sees the new version is deferred. If the stall begins before that
sync, the round stays open for 4.8 s. In one run with full disks, a site that began 2 s before its deadline was refused, apparently because
both rounds closed.

**Cause.** `publish_round` in `crates/ledger/src/rounds.rs` extends the open round's deadline from the entry's `time_ms`, which
`create_command` in `crates/server/src/replicated_ledger.rs` sets at the proposal. `controller/rounds.rs` does not consider when the entry
was applied.

**Script.** `tests/known_bugs/nodes/stalled_publication_shortens_next_round.py`.

**Fix.** From feature level 4 on, a leader that sees its publication applied over 1 s after the proposal proposes `ExtendDeadline`, which
leaves the open round 80% of a period from that entry. TA7b is the remainder.

**Test.** The script. `deadline_extension_applies_only_to_the_open_round_and_never_shortens_it` in `crates/ledger/tests/ledger/rounds.rs`
covers the entry.

**Cost.** A new ledger entry at feature level 4.
