# RB1: `moefed run --rounds` stops a site that was deferred twice

**Found by.** A model, as tester of the clients.

**Symptom.** A slow site whose last two submissions are deferred never leaves `iterate_rounds`. The run kills it after
`--exit-timeout` and exits with 0. The site never loads, evaluates or saves the last version, so that version's metrics lack it.

**Promise.** OPS-29, and docs/local-study.md: "`iterate_rounds` ends after N rounds, with the last version loaded".

**Cause.** `ClusterSession._select_min_version` in python/moefed/torch/loop/session.py waits for the version that includes the second
deferred submission, N + 1. The run pauses the rounds at N, and `load_version` reads `MOEFED_LAST_VERSION` only after that wait.

**Fix.** The wait is capped at `MOEFED_LAST_VERSION`.

**Test.** `test_site_that_is_deferred_twice_waits_for_the_version_with_its_submission`, and case RB1 of tests/known_bugs.
