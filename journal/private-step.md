# The private step's accuracy and speed

[differential-privacy.md](differential-privacy.md) has the guarantee. Everything here happens after the noise, and affects only accuracy.
It describes release 0.3.0. The files of DP19, S12, C1, C2 and DP3 have the later changes to the rate, the threshold and the counts.

## Problem

The specification came from one-process trials: 40 steps of normalized gradients, four routing histograms, eight experts with
routing restricted to them, a rate from each expert's merged noise, and a momentum of 0.8 times the last published change. It had not
met a cluster, with absent and late sites, reverts, quantized downloads and sites without noise. Uncentered features fell to 32%.

## Decisions

**Momentum is the site's own.** The published change includes the steps of sites without noise, a revert's jump, and the rounding of a
quantized download. The weighted mean of the sites' own velocities is the same momentum when the weights are steady, and has none of
those inputs. It was in memory only until XB5. A step that fails before its charge discards it: the first
version kept that uncharged gradient, and would have sent it with the next step.

**The rate allows for absent sites.** A clinic of 150 beside a hospital of 10,000 would send 40 times `noise_step`, which is harmless
only while the hospital is in the round. The cluster therefore reports at least a third of the deviation that remains without the larger
half of the other sites, and counts only sites whose campaigns outlast a deferral. A site also limits its own noise to 20 times
`noise_step`. Without a report, as in the first and last steps, it uses its own deviation. These limits are calculated, not tuned. The report
covers only private steps, so it reveals no exact count, and a mixed merge is a weighted mean of two stable updates.

**Statistics come with every step**, for 5% of its cost, and are averaged. That needs no further passes, and follows the router. Only
the first step has a census. Every expert whose count exceeds 2.5 deviations is trained, up to the link's budget, and routing is
not restricted: the threshold cost nothing (text 70.3 against 70.1), and spares unused experts the noise.

**Tokens** are the noisy size times the mean of a histogram over powers of 4. A site below about 45 patients cannot measure that, and
counts one token for each, because an overestimate would let its noise dominate.

**The step is damped along each router's mean input**, which the census measures. I expected that each patient's gradient would need the
projection before its normalization, at the cost of two more passes over it. Damping only the noisy sum is as good.

## Measurements

`experiments/private_training/simulate.py`, 40 sites, one campaign of epsilon 8, seed 0. Differences below a point are noise.

| Images, `noise_step` 0.005 | Accuracy |
|---|---|
| Centered on public records | 85.9 |
| Uncentered | 20.6. It is erratic: 75.0 at 0.007 |
| Damped to 0.3 or 0.1 after the noise | 85.9, 84.7 |
| Damped before and after | 85.4, 85.2 |

| Each change by itself | Text | Modality: common, rare | Classes: common, rare |
|---|---|---|---|
| Momentum 0.8, `noise_step` 0.007 | 70.1 | 92.3, 81.3 | 92.3, 90.7 |
| Momentum 0.6 | 72.0 | 92.0, 75.6 | 92.0, 92.6 |
| The router at 0.3 of the rate | 72.0 | 92.4, 80.4 | 92.8, 89.8 |
| **That, with Nesterov momentum (shipped)** | 72.1 | 93.1, 80.0 | 93.4, 90.7 |
| Shipped, the router at 0.1 | 71.2 | 91.9, 80.4 | 92.0, 90.7 |
| Shipped, `noise_step` 0.005 | 72.3 | 92.2, 77.8 | 92.5, 92.6 |
| Shipped, `noise_step` falling from 0.01 to 0.002 | 71.5 | 91.4, 79.4 | 92.1, 93.5 |
| Shipped, clipping at 1 instead of normalizing | 71.1 | 93.1, 81.1 | 93.3, 88.9 |

**Text misses the aim of 5 points, and nothing that I tried moved it**: momentum 0.5 or 0.9 (71.9, 71.6), a threshold of 5 deviations
(72.4), experts that start as copies of one (72.4), a doubled initial scale (71.3). Without any noise, the same 40 steps reach 69.7 at a
rate of 4 and 74.5 at 10, against 79.2 for federated Adam. So the limit is the distance that 40 steps can cover at the rate which
the noise allows. Several steps in a round, or a preconditioner from public data, remain to be tried.

docs/private-training.md has the results through the cluster.

## Speed

The sum is in Rust on the host, so that one function enforces the bound. Adding 1.5 × 2^52 rounds an f64 to an integer in a form that
SSE2 vectorizes. For a model as small as the table's, a patient takes 1.3 ms, of which the model and autograd are 0.44 ms and most of the
rest is the hooks that count tokens. One run of 60,000 patients would take 53 core-minutes, so the cluster runs replace the loop over
patients by a closed form (`batched_passes.py`), whose sums equal the loop's to 1.4e-6.
