# U9: durations were rounded up

**Found by.** A model, as tester of the dashboard in a browser.

**Symptom.** 12.001 s showed as 00:13.

**Cause.** Durations used the countdown's rounding.

**Fix.** Only the countdown rounds up.

**Test.** crates/cli/tests/end_to_end/dashboard_findings.rs: `headline_and_notes_name_the_real_state`.
