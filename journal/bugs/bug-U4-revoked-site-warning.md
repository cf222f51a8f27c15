# U4: a revoked site stayed "getting worse"

**Found by.** A model, as tester of the dashboard in a browser.

**Symptom.** The warning remained 45 versions after the site's last report.

**Cause.** A series had no age.

**Fix.** A revoked site, or one that was silent for 20 reported versions, is not named.

**Test.** crates/cli/tests/end_to_end/dashboard_findings.rs: `banner_describes_the_present_and_a_table_its_own_version`.
