# QC2b: a rotation loses an edit of a deleted kit that no command has read

- **Found by:** A model, as the remainder of QC2.
- **Symptom:** A `public` kit is edited to `differential` and deleted, and its site has not submitted. `account rotate-token` issues a
  `public` kit, and prints that mode.
- **Cause:** Neither the directory nor the cluster has a record of the edit.
- **Why it is open:** The state equals that after the deletion of an unedited kit, whose rotation must keep its mode. Check the printed
  mode, or run `cluster provision` between the edit and the deletion.
- **Test:** Case QC2b, which is expected to fail.
- **Alternative considered:** Issuing the strictest mode after every deletion would stop a `public` site whose kit was handed out and
  deleted, as documented.
