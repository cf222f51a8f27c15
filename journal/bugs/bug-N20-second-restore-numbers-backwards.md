# N20: a restore from an older directory numbers backwards

- **Found by:** A model, by reading the journal; a model as tester reproduced it.
- **Symptom:** The third restore published a lower version than the second.
- **Cause:** Each restore added 10,000,000 to the known version, so a second one within 2.8 hours began ahead of the clock.
- **Fix:** The margin applies only if the clock is behind the known version, or is not set.
- **Test:** `operator_history::older_copy_of_the_directory_does_not_repeat_the_versions_of_a_study_or_a_restore` (end to end).
- **Cost and limits:** A restore still cannot exceed one that it has no record of and whose clock was ahead of the present. A clock that is
  behind by almost exactly the age of the last known version, to within one millisecond for each unknown round, would repeat a version.
