# QC1: a rotation issued the token that was already in use

- **Found by:** A model, as tester.
- **Symptom:** `account rotate-token` reported that the old token no longer works, but issued that same token again.
- **Cause:** It reused an interrupted rotation's pending token.
- **Fix:** After completing an interrupted rotation, the command rotates again to a new token.
- **Test:** `rotation_invalidates_a_pending_token_that_is_in_use` (end to end), and case QC1.
- **Cost and limits:** A resumed rotation sends a second action.
