# UB10: after a restart, a round of placeholders releases a carried image

**Found by.** A model, as tester.

**Broken promise.** PRIV-15, PRIV-18, and docs/floors.md: a placeholder counts only if the branch receives nothing else.

**Symptom.** Missing images are normalized zeros. Round 1 has the only real image, and its encoder is carried with 1 of 64
records. The site restarts, and round 2 has only blank images. Nothing is withheld, and the image is recovered from version 2 with
cosine 1.000. Without the restart, the encoder stays withheld.

**Cause.** `PlaceholderFilter._has_data` in python/moefed/torch/observe/row_contents.py is only in memory. The new process credits
the placeholders, and `Withholding._count_records` in loop/withholding.py adds them to the carried record.

**Script.** tests/known_bugs/training/placeholder_round_releases_carried_image.py; `--control` omits the trigger.

**Fix.** A branch's carried progress has an empty record set `has_data` unless its input was constant. A round of only
placeholders adds no record to such progress.

**Costs and limits.** One more member in those carry files. Progress that an earlier release carried lacks it. VC10 is the
opposite order of rounds.

**Test.** Case UB10.
