# UA10b: the close ignores an API address that has long been unreachable (open)

- **Found by** a model, as developer of the fix of [UA10](bug-UA10-one-way-partition-defers-punctual-sites.md).
- **Symptom.** One node's API port has dropped all packets for more than a period and `max_close_delay`. A site that tries it first in the
  last 1.5 s is deferred.
- **Cause.** The leader counts only an address that has recently stopped answering.
- **Still open.** Its probes have the same result if only the nodes have lost their route, and P9 forbids a lasting wait in that healthy
  cluster. As for L5b, a fix needs a probe from the sites' network. None was tried.
- **Test.** `close_waits_for_the_failover_from_an_api_address_that_has_long_been_unreachable` in
  crates/server/tests/simulated/close_delay.rs is expected to fail.
