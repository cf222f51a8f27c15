# DP7: a site without LoRA was refused beside LoRA sites

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** Its RMS of 0.028 was compared with the peers' 0.00064, and each refused step was charged.

**Cause.** An adapter's deltas are far smaller than the noise that the site declares, so the reference was not scaled.

**Fix.** From feature level 4, a private submission's reference is at least its own declared noise, within the limit of
C18.

**Test.** `private_site_passes_beside_peers_with_tiny_counts_or_with_deltas_far_below_their_noise` in
crates/ledger/tests/ledger/outliers.rs.
