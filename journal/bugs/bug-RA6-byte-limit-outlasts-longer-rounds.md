# RA6: byte limit outlasts longer rounds

**Found by.** A model, as tester.

**Symptom.** An overloaded cluster gives its sites a byte limit, and the operator lengthens the rounds until everything fits. The limit stays for many
rounds, and sites discard the experts beyond it. With rounds of 20 s instead of 3 s, sites could send 6, 6, 8 and 8 of their 20 experts, while the status
reported a capacity above the offered bytes. A cluster that starts with 20 s has no limit.

**Broken promise.** CORE-09: an overload ends with its cause. CORE-31 and docs/load.md: the limit follows the capacity, and ends when no site needs it.

**Cause, by reading.** `RoundLoad::measure` in crates/server/src/load/plan.rs plans the next round with the closing round's duration. `compute_next` then
raises the limit by only 5% after any round that was saturated for 1% of its period, as a burst before the deadline is, however large the capacity.

**Test.** tests/known_bugs/nodes/byte_limit_outlasts_longer_rounds.py.

**Fix.** The load state holds the period that its plan is for, and the plan is scaled to the open round's period. This also shortens the
upload window for shorter rounds, in which it could exceed the whole period.

**Regression test.** `plan_follows_a_change_of_the_period` in crates/server/src/load/mod.rs.
