# DP21: small gradients were not normalized

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** A loss of order 1e-4 gave 1% of the signal for the same charge.

**Cause.** A gradient was divided by a norm of at least 0.01, whatever the scale of the loss.

**Fix.** The census takes a noisy histogram of the gradients' norms, and lowers that limit if they are below 0.1. A site
needs about 80 patients to measure it. A fixed limit of 1e-8 was tried first. It gives full weight to patients whom the
model already fits, and the common task of the rare classes reached only 89.5 with `max_rate` 40.

**Test.** `test_step_does_not_depend_on_the_scale_of_the_loss` in python/tests/test_private_rates.py.
