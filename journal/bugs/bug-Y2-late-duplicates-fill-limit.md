# Y2: duplicates of archived bases displaced a current refusal

**Found by.** tests/promises, in 1 of 14 histories: `check_permanent_records`.

**Symptom.** `moefed receipts` omitted a base's only `duplicate`. The partial fix of V18 introduced it.

**Cause.** Duplicates of archived bases are listed under the latest version, and used up its limit of 16.

**Fix.** They have a separate limit. Only feature level 4 records them, so earlier levels compute what they did.

**Test.** crates/server/tests/simulated/receipts.rs: `duplicates_of_archived_bases_leave_room_for_the_latest_versions_refusals`.
