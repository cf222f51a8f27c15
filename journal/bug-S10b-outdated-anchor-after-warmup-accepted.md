# S10b: outdated anchor after warmup accepted (open)

**Found by.** A model, as tester.

**Symptom.** S10b: an outdated FedProx anchor whose penalty starts after 5 steps undoes another site's training, and is accepted.

**Cause, by reading.** `StaleCopyDetector._count_step` stops observing anchors after 3 steps. The published loss rises from 0.19 to 0.80.

**Fix.** There was no time to try one.

**Test.** Case S10b of tests/known_bugs, expected to fail.
