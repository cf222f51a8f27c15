# TD2: a restore suspends a readmitted site

- **Found by:** A model, as tester.
- **Promise:** OPS-07: a restore repeats the recorded account changes.
- **Symptom:** A site is suspended and revoked. A rollback of the disks removes the revocation. The operator rotates the site's token and
  restores an earlier backup. The site is suspended, whereas without the rollback it is active.
- **Cause:** The rotation superseded the rolled-back revocation, and a rotation alone keeps a suspension.
- **Fix:** That of YE4: the restore repeats all three actions in their order.
- **Test:** Case TD2.
- **Limit:** A backup from after that rotation has the site as suspended, as the cluster listed it then, and its restore keeps that state.
