# UC1: the final backup of a study ends the README's loop with an exception

- **Found by:** A model, as tester.
- **Promise:** OPS-23 and CORE-05; docs/study.md: after `study finish`, `iterate_rounds` ends with the final version loaded.
- **Symptom:** The operator runs `study finish` and `backup create`, as docs/study.md lists them, while a `differential` site is between
  `train_patients` and its upload, which is most of a round. `submit` raises `VersionReleasedError: the study is finished and backed up`.
  The submission gets no verdict, the final version is not loaded, and each restart raises again from `resume_submissions`. Without the
  backup, the verdict is `study_finished` and the loop ends.
- **Cause:** A regression of V5. `check_charge` calls `require_witness` before any request about the submission, and `witness_charges` in
  crates/ledger/src/privacy.rs answers `released` for a new charge. Only `send_charged_reports` in crates/client/src/site/private_release.rs
  handles that code; `upload_submission`, `resume_submissions` and `maintain_submission` do not.
- **Script:** tests/known_bugs/recovery/final_backup_crashes_private_loop.py.
- **Fix:** If the witness is refused, the site sends nothing about the submission. If an earlier process may have committed it, the site
  looks for its id in the list of its receipts for that base. Without such a receipt, it records `study_finished` itself. A later evaluation
  returns `None`.
- **Test:** Case UC1, extended by a site that stopped before its upload, and by a final evaluation.
- **Cost:** The charge stays spent.
