# OC5: a lowered rate refuses a new site whose experts have uneven deltas

Fixed in release 0.4.0 for sites that [declare their configuration](../declared-configuration.md). The rest describes release 0.3.1.

- **Found by:** A model, as tester. It is a cost of the fix of PD1, and partly reopens YD3.
- **Promise:** docs/merge.md, rule 7. CORE-09.
- **Symptom:** `learning_rate` falls 100 times in an empty round. A new site has trained at the earlier rate, and one of its experts has
  three times the RMS of the others. It is refused as an outlier.
- **Cause:** `is_usual_at_continued_rate` in crates/ledger/src/outliers.rs allows `group_rms` only twice its reference.
- **Script:** tests/known_bugs/recovery/lowered_rate_refuses_new_site_with_uneven_experts.py.
- **Open:** No fix was tried. A higher factor would only move the boundary towards PD1, which merges a faulty expert.
