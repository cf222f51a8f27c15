# XE2b: a member still serves a version from before a restore (open)

**Found by.** A model, with seed 9004405 of the simulation's `--restores` mode at fe61db7, 1 of 10,000.

**Symptom.** As in XE2, with its fix.

**Open.** There was no time to find the cause, so it has no directed test.
