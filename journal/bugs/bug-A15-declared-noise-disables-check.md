# A15: any declaration of noise disabled the outlier check

- **Found by** a model, as tester of the API.
- **Symptom.** Among eight sites without noise, one declared a deviation of 1e-30, and 100,000 times the usual deltas were accepted.
- **Cause.** A site without peers of its own kind was compared with nobody. That also held for a site without noise among private ones.
- **Fix.** From feature level 4 on, it is compared with all sites. The two kinds take steps of unrelated sizes, so by default an RMS up
  to 0.42 passes that comparison. The close still reports a smaller outlier as merged.
- **Test.** `only_site_of_its_kind_is_compared_with_the_other_kind` in crates/ledger/tests/ledger/outliers.rs.
