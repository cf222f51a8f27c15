# G19: a quantized snapshot returned other weights

**Found by.** A model, as tester of the clients.

**Symptom.** Two reads differed after an f32 sync and another quantized one.

**Cause.** The snapshot compared only the current format with its own.

**Fix.** A sync in another format makes the snapshot unreadable for good.

**Test.** `test_snapshot_stays_unreadable_after_a_sync_in_another_format` in python/tests/test_repeated_submissions.py.
