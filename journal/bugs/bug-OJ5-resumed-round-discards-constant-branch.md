# OJ5: a resumed round discards its training of a layer that reads a learned query (open)

- **Found by:** a model, as tester of OB13's fix, which caused it.
- **Promise:** P8: a branch whose input is constant counts all of its records.
- **Symptom:** 704 patients train the layer after the resume, and the receipt says that no record has. Later rounds send it again.
- **Cause:** `Withholding` (python/moefed/torch/loop/withholding.py) discards each branch that has had only placeholders since the resume,
  because it cannot know whether the earlier run gave it data.
- **Script:** tests/known_bugs/training/resumed_checkpoint_discards_constant_branch.py.

**Open.** OB13's fix stays, because that bug published a patient's image. Exempting inputs that are a parameter was rejected without a
trial: a learned placeholder for a missing image is such an input. A fix needs each branch's `has_data` in the step log.
