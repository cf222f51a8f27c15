# H1: one site delayed every close, and got the others' uploads cut (H1b, A2)

- **Found by** two models, as testers of client histories and of the HTTP API.
- **Symptom.** A site that superseded a submission while it committed it delayed each close by all of `max_close_delay`. With a
  trickle of chunks, every site also got a byte limit.
- **Cause.** A replica that had applied the supersession took the missing submission for its own lag, and waited 2 s. That wait
  counted as the cluster's delay.
- **Fix.** The node that serves a commit or a chunk stops waiting for the replicas once the submission leaves its own ledger.
- **Test.** `requests_of_a_superseded_submission_do_not_wait_for_the_replicas` in crates/server/tests/simulated/close_delay.rs.
