# RA3: resume applies next round's duration

**Found by.** A model, as tester.

**Symptom.** `round pause`, `settings set --round-duration` with a shorter value, and `round resume` give the open round the new duration, although it
has submissions. Sites that follow its deadline are deferred, or refused with `max_staleness = 0`. A `differential` site has fixed its upload time by then.

**Broken promise.** OPS-20: the duration applies from the next round. CORE-09: a site on schedule counts in its round.

**Cause, by reading.** `Ledger::restart_period` in crates/ledger/src/rounds.rs keeps a non-empty round's policy, but calls `start_period`, which always
reads `settings.round_duration`.

**Test.** tests/known_bugs/nodes/resume_applies_next_round_duration.py.

**Fix.** From feature level 4 on, a round with a submission keeps its duration in a new period. `moefed run` publishes such a round first if
an earlier run left it with another duration.

**Regression test.** `resumed_round_keeps_its_duration_unless_it_is_empty` in crates/ledger/tests/ledger/rounds.rs.
