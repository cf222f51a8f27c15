# QB4: log shows unsent private step as accepted

**Found by.** A model, as tester of the clients.

**Symptom.** After a full disk, `site log` listed a private step that never left as accepted.

**Cause.** A private step's entry had no submission id, so it took any receipt of its base.

**Fix.** The entry has the id.

**Test.** `crash_at_any_step_neither_refunds_nor_repeats_a_charge`, and case QB4.
