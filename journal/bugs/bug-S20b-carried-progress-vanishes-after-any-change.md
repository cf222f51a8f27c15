# S20b: carried progress vanishes after any change

**Found by.** A model, in the review of documented limits.

**Symptom.** Carried progress takes the size of a tiny last round after another site has changed each weight by 1e-6.

**Cause.** The store has only a checksum of the earlier base.

**Fix.** Keeping the earlier size whatever the checksum was tried and undone: it sent 0.999 of a correction that another site had
already published. The store now has a sample of the earlier base, and the distance from it is subtracted from the earlier update.

**Test.** `test_small_last_round_keeps_carried_progress_after_a_negligible_change_of_its_weights`.
