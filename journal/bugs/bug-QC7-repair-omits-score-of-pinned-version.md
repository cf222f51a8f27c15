# QC7: a repair omitted the score of a pinned version

- **Found by:** A model, as tester.
- **Symptom:** After `backup repair` had supplied a pinned version's metrics, a revert still selected a worse best version.
- **Cause:** The ledger forgot where each search began when the restored cluster opened, so it indexed no repaired metrics.
- **Fix:** A cluster that has lost a record of metrics keeps those versions, also in its backups. A repair adds the score to the searches
  that began before it, and selects again if a revert came first.
- **Test:** `repaired_metrics_count_in_a_revert_unless_their_search_has_ended` in crates/ledger, and case QC7.
