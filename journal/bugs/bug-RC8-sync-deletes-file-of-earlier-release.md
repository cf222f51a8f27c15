# RC8: a sync deletes the temporary file of an earlier release's running sync

- **Found by:** A model, as tester; reproduced by another model.
- **Symptom:** A sync or an export of 0.3.0 or earlier fails with ENOENT if this release writes a checkpoint in the same directory
  meanwhile.
- **Cause:** `remove_abandoned_files` took every unlocked temporary file as abandoned, but earlier releases lock none.
- **Fix:** Locked files end in `.locked`. Any other is removed only a day after its last write.
- **Test:** `export_removes_the_temporary_file_of_a_killed_process_but_not_of_a_running_one`.
