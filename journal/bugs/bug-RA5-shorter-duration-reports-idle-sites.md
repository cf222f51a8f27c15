# RA5: shorter duration reports idle sites

**Found by.** A model, as tester.

**Symptom.** The operator sets a `round_duration` of under half the open round's. The status then names every site that is still training in that round
as having "contributed nothing for 2 rounds", although it contributed to the previous one.

**Broken promise.** OPS-20: the duration applies from the next round. OPS-30: the status names sites that sync without contributing.

**Cause, by reading.** `RecentSyncs::find_idle_sites` in crates/server/src/idle_sites.rs takes its timeout from the setting, not from the open round.

**Test.** tests/known_bugs/nodes/shorter_duration_reports_idle_sites.py.

**Fix.** The timeout follows from `Ledger::get_max_period`, the longer of the open round's period and the setting. The eviction of idle
uploads and the report of a refusal for space had the same mistake.

**Regression test.** `shorter_duration_for_the_next_round_makes_no_sync_overdue` in crates/server/tests/simulated/idle_sites.rs.
