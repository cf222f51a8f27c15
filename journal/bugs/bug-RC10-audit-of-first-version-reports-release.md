# RC10: `audit` of a next study's first version reports a released version

- **Found by:** A model, as tester; reproduced by another model.
- **Symptom:** The error says that the preceding version number, which never existed, has been released.
- **Cause:** `open_round_reader` recognized only version 0 as an imported model.
- **Fix:** It gives the same error for the study's `first_version`.
- **Test:** `audit_of_the_first_version_of_a_next_study_names_the_imported_model`.
