# SD2: a second `cluster init` undid a rotation by release 0.1.0

- **Found by:** A model, as tester.
- **Symptom:** After a restore, release 0.1.0 rotated a token. After a second `cluster init`, the old token worked and the directory's kit
  did not. A regression of the fix of QC8.
- **Cause:** The accounts that a log copy had stored overrode the inventory, which is the only file in which 0.1.0 records a rotation.
- **Fix:** The log copy also stores the inventory's accounts. A token that has changed in the inventory since then replaces the stored one.
- **Test:** `init_after_a_restore_keeps_a_rotation_that_only_the_inventory_records` (end to end), and case SD2.
- **Cost and limits:** Log copies add `provisioned_accounts`. By reading, the history still prevails over such a rotation if the inventory
  lacked the account, or if the history has an earlier rotation of it in the same incarnation.
