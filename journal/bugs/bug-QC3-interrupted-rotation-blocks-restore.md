# QC3: a restore timed out after an interrupted rotation of the caller's token

- **Found by:** A model, as tester.
- **Symptom:** After a rotation of `operator` without a response, neither `rotate-token` nor `backup restore` worked on empty nodes.
- **Cause:** The empty nodes accepted only the pending token, which the restore never tried.
- **Fix:** `backup restore`, `cluster init` and `study start` complete the rotation if a node accepts the pending token.
- **Test:** `restore_and_init_complete_an_interrupted_rotation_of_the_callers_token` (end to end), and case QC3.
- **Cost and limits:** Status requests while a rotation is pending.
