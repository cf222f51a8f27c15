# SA4d: an operation that may add data hides placeholders

**Found by.** A model, while fixing SA4c.

**Symptom.** As SA4c and VC3, if the earlier branch is frozen or compiled, or if a constant is added or rows are indexed between
the two branches.

**Open.** The fix of SA4c does not cover these. Autograd does not save the operand of an addition, so a constant cannot be told
from data, and a frozen or compiled branch has no node. Inheriting regardless would withhold layers that the other data has
trained.

**Test.** The last case of `test_later_branch_inherits_placeholders_unless_other_data_reaches_it`, expected to fail.
