# S5: downloads revealed the cohort's routing

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** One patient changed which experts the site downloaded, uncharged.

**Cause.** The downloads ignored the privacy mode.

**Fix.** In differential mode, `sync`, `--experts` and `load_experts` download every expert, and `working_set` is ignored. The cost is those
downloads.

**Test.** Case S5 of tests/known_bugs.
