# N7: two of three full-size peak runs did not publish

- **Found by** a model, in the review of documented limits.
- **Symptom.** `node_peak` with four nodes and 400 sites reached its limit of 170 s. See [one-pass-ingest.md](../one-pass-ingest.md).
- **Cause.** Unknown. The benchmark punches holes in its segments, so repair may be unable to fetch missed copies.
- **Still open.** The runs were not repeated, for lack of time.
- **Test.** None. Only the full size has shown it, which is too large for the test suite.
