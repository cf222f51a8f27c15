# TA6: The largest base version stops nodes built with overflow checks

**Found by.** A model, as tester.

**Promise.** API-10, CORE-20: a site exhausts only its own share, and an unpublished base is refused as `unknown_base`.

**Symptom.** A site sends a begin with `base_version` 2^64 - 1 to each node. All three exit with a panic near the next deadline. With 2^64 -
2, none does. The release profile has no overflow checks, and was not run.

**Cause.** `UploadReport::is_undecided` in `crates/server/src/load/uploads.rs` calls `Version::get_next` on the unchecked base while a
heartbeat's report is built.

**Script.** `tests/known_bugs/nodes/maximum_base_version_crashes_node.py`.
