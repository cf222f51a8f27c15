# OB13: after a resumed checkpoint, blank images count as records of the only real one

- **Found by:** a model, as tester. Release 0.3.0 has it too.
- **Promise:** PRIV-15: a placeholder counts only if the branch receives nothing else.
- **Symptom:** As in OB1, with zeros for the missing images. The image is recovered from the published version with a cosine of 1.000000.
- **Cause:** The restarted process sees only placeholders, so `Withholding` (python/moefed/torch/loop/withholding.py) takes the branch's
  input for a constant.

**Fix and cost.** Those of OB1.

**Test.** The case, and `test_resumed_branch_is_sent_only_with_records_of_the_new_run[blank]` in python/tests/test_resumed_rounds.py.
