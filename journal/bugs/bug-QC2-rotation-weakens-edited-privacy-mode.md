# QC2: a rotation weakened the privacy mode of an edited and deleted kit

- **Found by:** A model, as tester.
- **Symptom:** A site whose kit was edited to `differential`, then deleted, got a `public` kit, and the JSON output did not say so.
- **Cause:** The copy in `authority/privacy/` was never refreshed from the kit.
- **Fix:** Every command that locks the directory refreshes the copies. If the kit is deleted and the site last declared a stricter mode to
  the cluster, the new kit has that mode. Both forms of the output name the mode.
- **Test:** `rotation_keeps_the_edited_privacy_mode_of_a_deleted_kit` and
  `rotation_of_a_deleted_kit_is_no_weaker_than_the_mode_that_the_site_declared` (end to end), and case QC2.
- **Cost and limits:** Those commands read every kit. An edit that no command has read, at a site that has never submitted, leaves no trace:
  the earlier mode is issued and printed. A site declares neither its epsilon nor its floors, so those come from the copy.
