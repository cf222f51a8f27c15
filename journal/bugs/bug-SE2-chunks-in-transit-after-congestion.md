# SE2: a punctual site is deferred after a congestion of a node's link (open)

- **Found by** a model, with the simulation's `--punctuality` mode: seed 9101366 at 07557a6, 1 of 2,000.
- **Symptom.** The leader's link was limited for 2 s. The close waited 3.8 s, and three punctual sites committed up to 0.8 s after it.
- **Cause.** A simulated link keeps the departure times of its queued messages when its limit ends, while later messages pass at once.
  Chunks arrived for 6 s more, and for the last 2 s before the close the nodes had no evidence of any delay. The close therefore
  took the sites for silent ones, which must not delay it (P9).
- **Still open.** A real queue drains when the limit ends, but TCP's retransmission backoff could have the same effect. That was not
  tested on real processes. Only the site knows of such a delay, and no site may extend a healthy cluster's round. A longer wait after
  every counted delay would narrow the window, and was not attempted. The simulated link is unchanged.
- **Test.** `close_waits_for_chunks_that_are_still_in_transit_after_a_congestion` in crates/server/tests/simulated/close_delay.rs is
  expected to fail. It limits the links of all three nodes.
