# RA7: transfer misses replacement nodes

**Found by.** A model, as tester.

**Symptom.** A cluster without a `public_address` moves to new nodes while a site downloads or uploads. The site is connected throughout, but learns none of
them. Once the last old node stops, `site sync` or `site submit` retries the old addresses until its timeout, and exits with 4. A first download of the
full model takes over an hour at 20 Mbit/s.

**Broken promise.** OPS-17 and SITE-07. docs/operator-guide.md requires a new kit only of a site that "has not connected" during the replacement.

**Cause, by reading.** Only `RoundWatcher::observe_round` in crates/client/src/site/round_watcher.rs refreshes the nodes, and a transfer does not read the
round. Neither a failed connection nor the renewal of a hold causes a refresh. An export fetches the nodes only at its start too.

**Test.** tests/known_bugs/nodes/transfer_misses_replacement_nodes.py, also with `--submit`.

**Fix.** Every 5 s of a transfer, a client that connects to the nodes directly reads the round, and the nodes if the placement epoch has
changed. A site stores them. This covers uploads, downloads, exports and backups, and costs one small request in that interval.

**Regression test.** `upload_learns_and_stores_the_nodes_that_replace_all_known_ones` in crates/client/tests/simulated/failover.rs.
