# SD1: a renewal by root blocked the owner's rotations and restores

- **Found by:** A model, as tester.
- **Symptom:** After root had run `cluster renew-certificates` in a user's directory of release 0.3.0, the owner's rotations, provisioning
  and restores failed with `Permission denied`. A regression of the fix of QC2.
- **Cause:** `Deployment::lock` created `authority/privacy` with root as its owner, and failed if it could not update a copy there.
- **Fix:** Root gives the copies to the owner of `authority`. `lock` logs a warning for a copy that it cannot update. A site's rotation
  needs the copy, so it fails before it is sent, and names the path.
- **Test:** `root_writes_privacy_copies_that_the_directorys_owner_can_read` and
  `unwritable_privacy_copy_blocks_only_the_changes_that_need_it` (crates/provision), and case SD1.
- **Remainder:** The certificates and kits that root writes are OE1.
