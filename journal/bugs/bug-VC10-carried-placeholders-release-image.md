# VC10: carried placeholders release a later image

**Found by.** A model, as tester.

**Broken promise.** PRIV-15, PRIV-18, and docs/floors.md: a placeholder counts only if the branch receives nothing else.

**Symptom.** A site trains 40 new patients in each round. The first two rounds have only blank images, and the third has the
only real one. It is recovered from the published weights with cosine 1.000. If the first round has it, the encoder stays
withheld.

**Cause.** `Withholding._count_records` in python/moefed/torch/loop/withholding.py adds a round with `DATA_MARKER` to carried
records that lack it. The fix of UB10 covers only the opposite order.

**Script.** tests/known_bugs/training/carried_placeholders_release_image.py; `--control` omits the trigger.

**Fix.** Progress of only placeholders has an empty record set `has_placeholders`. The first round that trains the branch on data
clears the records of such progress, and keeps its deltas.

**Test.** The script.

**Cost.** That count restarts once. Placeholders that an earlier release carried have no marker, and still count.
