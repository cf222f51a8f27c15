# P1x: a growing cohort was never counted again

**Found by.** A model, as tester of the fixes of the private step.

**Symptom.** A cohort that grew from 300 to 700 declared 54 of its 22,400 tokens, and then sent 1 to 3 of 40 experts.

**Cause.** The change discarded the census, which a campaign cannot repeat.

**Fix.** A change of the cohort discards only the count of patients. The routing and the lengths stay, as proportions.

**Test.** Case P1x of tests/known_bugs, and `test_site_keeps_its_experts_when_its_cohort_or_budget_changes`.
