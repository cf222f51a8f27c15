# UA10: The close ignores a node with a one-way partition

**Found by.** A model, as tester.

**Promise.** CORE-09, with CORE-10: a node is cut off, one-way too.

**Symptom.** A follower cannot connect to its peers, but answers heartbeats. A site that tries it first runs `site submit` 0.9 s before the
deadline, and is deferred; the close waits 5 ms. With a two-way partition the close waits, and the site is accepted. One node's unreachable
API port has the same effect.

**Cause.** The site's first read waits at that node for a read barrier. `crates/server/src/load/queue.rs` measures only begins, chunks and
commits, and `sample_load` in `crates/server/src/controller/load.rs` sets `has_down_node` only for silent nodes, not for
`is_forwarding_stalled` or `is_catching_up`.

**Fix.** For the close, a node also counts as down if two consecutive reports show a failed or overdue read barrier, or if its API address
has stopped answering the leader. `is_forwarding_stalled` is not used, because a request that a site cancels also sets it.
[UA10b](bug-UA10b-lasting-api-outage-of-one-node.md) remains.

**Tests.** `tests/known_bugs/recovery/one_way_partition_defers_punctual_sites.py`, and the tests `close_waits_for_the_failover_*` in
`crates/server/tests/simulated/close_delay.rs`, which failed without the fix.

**Cost.** The leader probes each API address twice a second, up to 20 probes a second in total. A read barrier of over 0.6 s lets
the uploads in progress delay that round's close by 6 s, as a silence of that length already did.
