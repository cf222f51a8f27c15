# U10: smaller contradictions on the dashboard (partly open)

**Found by.** A model, as tester of the dashboard in a browser.

**Symptom.** A revoked site counted in the total, a finished study showed an open round, Older led to an empty page, and the uploads, the
capacity and a phone's privacy column were missing.

**Cause.** Each view made its own assumption.

**Fix.** Those are corrected. A successful `simulate` still ends on the red banner, because the page cannot tell a stopped cluster from a
failed one.

**Test.** crates/cli/tests/end_to_end/dashboard.rs and dashboard_findings.rs. The phone's column has no test, and the open part is U10b.
