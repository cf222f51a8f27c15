# X3: a restore that undid a revert kept the worse best version

- **Found by** a model, as tester of the latest fixes.
- **Symptom:** the restore published the better version's weights, but the revert's target remained the best.
- **Cause:** a search selected again only if its earlier result was reverted.
- **Fix:** every search selects again when a restore applies a revert.
- **Test:** `restore_that_undoes_a_revert_selects_the_best_version_again`.
- **Cost:** none.
