# UC2: a lost archive record stops a site's loop at every start

- **Found by:** A model, as tester.
- **Promise:** OPS-06 and CORE-05; docs/backup.md: a restore goes on without damaged records, sites sync and train, and an uncommitted
  submission is refused as `stale_base`.
- **Symptom:** After the restore of a backup with a damaged `archive`, a site with a spooled submission for base N gets
  `VersionReleasedError: archive record receipts-N is lost` from `iterate_rounds`, at every start. So does a `differential` site whose last
  evaluation was of version N if `metrics-N` is lost (`--metrics`). Without an intact backup nothing repairs the record, and the site must
  not delete its state directory.
- **Cause:** `decide_stale_base` and the lookup in crates/server/src/api/submissions.rs, and `report_metrics` in api/evaluations.rs, return
  the archive's `released` error. `resume_submissions` in crates/client/src/site/repetition.rs and `_resume_reports` in
  python/moefed/torch/loop/session.py propagate it and keep the spool or the report.
- **Script:** tests/known_bugs/recovery/lost_record_blocks_site_loop.py.
- **Fix:** A submission whose base is the restored backup's version cannot count in any round, so the node refuses it as `stale_base`
  without the record. A report for a version whose record is lost is refused. For an older base, `resume_submissions` warns and continues.
- **Test:** Case UC2, which now has one site for each kind of record.
- **Cost and limits:** UC2b and UC2c cover the submissions of older bases.
