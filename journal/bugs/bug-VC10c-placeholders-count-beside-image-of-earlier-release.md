# VC10c: placeholders count beside an image that release 0.3.0 carried

**Found by.** A model, while fixing VC10b.

**Symptom.** 0.3.0 carried one real image. After the upgrade, a round of 40 blank images raises the count to 41 records.

**Open.** The stored progress does not say whether its input was constant. Taking it for data would withhold every branch with a
constant input for ever, and discarding it would lose carried training, against PRIV-18. Neither was built.

**Test.** `test_placeholders_add_no_record_to_an_image_across_an_upgrade[0]` in python/tests/test_floors.py, expected to fail.
