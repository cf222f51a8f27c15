# N7: two of three full-size peak runs did not publish

- **Found by** a model, in the review of documented limits.
- **Symptom.** `node_peak` with four nodes and 400 sites reached its limit of 170 s. See [one-pass-ingest.md](../one-pass-ingest.md).
- **Cause.** The benchmark punched holes in its segments, so repair could not fetch missed copies.
- **Fix.** See [record-lengths.md](../record-lengths.md#n7).
- **Test.** None. Only the full size has shown it, which is too large for the test suite.
