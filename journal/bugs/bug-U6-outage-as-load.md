# U6: an outage was attributed to the load

**Found by.** A model, as tester of the dashboard in a browser.

**Symptom.** "Because of the load, round 15 closed 6.0 s late" stood beside a headroom of 25%.

**Cause.** Every late close was listed with the load plan's measures.

**Fix.** A late close has its own message, which says only that the cluster delayed submissions.

**Test.** crates/cli/tests/end_to_end/dashboard_findings.rs: `headline_and_notes_name_the_real_state`.
