# ON2: a next study refuses a round after the old disks were read

- **Found by** a model, as tester of the fix of OH5, which caused it.
- **Symptom.** As in [ON1](bug-ON1-init-discards-study-after-unrecorded-round.md), but study 3 begins with `study start` while a site is
  offline. The site lists its merged submission of study 1 as refused.
- **Cause and fix.** Those of ON1: the start of study 2 was dropped from `earlier_first_versions`.
- **Test.** Case ON2.
