# UA10: The close ignores a node with a one-way partition

**Found by.** A model, as tester.

**Promise.** CORE-09, with CORE-10: a node is cut off, one-way too.

**Symptom.** A follower cannot connect to its peers, but answers heartbeats. A site that tries it first runs `site submit` 0.9 s before the
deadline, and is deferred; the close waits 5 ms. With a two-way partition the close waits, and the site is accepted. One node's unreachable
API port has the same effect.

**Cause.** The site's first read waits at that node for a read barrier. `crates/server/src/load/queue.rs` measures only begins, chunks and
commits, and `sample_load` in `crates/server/src/controller/load.rs` sets `has_down_node` only for silent nodes, not for
`is_forwarding_stalled` or `is_catching_up`.

**Still open.** No change was tried, for lack of time. `is_forwarding_stalled` cannot count as a down node as it is: a slow or cancelled
request also sets it, until the next success, so a healthy close could wait 6 s.

**Script.** `tests/known_bugs/recovery/one_way_partition_defers_punctual_sites.py`.
