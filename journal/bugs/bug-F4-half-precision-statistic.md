# F4: a bf16 checkpoint published a statistic that no site measured

**Found by.** A model, as tester of the site client.

**Symptom.** Two sites measured a variance of 0.25, and the version had 2.25.

**Cause.** `site sync` rounded statistics to the checkpoint's dtype, and the merge added the delta to the exact value.

**Fix.** `site sync` writes statistics as f32, which changes their dtype in its output.

**Test.** `test_sync_writes_statistics_without_rounding` in python/tests/test_repeated_submissions.py.
