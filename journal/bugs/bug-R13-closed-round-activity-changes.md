# R13: a private step changes the activity of closed rounds

- **Found by** a model, as reviewer of the code.
- **Symptom.** After a site's first private step, `/v1/rounds/N/activity` of an earlier round has another median, and lacks the
  site's outlier mark.
- **Cause.** `mark_outliers` reads the site's current charge count, not the noise of that round's submission.
- **Fix.** It reads `max_epsilon` in the receipt of each contribution, which is permanent, so earlier rounds are right too.
- **Not examined.** The review also noted the dashboard's text for a round of refusals only, empty history pages after a restore, and
  the outdated help of `--outlier-*-factor`.
- **Test.** Case R13 of tests/known_bugs.
