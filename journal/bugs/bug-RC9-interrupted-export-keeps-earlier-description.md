# RC9: an interrupted `audit --export` keeps the earlier round.json

- **Found by:** A model, as tester; reproduced by another model.
- **Symptom:** In a used directory, the earlier round's `round.json` remains beside stripe files of the new round, and the export looks
  complete.
- **Cause:** `export_round` replaced `round.json` only at its end.
- **Fix:** It durably removes that file before it writes a stripe.
- **Test:** `interrupted_export_into_a_used_directory_leaves_no_description_of_the_earlier_round`.
