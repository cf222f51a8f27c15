# S6: a kit without a mode could be `public`

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** With both floors at 0, one record's exact metric left the site.

**Cause.** `get_mode` inferred `public` from the floors, as 0.2.0's `--public-data` wrote them.

**Fix.** A kit without a mode is always `differential`. The cost is an upgrade step for those kits of 0.2.0.

**Test.** python/tests/test_privacy_modes.py: `test_kit_without_a_mode_is_differential_with_any_floors`.
