# L6b: numpy mixup passes floors (open)

**Found by.** A model, as tester.

**Symptom.** L6b: an expert that one patient trained is published, because NumPy mixes its rows into other patients' rows.

**Cause, by reading.** `examination.py` checks the row order only of tokens in which autograd finds no input. Moved rows that are added to
ordered ones are credited to the ordered rows' patients. The delta has cosine 0.998 with the patient's features.

**Fix.** There was no time to try one.

**Test.** Case L6b of tests/known_bugs, expected to fail.
