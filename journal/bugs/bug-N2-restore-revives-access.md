# N2: a restore revives access that was revoked elsewhere

- **Found by:** A model, by reading the journal; a model as tester reproduced it.
- **Symptom:** A revocation from a copy of the directory was undone. Actions from before the backup could be repeated.
- **Cause:** A directory recorded only its own actions, without their positions.
- **Fix:** Every command that reaches the cluster copies its new actions with their indexes. A restore states until when it knows them.
- **Test:** `operator_history::read_only_command_copies_the_actions_of_another_directory` (end to end).
- **Cost and limits:** An action from elsewhere after the directory's last command stays unknown, as in the original script. It is then only
  on the lost disks and in the other directory, and the restore reads neither.
- **Why that case has no fix:** The backup, the directory and the empty nodes are the same, byte for byte, as if the action had never been
  sent, and then the site must keep its token. Only a restore that invalidates every token would be safe in both cases, and it would stop all
  sites until each has a new kit. Case N2 is expected to fail.
