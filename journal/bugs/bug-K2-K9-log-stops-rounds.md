# K2, K9: a failing or blocked log stopped the rounds

- **Found by** a model, as tester of the core.
- **Symptom.** After a write to the leader's standard error failed (K2) or blocked (K9), no round closed, and the status had no
  problem.
- **Cause.** Tasks wrote the log themselves. tracing-subscriber reports a failed write with `eprintln!`, which panicked, also in
  `abort_process` before its exit.
- **Fix.** A node's log goes through a bounded queue to a thread of its own, and no command panics on a failed log write. An exit waits
  at most a second for the queue.
- **Test.** `nodes_publish_rounds_and_exit_although_their_log_fails_or_blocks` in crates/cli/tests/end_to_end/faults.rs.
- **Cost.** Lines are dropped while the queue is full, and SIGKILL loses those that are queued.
