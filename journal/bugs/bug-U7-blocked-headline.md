# U7: a blocked round had a normal headline

**Found by.** A model, as tester of the dashboard in a browser.

**Symptom.** The next round's countdown ran while a closed round could not be published.

**Cause.** The headline said Blocked only after the deadline.

**Fix.** It also does so while a closed round waits and the status names a blocking problem.

**Test.** crates/cli/tests/end_to_end/dashboard_findings.rs: `headline_and_notes_name_the_real_state`.
