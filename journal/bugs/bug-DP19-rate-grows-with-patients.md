# DP19: the default private step diverged with many patients

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** With 6,000 patients the loss of a small classifier rose from 1.39 to 18.

**Cause.** The rate was `noise_step` over the noise's deviation, which falls with the patients, up to a fixed 40.

**Fix.** Without `max_rate`, the rate is at most 0.2 over the gradient's norm, estimated from the noisy gradient over
the gate and the steepest expert of each layer. In one-process trials with the noise of 400 sites of 20,000 patients,
limits of 0.1 to 0.3 lowered the loss of a classifier, a regression and a pretrained two-layer transformer. A rate that
followed the cosine of consecutive published changes was tried first; it overshot, once to a loss of 3,444 from 1.55.

**Test.** `test_default_step_lowers_the_loss_when_the_noise_is_that_of_a_million_patients` in
python/tests/test_private_rates.py.

**Cost.** A model that tolerates long steps learns more slowly by default; docs/private-training.md has the figures.
`max_rate` 40 restores the earlier limit.

**Second tester.** Another model found that a rate from the latest norm rises near a site's own optimum, so the larger
of two sites held the model at -0.94 instead of -0.25. The rate now follows the campaign's greatest norm
(`test_rate_does_not_rise_near_the_optimum_of_the_larger_site`). Sites whose greatest norms differ still have different
rates.
