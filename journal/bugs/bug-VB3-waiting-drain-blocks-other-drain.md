# VB3: A drain that waits for disk space blocks a drain in another zone

**Found by.** A model, as tester.

**Promise.** OPS-17.

**Symptom.** The drain of n0 waits for disk space in zone a. Then n2 of zone b is drained. It keeps 10 to 14 stripes although the other node
of its zone has 70 MiB free, and the status advises adding a node.

**Cause.** `choose_move` in `crates/ledger/src/planner.rs` tries only the first ineligible replica of a stripe, and returns `None` if that
one has to wait. By reading, such a stripe also skips the unloading of a full replica and the replacement after 30 s without a majority.

**Fix.** `choose_move` tries every ineligible replica, failed ones first. A stripe whose drains wait still replaces a replica that it needs
for a majority, and unloads a full one. It is not balanced.

**Test.** `tests/known_bugs/nodes/waiting_drain_blocks_other_drain.py`, and
`waiting_drain_keeps_its_zone_during_restarts_and_blocks_no_other_drain` in the ledger's tests.

**Cost.** None.
