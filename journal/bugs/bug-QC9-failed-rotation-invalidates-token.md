# QC9: a failed rotation invalidated the token

- **Found by:** A model, as tester.
- **Symptom:** In a moved directory, `rotate-token` invalidated a site's token, then failed and wrote no kit.
- **Cause:** The kit's inputs were read after the action.
- **Fix:** They are also read before it.
- **Test:** `rotation_is_not_sent_if_an_input_of_the_kit_is_unreadable` (end to end), and case QC9.
