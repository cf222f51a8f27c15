# DP2: an honest hospital was refused for its counts

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** Beside three clinics of 30, a hospital of 600 was an `outlier` in nearly every round, and paid for each
step.

**Cause.** A site too small to measure its tokens declares very few, and those counts were the reference.

**Fix.** From feature level 4, the reference has a lower limit beside private peers. DP3 makes the counts right at more
sites; one of 30 patients still declares too few in its first steps.

**Test.** `private_site_passes_beside_peers_with_tiny_counts_or_with_deltas_far_below_their_noise` in
crates/ledger/tests/ledger/outliers.rs.

A site with over 100,000,000 tokens was still refused beside such peers: see DP2b.
