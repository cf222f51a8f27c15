# C20: the LoRA example counted lines as patients

- **Found by** a model, as tester of clinics.
- **Symptom.** 512 copies of one note passed the floors.
- **Cause.** Line numbers were the identifiers.
- **Fix.** A line has a patient's identifier and a tab. One without them is its own identifier, with a warning.
- **Test.** `test_notes_of_one_patient_and_copies_of_one_line_have_one_identifier`.
- **Limits.** Without identifiers, different notes of one patient still count separately.
