# UL1: a restore omits rotations, additions and settings that were attempted during the outage

- **Found by:** A model, while fixing UC6.
- **Symptom:** `account rotate-token` times out for lack of a quorum. The restore does not name it, and the old token stays valid. `account
  add` and `settings set` are not named either.
- **Cause:** These commands read the accounts or the settings before they build their action.
- **Fix:** They record a placeholder before that request. That of a rotation has the hash of a discarded token, so the restore invalidates
  the old token and asks for another rotation.
- **Test:** Case UL1.
- **Cost and limits:** Each such command leaves one more empty entry in the history. A pin, unpin or revert of `latest` or `best` has no
  action to record until the cluster has resolved that name.
