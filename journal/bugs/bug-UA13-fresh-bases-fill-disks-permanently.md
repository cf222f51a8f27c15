# UA13: A high max_staleness lets unpinned versions fill the disks permanently

**Found by.** A model, as tester.

**Promise.** CORE-17, and docs/runbooks.md: old versions that are not pinned are released.

**Symptom.** With `max_staleness` 6 and room for five versions, every begin of round 5 gets 507, and nothing is released. No version is
pinned, and no submission is pending. The status and the runbook advise unpinning or a lower `retained_rounds`, and neither names
`max_staleness`. With the default, rounds continue.

**Cause.** `iterate_optional_versions` in `crates/ledger/src/retention.rs` offers only versions below `get_min_fresh_base`, although
`is_base_stale` handles a released base. By reading, the reverted best versions and those of earlier searches are also never released, and
the status does not list them as pinned.

**Fix.** At feature level 4, `ReleaseFreshBase` releases the oldest version within `max_staleness` that nothing requires, but never one of
the last two. The leader proposes it only after a shortage of 10 s that no other release, eviction or close ends, and never for the
replacement of a node. The retention of best versions is unchanged.

**Test.** `tests/known_bugs/nodes/fresh_bases_fill_disks_permanently.py`.

**Cost.** A site that still trains on a released base is refused as `stale_base`.
