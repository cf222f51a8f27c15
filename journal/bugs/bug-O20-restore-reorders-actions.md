# O20: a restore repeats overlapping actions in the wrong order

- **Found by:** A model, as tester of operations.
- **Symptom:** A setting was lost, and a suspension and a resumption were inverted.
- **Cause:** Entries were numbered when their responses arrived.
- **Fix:** The directory keeps a copy of each incarnation's action log, and a restore orders by incarnation and index.
- **Test:** `operator_history::restore_repeats_overlapping_actions_in_the_order_of_the_ledger` (end to end).
- **Cost and limits:** New files in `authority/history/sent/` and `logs/`, which earlier releases ignore.
