# OP3, OP3b: with manual routing, the step after a long trial has no records (open)

- **Found by** a model, as tester of the fix of OM1. It is a regression of the fix of OB9.
- **Symptom.** Three trial steps are undone, and one accumulated step of 1,024 patients follows. The round is withheld with "0 of 64
  records". So is first-order MAML with three inner steps of 128 patients (OP3b).
- **Cause.** By reading, that of OM4: a pass collects no records while its meter's sets are full.
- **Still open.** No time remained to test a fix. OB9's fix stays, because that bug published the training of 4 patients.
- **Tests.** Cases OP3 and OP3b.
