# OK2b: moves from nearly full nodes do not last, and submissions stay refused

Fixed in release 0.4.0: see [storage-account.md](../storage-account.md). The rest describes release 0.3.1.

- **Found by:** A model, as developer, in the simulated test of OK2. It has not been shown on real processes or tried on a release.
- **Promise:** CORE-13, and docs/runbooks.md: full replicas that refuse submissions give their stripes away.
- **Symptom:** After the latest round is released, two of six nodes have 2.8 MiB each for a submission that needs 3 MiB. The others have
  about 8 MiB. Every 11 to 15 s two stripes move, and 0.8 s later a second plan restores the stripe counts. The site gets `disk_full`
  for 120 s. With 0.5 MiB more of other files on the two nodes, nothing is released in 120 s.
- **Cause:** Not confirmed. Probably the full nodes have no unmet demand after the move, so balancing returns stripes to them.
- **Fix:** None was tried.
- **Test:** `moves_from_a_full_majority_end_the_refusals` in crates/server/tests/simulated/disk_placement.rs, expected to fail.
