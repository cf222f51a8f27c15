# X4b: the rise to feature level 4 resumed an ended search

- **Found by:** A model, by reading the fix of X4.
- **Symptom:** After `best_metric` was set to `off` and back at level 3, an upgrade and a revert made a pinned version of the ended search
  the best.
- **Cause:** The upgrade imported every retained version's score.
- **Fix:** At level 3 a search already has each score that it considers, except from before the rise to level 3 or a restore. Only those are
  imported.
- **Test:** `upgrade_does_not_resume_a_search_that_ended_at_level_3` in crates/ledger.
- **Cost and limits:** No release before 0.3.1 recorded where a search began. A retained version from before that rise or restore, or in a
  backup of such a release, is therefore still considered. Omitting those would bring back O9 and O16.
