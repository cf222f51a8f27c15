# PD1: a replaced rate hides an outlier in one expert

- **Found by:** A model, as tester. It is a regression of the fix of YD3, which partly undoes that of YA8.
- **Promise:** CORE-28: a commit over 30 times the group RMS reference is refused.
- **Symptom:** The operator lowers `learning_rate` 100 times in an empty round. A site whose RMS has grown 170 times sends, in one of
  32 experts, 1,000 times its peers' deltas, or 10 times those at the replaced rate. It is merged, and the status reports nothing.
  Commit 47c48929 refuses it.
- **Cause:** `is_usual_at_continued_rate` in crates/ledger/src/outliers.rs compares only `rms`, and then raises the limit of `group_rms` too.
- **Script:** tests/known_bugs/recovery/replaced_rate_hides_faulty_expert.py.
- **Fix:** Both `rms` and `group_rms` must be usual at the replaced rate.
