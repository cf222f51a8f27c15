# ZC3: drain deletes temporarily absent segments (open)

**Found by.** A model, as tester.

**Symptom.** ZC3: a drain while segment files are temporarily absent loses a pinned version (CORE-12, OPS-12).

**Cause, by reading.** crates/store/src/segment.rs:74 and writer.rs:309 count NotFound as a permanent loss, on purpose. The probe before a
revert does not need that.

**Fix.** There was no time to try one.

**Test.** Case ZC3 of tests/known_bugs, expected to fail.
