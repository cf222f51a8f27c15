# M2b: repeated requests kept very slow links full

- **Found by** a model, as developer of the fix of [M2](bug-M2-slow-cluster-moves-leader.md), and only in the simulation.
- **Symptom.** 40 sites submit at once to seven nodes with links of 300 kB/s. In 8 of 12 seeds, a site made no progress for 600 s.
  The test also shows the bug without the fix of M2; the two rates were not compared.
- **Cause.** In seven, copies of chunks timed out after 10 s, and in one the ledger stalled. By reading, each repetition joins the same
  queue. A simulated link still carries a request that its sender has cancelled, so real connections may not show this.
- **Fix.** The send window of 12 MiB was 40 s of queue. It now holds at most 2 s at the measured rate (`blobs/src/send_window.rs`), and 30 of
  30 seeds complete. There was no run with real processes.
- **Test.** `submissions_complete_in_a_severe_congestion_of_all_links` in crates/server/tests/simulated/links.rs.
