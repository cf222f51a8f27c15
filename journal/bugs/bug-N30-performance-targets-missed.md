# N30: performance targets are missed

- **Found by** a model, in the review of documented limits.
- **Symptom.** Five of the 14 [targets](../../docs/performance.md) were missed at 0.3.0. Failover took up to 2.29 s, against 1.5 s.
- **Cause.** For failover, the durations of failure detection and of the election are suspected.
- **Still open.** No fix was attempted, and nothing was measured again.
- **Test.** None. The durations need idle machines, which the test suite does not have.
