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

**Fix.** A node keeps each site's latest refusal with its submission id, and drops it once the ledger knows that submission. A failed write
counts only while a submission is pending, a round is closing, or a lost chunk awaits its upload.

**Test.** Case XA11, and `full_disks::failed_write_releases_no_history_after_its_submission_is_acknowledged`.
`upload_whose_first_chunk_is_slow_is_not_evicted_and_history_yields_instead` depended on the bug: its upload had space only because of the
other site's obsolete refusal. It now repeats chunks that get 507, and also checks that history is released only then.

**Cost.** A slow upload whose reserved space went to another site gets 507 until the release, about 1 s later.
