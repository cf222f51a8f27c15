# U3: paging the history rewrote the live banner

**Found by.** A model, as tester of the dashboard in a browser.

**Symptom.** After Older, the banner named a site that had recovered.

**Cause.** The banner and the plot shared one source, which follows the page.

**Fix.** The banner has its own source, with the latest evaluations.

**Test.** crates/cli/tests/end_to_end/dashboard_findings.rs: `banner_describes_the_present_and_a_table_its_own_version`.
