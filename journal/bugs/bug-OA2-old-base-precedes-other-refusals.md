# OA2: the table of verdicts has `stale_base` in the wrong row

- **Found by:** A model, as tester.
- **Promise:** CORE-20: the first matching row of the table in docs/api.md gives the verdict.
- **Symptom:** A begin whose base is beyond `max_staleness` gets `stale_base` in a finished study, or with a reserved expert. The table
  gave `study_finished` or `reserved_expert`. The submission is refused either way.
- **Cause:** `begin_submission` in crates/ledger/src/submissions.rs tests for a stale base first, and the table listed that row last.
- **Fix:** The table has the order of the code. Nothing in the system changes.
- **Test:** None.
