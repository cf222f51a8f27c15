# PD4: an emptied member follows drained voters into the cluster from before a restore

- **Found by:** A model, as tester. It is a regression of the fix of YE1, which undoes that of SE1 after a change of the voters.
- **Promise:** An accepted submission is merged. docs/backup.md: a member rejoins the old cluster only when most other voters of the
  restored cluster have returned to it.
- **Symptom:** n2 moves its old disk aside after a restore. n3 and n4 later replace n0 and n1. While n3 and n4 are paused, n0 and n1 start
  with their old disks, and n2 without a ledger. n2 joins the old cluster, which accepts a submission from a site that has not seen the
  restore. At commit 47c48929 the old nodes wait for n2. It also happens after `remove-node`, until n2 has `removed-nodes.txt`.
- **Cause:** `detect_undone_restore` in crates/server/src/fencing.rs polls the voters of the notice. Nothing updates that list.
- **Script:** tests/known_bugs/operations/emptied_member_follows_drained_voters.py.
- **Fix:** That detection was undone, which reopens YE1.
