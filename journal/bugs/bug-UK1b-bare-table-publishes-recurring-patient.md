# UK1b: `codes @ table` publishes the row of one patient who is in every step

**Found by.** A model, while fixing UK1.

**Symptom.** As in UK1, for the bare matrices of UB7b, if every row has a gradient in every step.

**Earlier.** The records of these rows are unknown, as in UB7b. Withholding every such matrix would discard each dense layer that is
written as `features @ matrix`.

**Fix.** That of UB7b. UK1c remains.

**Test.** `test_feature_of_one_patient_in_every_step_is_rare`.
