# U8: the delta plot compared nothing, and reported no outliers

**Found by.** A model, as tester of the dashboard in a browser.

**Symptom.** With only private sites, a median line lay on the axis's floor.

**Cause.** The plot ignored that the median can be absent.

**Fix.** It then draws no line and counts no outliers, and says that private steps are not compared.

**Test.** crates/cli/tests/end_to_end/dashboard_findings.rs: `headline_and_notes_name_the_real_state`.
