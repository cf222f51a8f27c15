# VC10b: placeholders that release 0.3.0 carried count as records

**Found by.** A model, as the cost of the fix of VC10.

**Symptom.** After an upgrade, 40 carried blank images and one new real image count as 41 records.

**Cause.** Only progress with the marker `has_placeholders` lost its records, and 0.3.0 wrote no marker.

**Fix.** All progress without `has_data` does, so the other marker is removed. VC10c is the remainder.

**Test.** `test_placeholders_add_no_record_to_an_image_across_an_upgrade` in python/tests/test_floors.py. It writes the unmarked
progress with the present client.

**Cost.** After an upgrade from 0.3.0, each branch keeps its carried deltas, and its count of records restarts once.
