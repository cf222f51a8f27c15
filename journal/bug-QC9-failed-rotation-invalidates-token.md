# QC9: failed rotation invalidates token (open)

**Found by.** A model, as tester.

**Symptom.** In a moved directory, `rotate-token` invalidates a site's token, then fails with bad input and writes no kit.

**Cause, by reading.** `complete_rotation` (crates/provision/src/credentials.rs:185) reads the inventory's absolute path only after the
action.

**Fix.** There was no time to try one.

**Test.** Case QC9 of tests/known_bugs, expected to fail.
