# ON3: `cluster init` discards a study that 0.3.0 ran

- **Found by** a model, as tester of the fix of OH2. It is a regression of the fix of OE2.
- **Symptom.** As OH2, but 0.3.0 ran both studies. Sites list their merged submissions of study 2 as refused.
- **Cause.** `has_replaced_later_studies` in crates/client/src/admin/study.rs examined only the copied logs, and such a study has none.
- **Fix.** A later incarnation without a log is never discarded.
- **Cost.** OE2 remains for a restore by 0.3.0 that is undone before 0.3.1 has copied its log (by reading), and after an
  interrupted restore (OP2).
- **Test.** Case ON3.
