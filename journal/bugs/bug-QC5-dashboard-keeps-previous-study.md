# QC5: the dashboard kept the previous study

- **Found by:** A model, as tester.
- **Symptom:** A page that stayed open across `study start` compared both studies' metrics. After a restore it kept the metrics of the
  discarded rounds.
- **Cause:** Final metrics and published rounds were cached until the sign-out.
- **Fix:** The page polls the study's first version and its restores, and drops all its data when they change.
- **Test:** `open_dashboard_drops_the_metrics_that_a_restore_discards` (end to end), and case QC5.
- **Cost and limits:** One more request in 1.5 s for each page. The old data can show for that long.
