# UN2: a receipt's epsilon omits an evaluation that follows the step

**Found by.** A model, as tester.

**Symptom.** After `train_patients`, `evaluate_patients` and `submit`, the receipt has epsilon 1.2426, while `site log` and
`moefed status` have 1.4451 (PRIV-08). The budget is charged correctly.

**Cause.** The ledger copies the receipt's epsilon from the manifest, which `prepare_private_step` in
crates/client/src/site/private_release.rs spools before the evaluation exists.

**Fix.** From feature level 4, the receipt has the greater of that value and the site's witnessed epsilon at the commit.

**Test.** `test_receipt_includes_an_evaluation_that_follows_the_step` in python/tests/test_private_rates.py.

**Cost.** None. A receipt is final, so it omits an evaluation after its commit.
