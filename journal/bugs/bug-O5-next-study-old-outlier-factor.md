# O5: the next study has the outlier factor of 0.2.0

- **Found by:** A model, as tester of operations.
- **Symptom:** `outlier_rms_factor` was 300 again, and a delta of 100 times the others was accepted.
- **Cause:** For a description without `[settings]`, 0.2.0 stored its defaults in the inventory.
- **Fix:** Stored settings that equal those defaults exactly are read as the current defaults.
- **Test:** `defaults_that_release_0_2_0_stored_are_replaced_and_an_explicit_factor_is_kept` (provision).
