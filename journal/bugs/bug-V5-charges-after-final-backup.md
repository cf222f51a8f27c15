# V5: the next study forgets charges after the final backup

- **Found by:** A model, as tester of recovery.
- **Symptom:** A rolled-back `patient-budgets` was accepted in the next study.
- **Cause:** The finished study witnessed charges after the backup that the next study starts from.
- **Fix:** A backup of a finished study first makes it read-only for sites. A site that sees this charges nothing.
- **Test:** `test_backup_of_a_finished_study_ends_reports_and_charges` (Python), and
  `backed_up_finished_study_refuses_reports_and_new_charges_until_a_resume_or_a_revert` (ledger).
- **Cost and limits:** Feature level 4. A charge that races with the backup, or one of a 0.3.0 site, is spent although its report is
  refused.
