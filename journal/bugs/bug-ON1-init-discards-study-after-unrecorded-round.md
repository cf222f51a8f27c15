# ON1: `cluster init` discards a study after a round that another directory closed

- **Found by** a model, as tester of the fix of OH2. It is a regression of the fix of OE2.
- **Symptom.** Another operator's directory closes the last round of study 1, and study 2 begins with `cluster init`. The kept disks of
  study 1 are later only read. After a further `cluster init`, sites list their merged submissions of study 2 as refused.
- **Cause.** `has_continued_after` in crates/client/src/admin/history.rs took the epoch in which an action was copied for that of its execution.
- **Fix.** The action's time must also follow the later study's start. A node's clock that is behind makes the later study continue.
- **Test.** Case ON1. [ON1b](bug-ON1b-init-discards-study-after-late-finish.md) remains.
