# RC7: a status by root copied no actions

- **Found by:** A model, as tester.
- **Symptom:** Root ran `moefed status` in a user's directory, and a restore then reinstated a site that another directory had revoked
  before.
- **Cause:** Only the owner updated the history, because it could not read the files of root.
- **Fix:** Root updates it too, and gives the history's files and the rewritten `node.toml` to the owner of their directory.
- **Test:** `root_copies_actions_into_files_that_the_directorys_owner_can_read` (end to end), and case RC7.
- **Remainder:** The other files that root writes there are OE1.
