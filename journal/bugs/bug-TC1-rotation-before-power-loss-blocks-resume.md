# TC1: a rotation just before a power loss blocks `cluster resume`

- **Found by:** A model, as tester.
- **Promise:** CORE-16, OPS-30: with one voter missing, `cluster resume` resumes the ledger, and the status needs no quorum.
- **Symptom:** All nodes stop within 500 ms of a confirmed `account rotate-token operator`, and one voter does not return. `cluster resume`
  and `status` exit with 4 for ever. The rotation has overwritten the old token. An operator who was added in that time is refused too.
- **Cause:** crates/consensus/src/storage/log_store.rs writes the commit index only with the next frame or after `IDLE_FLUSH_INTERVAL`, so
  the restarted voters have not applied the rotation. crates/server/src/api/authentication.rs then needs a quorum to identify the token.
- **Script:** tests/known_bugs/operations/rotation_before_power_loss_blocks_resume.py.
- **Fix:** After an action that makes an operator's token valid, the node proposes it again before it answers. That retry has no effect,
  and a majority stores the commit index with its entry.
- **Cost and limits:** Those actions take a second log entry. If the quorum is lost between the two, the node still confirms the action.
- **Test:** Case TC1.
