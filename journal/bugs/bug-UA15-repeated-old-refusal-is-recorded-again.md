# UA15: The repetition of an old refusal counts as a new one

**Found by.** A model, as tester.

**Symptom.** A site repeats 40 begins that were refused as `stale_base` five rounds earlier. Some get 429 instead of their receipt (CORE-02),
and the open round lists others as new refusals.

**Cause.** Such a refusal is recorded in the history of the latest version. Once that history was archived, nothing searched it.

**Fix.** `decide_stale_base` also searches the 16 newest archived histories. UA15b is the remainder.

**Test.** `tests/known_bugs/recovery/repeated_old_refusal_is_recorded_again.py`.

**Cost.** Up to 16 more archive reads for a begin with an archived base.

**Second fix.** From feature level 4 on, the ledger also indexes the ids of each site's latest 128 such refusals, of any age, when their
histories are archived. A restore rebuilds the index. Cost: up to 128 ids in the state for each site, and one more decoding of each history
record in a restore. Tests: crates/ledger/tests/ledger/late_refusals.rs.
