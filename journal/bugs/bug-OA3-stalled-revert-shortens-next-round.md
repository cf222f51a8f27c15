# OA3: a revert that commits late leaves the next round too little time

Fixed in release 0.4.0: see [period-start.md](../period-start.md). The rest describes release 0.3.1.

- **Found by:** A model, as tester. It is another trigger of TA7.
- **Promise:** CORE-30: after a late publication, sites keep 80% of a period.
- **Symptom:** With rounds of 10 s, all disks stall for 7 s during a revert. 3.4 s remain, and a site that submits after 5 s is deferred.
- **Cause:** `republish_version` in crates/ledger/src/rounds.rs starts the period at the entry's proposal. `is_extension_due` in
  crates/server/src/controller/rounds.rs follows only the leader's own publications.
- **Script:** tests/known_bugs/nodes/stalled_revert_shortens_next_round.py.
- **Open:** No fix was tried, for lack of time. The leader could propose `ExtendDeadline` when it applies a revert late.
