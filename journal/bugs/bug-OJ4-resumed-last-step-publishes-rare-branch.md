# OJ4: a round that resumes from its last step carries a branch that one patient trained, and the next publishes it

- **Found by:** a model, as tester of the fixes of OB1 and OB13. The code before them has it too.
- **Promise:** PRIV-15: a shared module is withheld until 64 records have reached it.
- **Symptom:** A site is killed between its last step and `submit`. The resumed round is withheld. The next has only blank images, and the
  only real image is recovered from its version with a cosine of 1.000000.
- **Cause:** `Withholding` (python/moefed/torch/loop/withholding.py) carried such a round whole. The branch's progress had no mark of data,
  so the next round's placeholders counted as its records.

**Fix.** A resumed round without a gradient or a record discards the parameters of its branches. Marking the progress as data was rejected:
a branch whose input is always constant would never be sent again.

**Cost.** Such a round loses its training of the shared modules. Its experts are carried as before.

**Changed case.** The tester's script failed on any change of the branch. The next round's training on blank images may be published, so it
now fails on any change that is not constant within a row: 1.0e-04 without the fix, 3.6e-08 with it, and a limit of 1e-06.

**Test.** tests/known_bugs/training/resumed_last_step_publishes_rare_branch.py.
