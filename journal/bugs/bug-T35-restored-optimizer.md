# T35: a site that was down during a revert kept its optimizer state

**Found by.** A model, as tester of a site's own PyTorch loop.

**Symptom.** Adam's averages of the discarded versions stayed.

**Cause.** Only optimizers that had stepped in this process were reset.

**Fix.** If the revert is later than the site's last contribution, each optimizer is reset before its first step.

**Test.** tests/known_bugs: case T35.
