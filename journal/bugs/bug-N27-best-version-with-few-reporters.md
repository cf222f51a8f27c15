# N27: a better version with few reporters was released

- **Found by** a model, while it designed the comparison. A model that tested operations reproduced it.
- **Symptom.** After 10 of 13 sites had left, version 0 stayed the best for ever, and the far better version 1 was released.
- **Cause.** A version with under a quarter of the reporters always lost.
- **Fix.** From feature level 4 on, the best of the versions that lose only for their reporters is retained too. It is reported as the
  best once it has enough reporters among the sites that still take part. Dropping the quarter instead would let three sites release a
  version that 400 have validated.
- **Test.** `better_version_with_few_reporters_is_retained_and_is_the_best_while_the_other_sites_are_absent` in
  crates/ledger/tests/ledger/evaluations.rs.
- **Cost.** Up to one more retained version for each search.
- **What remains.** The comparison on common reporters is not transitive. If three versions with different reporters beat each other in
  a cycle, none is best by that rule, and the order of the versions decides.

The cycle is open as N27b: `tests/known_bugs/operations/comparison_cycle_releases_better_version.py`.
