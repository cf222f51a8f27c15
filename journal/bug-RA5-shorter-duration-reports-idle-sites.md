# RA5: shorter duration reports idle sites (open)

**Found by.** A model, as tester.

**Symptom.** The operator sets a `round_duration` of under half the open round's. The status then names every site that is still training in that round
as having "contributed nothing for 2 rounds", although it contributed to the previous one.

**Broken promise.** OPS-20: the duration applies from the next round. OPS-30: the status names sites that sync without contributing.

**Cause, by reading.** `RecentSyncs::find_idle_sites` in crates/server/src/idle_sites.rs takes its timeout from the setting, not from the open round.

**Test.** tests/known_bugs/nodes/shorter_duration_reports_idle_sites.py.

Open: not yet attempted.
