# UA15: The repetition of an old refusal counts as a new one

**Found by.** A model, as tester.

**Promise.** CORE-02, CORE-20: a decided id gets its original receipt.

**Symptom.** A site gets 20 `stale_base` refusals for an archived base in each of two rounds. Five rounds later it repeats the begins: 7 get
429, and the open round's record lists 8 as new refusals. One round later, none does.

**Cause.** `record_late_refusal` in `crates/ledger/src/staleness.rs` finds an earlier record only in the histories that are not archived,
and `decide_stale_base` in `crates/server/src/api/submissions.rs` reads only the history of the base.

**Script.** `tests/known_bugs/recovery/repeated_old_refusal_is_recorded_again.py`.

**Fix.** From feature level 4 on, the ledger indexes the ids of each site's latest 128 such refusals when their histories are archived. A
restore rebuilds the index from the records that it imports. Older refusals are UA15b.

**Cost.** Up to 128 ids in the state for a site that has such refusals. A restore decodes each history record once more.

**Tests.** The script, and crates/ledger/tests/ledger/late_refusals.rs.
