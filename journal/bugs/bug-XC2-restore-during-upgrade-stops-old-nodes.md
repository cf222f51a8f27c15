# XC2: a restore onto partly upgraded nodes stops the old ones

- **Found by:** A model, as tester.
- **Promise:** OPS-10, OPS-05: while any node is old, the cluster keeps the old level's formats.
- **Symptom:** The cluster is lost during a rolling upgrade, and is restored onto the same machines. If an upgraded node receives the
  request, every old node exits with "Raft has stopped ... feature level 4". With an old majority the restore times out; with an old
  minority it reports success. `study start` and `cluster init` use the same code.
- **Cause:** `propose_first` in crates/server/src/replicated_ledger.rs creates the ledger at `FeatureLevel::LATEST`, and checks no other
  node's level, although every seed is asked whether it has a cluster.
- **Script:** tests/known_bugs/operations/restore_during_upgrade_stops_old_nodes.py.
- **Fix:** Each seed's report carries its format version, and the node refuses the creation before it writes anything if one is older.
- **Limits:** A node of an earlier release that receives the request creates the ledger at its own level, as before.
- **Test:** Case XC2.
