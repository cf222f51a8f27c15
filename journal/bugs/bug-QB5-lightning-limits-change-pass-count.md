# QB5: lightning limits change pass count

**Found by.** A model, as tester of the clients.

**Symptom.** With `max_epochs=1000`, the Lightning callback ended after one pass.

**Cause.** That is also the value that Lightning sets, before any hook, if the caller sets no limit.

**Fix.** The callback compares the object's identity with Lightning's constant. The trainer keeps no other trace of the argument.

**Test.** `test_lightning_keeps_explicit_epochs_and_validates_after_a_slow_first_batch`, and case QB5.
