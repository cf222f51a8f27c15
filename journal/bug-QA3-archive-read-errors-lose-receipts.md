# QA3: archive read errors lose receipts (open)

**Found by.** A model, as tester.

**Symptom.** QA3: archive packs that cannot be read at the start are never read again, and count as lost (CORE-12, CORE-02).

**Cause, by reading.** crates/consensus/src/storage/archive.rs:59-64 skips a pack after `Io` as after `Corrupt`, with no retry.

**Fix.** There was no time to try one.

**Test.** Case QA3 of tests/known_bugs, expected to fail.
