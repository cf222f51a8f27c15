# XA11: Old versions are released for a submission that is already acknowledged

**Found by.** A model, as tester.

**Promise.** OPS-12, CORE-17, runbook MoefedDiskLow: the leader frees as much as the refused work needs, and versions only after a shortage
of 3 s.

**Symptom.** A begin gets 507, the leader releases one round's chunks, and the submission is acknowledged. Three seconds later, with no site
waiting, versions 2 and 4 are released too. It also shows with `moefed site submit`, and showed twice in 12 timed rounds without a fault.

**Cause.** `find_shortage` in `crates/server/src/controller/disk_space.rs` counts a refused begin for 5 s, and takes the site as admitted
only while `has_pending_submission`. After the commit, a retry that was refused just after the release counts as a new submission of the
same size. `DiskAdmission` in `crates/server/src/disk_admission.rs` never clears `last_refusal`, and does not record its submission. By
reading, `write_failed_at` outlasts a successful retry in the same way.

**Script.** `tests/known_bugs/nodes/acknowledged_refusal_releases_history.py`.
