# DP2b: very large private site is refused

**Found by.** A model, as tester.

**Symptom.** DP2b: a private site with over 100,000,000 tokens is refused beside sites that are too small to measure theirs.

**Cause.** The fix of [DP2](bug-DP2-count-outlier.md) gave the reference a minimum. But a count that may be one token for each patient
bounds nothing, since a patient can have any number of tokens.

**Fix.** From feature level 4, counts are not compared if all peers are private and their reference is below 1,000. A site with more
patients measures its lengths, unless its budget is very small.

**Cost.** Among such peers a wrong count above 100,000,000 passes. One just below it passed before, and outweighed them as much.

**Test.** Case DP2b, and `private_counts_that_may_be_patient_counts_are_no_reference` in crates/ledger/tests/ledger/outliers.rs.
