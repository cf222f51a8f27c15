# TG2: With a short retention, late reports cannot select the best version

- **Found by** a model, by reading the code. The test reproduces it.
- **Symptom.** With a `version_history` of 0 and `retained_rounds` of 1, reports that are three versions late are accepted, and the study
  has no best version.
- **Cause.** `release_expired_data` kept a version that was open for reports only once it had one.
- **Fix.** From feature level 4 on, every version that is open for reports stays while `best_metric` is set.
- **Test.** `late_reports_select_the_best_version_with_the_shortest_retention` in crates/ledger/tests/ledger/evaluations.rs.
- **Cost.** Up to two more versions under such settings, which full disks release. Nothing changes with the defaults.
