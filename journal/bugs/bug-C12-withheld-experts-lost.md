# C12: a kill lost the withheld experts of a submission that counted

- **Found by** a model, as tester of clinics.
- **Symptom.** 230 tokens were carried, expected 460.
- **Cause.** The submission was spooled before the withheld experts were written.
- **Fix.** They are written first.
- **Test.** `test_withheld_experts_are_stored_before_the_submission_is_spooled`.
- **Costs and limits.** The upload starts later by the time of those writes, which the deadline's estimate includes.
