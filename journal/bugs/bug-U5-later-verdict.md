# U5: an earlier version's table had today's verdict

**Found by.** A model, as tester of the dashboard in a browser.

**Symptom.** "getting worse" stood beside the site's best value until then.

**Cause.** The table used the trend of the whole series.

**Fix.** It uses the reports up to its own version.

**Test.** crates/cli/tests/end_to_end/dashboard_findings.rs: `banner_describes_the_present_and_a_table_its_own_version`.
