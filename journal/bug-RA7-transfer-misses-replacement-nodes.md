# RA7: transfer misses replacement nodes (open)

**Found by.** A model, as tester.

**Symptom.** A cluster without a `public_address` moves to new nodes while a site downloads or uploads. The site is connected throughout, but learns none of
them. Once the last old node stops, `site sync` or `site submit` retries the old addresses until its timeout, and exits with 4. A first download of the
full model takes over an hour at 20 Mbit/s.

**Broken promise.** OPS-17 and SITE-07. docs/operator-guide.md requires a new kit only of a site that "has not connected" during the replacement.

**Cause, by reading.** Only `RoundWatcher::observe_round` in crates/client/src/site/round_watcher.rs refreshes the nodes, and a transfer does not read the
round. Neither a failed connection nor the renewal of a hold causes a refresh. An export fetches the nodes only at its start too.

**Test.** tests/known_bugs/nodes/transfer_misses_replacement_nodes.py, also with `--submit`.

Open: not yet attempted.
