# VC1: a common laboratory panel withholds its encoder

**Found by.** A model, as tester.

**Broken promise.** CORE-08, and docs/floors.md: shared tensors are sent once 64 records have trained them.

**Symptom.** An encoder receives `(codes, values)` of one shape. All 1,024 patients have distinct values, and all but 32 have
the standard codes. The encoder's own parameter is withheld with 32 of 64 records, and further rounds have the same 32. It was
sent before the fix of UB2.

**Cause.** `InputReader.convert_words` in python/moefed/torch/observe/branch_inputs.py takes any other input of the codes' shape
for their mask, also floating-point data, so the codes alone decide which rows are placeholders.

**Script.** tests/known_bugs/training/common_lab_panel_withholds_encoder.py; `--control` omits the trigger.

**Fix.** A row of codes is a placeholder only if it is one in each other input of the call too.

**Test.** The script, and `test_common_codes_are_placeholders_only_with_common_values` in python/tests/test_branch_inputs.py.

**Cost.** Empty notes count as records again if another input differs in their rows.
