# N1: old nodes serve after a restore

- **Found by:** A model, by reading the journal; a model as tester reproduced it.
- **Symptom:** See V1.
- **Cause:** Fencing is pushed by the restored cluster.
- **Fix:** That of V1.
- **Test:** Those of V1.
- **Cost and limits:** One case has no fix: an old majority that the restored cluster has never reached, and a site with its old kit that
  has not seen the restore. No message about the restore has reached either, so they cannot tell this from a restart.

That case is open as N1b: `tests/known_bugs/recovery/unreached_old_nodes_acknowledge_old_kit.py`.
