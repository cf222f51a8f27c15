# C4: an adapter took the records of an inactive one

- **Found by** a model, as tester of clinics.
- **Symptom.** One patient's gradient was published under the count of 512.
- **Cause.** Records were counted for each module, and only active adapters are sent.
- **Fix.** A weight needs 64 records in the steps of its active adapters.
- **Test.** `test_adapter_does_not_take_the_records_of_an_inactive_one`.
- **Second fix.** An inactive adapter's training was dropped while its tokens counted. `submit` now refuses it, and succeeds once it is
  active or merged: `test_trained_adapter_must_be_active_at_the_submission`.
