# B8: a failed start never exited while standard error was stalled

- **Found by** a model, as tester of the fixes.
- **Symptom.** A node whose port was in use and whose log was a full pipe kept running, so no supervisor restarted it.
- **Cause.** The final error bypassed the [queue of the log](bug-K2-K9-log-stops-rounds.md).
- **Fix.** A node writes it through that queue.
- **Test.** `nodes_publish_rounds_and_exit_although_their_log_fails_or_blocks` in crates/cli/tests/end_to_end/faults.rs.
