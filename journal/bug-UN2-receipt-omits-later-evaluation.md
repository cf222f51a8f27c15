# UN2: a receipt's epsilon omits an evaluation that follows the step

**Found by.** A model, as tester.

**Symptom.** After `train_patients`, `evaluate_patients` and `submit`, the receipt has epsilon 1.2426, while `site log` and
`moefed status` have 1.4451 (PRIV-08). The budget is charged correctly.

**Cause.** The ledger copies the receipt's epsilon from the manifest, which `prepare_private_step` in
crates/client/src/site/private_release.rs spools before the evaluation exists.

**Not fixed.** No change was tried. Overriding the value in `submit` would contradict the stored receipt. The ledger could instead
use the site's witnessed epsilon, from feature level 4.

**Test.** `test_receipt_includes_an_evaluation_that_follows_the_step` in python/tests/test_private_rates.py, expected to fail.
