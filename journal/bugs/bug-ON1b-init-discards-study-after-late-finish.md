# ON1b: `cluster init` discards a study after an action on an earlier study's disks (open)

- **Found by** a model, as tester of the fix of OH2. It is a regression of the fix of OE2.
- **Symptom.** The directory lacks the last round of study 1, and study 2 begins with `cluster init`. The operator later runs
  `study finish` on the kept disks of study 1. After a further `cluster init`, sites list their merged submissions of study 2 as refused.
- **Cause.** The history cannot distinguish that unrecorded round from one that the returned disks have published.
- **Still open.** The fix of [ON1](bug-ON1-init-discards-study-after-unrecorded-round.md) does not cover it, because the action is new. A fix
  needs each version's publication time in the history. Never continuing the earlier study would fail case OH2b, whose trigger takes fewer steps.
- **Test.** Case ON1b.
