# The weight of a patient, the length of a private step, and the scales of its tensors

A model wrote this entry, the code and the experiments. The tables, labels and length of stay are synthetic. The images are Fashion-MNIST
(Zalando Research), the text is WordNet 3.0 (Princeton), and the fine-tuning has the Human Phenotype Ontology's definitions.
docs/private-step.md has the rule and its figures through a cluster.

## Problem

Release 0.3.1 gave every patient's gradient the same norm. That cancels class weights and residuals: with a prevalence of 8% and
`pos_weight`, a campaign ended at a sensitivity of 0.00, and its loss rose from 1.3 to 7.3. The step limit of 0.2 from DP19 cost 2 points
on images and 4 on text. A pretrained model with a new classifier reached 53%, against 80% for its largest site alone.

## The weight

These are one-process simulations that preceded the implementation: 40 sites, the default budget, means of five seeds. Their code is
not in this repository. Cells are AUC/sensitivity/calibration, or accuracy. Each row changes one thing.

| Rule | Table 1% | Weighted | Table 8%, weighted | Text |
|---|---|---|---|---|
| **min(1, error / C), with C retaining 90% of the errors' sum** | .71/.55/.77 | .75/.57/.84 | .81/.71/.92 | 71.0 |
| Without the pooled histogram | .70/.45/.64 | .74/0/.04 | .81/.70/.92 | 71.0 |
| With momentum 0.8, a router factor of 0.3 and a limit of 0.6 | .69/.11/.23 | .77/.65/.83 | .81/.70/.93 | 69.2 |
| Clipping the parameters' gradient instead | .72/.46/.60 | .76/.52/.77 | .81/.71/.93 | 68.1 |
| The same, at the 95% quantile | .73/.21/.29 | .73/0/0 | .81/.55/.66 | 66.6 |
| Equal norms | .66/0/0 | .66/0/0 | .78/0/0 | 72.0 |

The error carries the class weight without the Jacobian's heavy tail, which is why it beats ordinary clipping on text. A quantile of
patients misses a rare outcome. The rule costs a point on a balanced task. Through a cluster, the weighted table of 8% reached .81/.69/.88
with the weight and .73/0/0 without it (seed 101, `--set clipping.RETAINED_SHARE=0.0`).

The implementation differs from the simulation in four ways, none of which was measured by itself:

- **The pool is winsorized.** In a plain sum, one hospital with a target in another unit would set C for all, and the others' gradients
  would vanish. Equal norms had no such failure. Winsorizing also keeps one site with a tiny epsilon from drowning the sum.
- **A site takes the greater of its own and the pooled C**, so a dominant site loses nothing by the winsorizing, and a cluster of
  feature level 4 needs no other code.
- **The error is taken before a final softmax or sigmoid.** In log-probabilities it has the same norm for everyone, which would have
  brought the fault back for every model that ends in `log_softmax`.
- The threshold is 4.5 deviations and the recent gain 0.15, as for the other statistics, instead of 4 and 0.2.

The first version warned by the exact norms. It warned without any noise, because the nearest power of 2 can be 29% below every patient's
error. It now uses the exact histogram.

## The length of a step

The simulation recommended a fixed limit of 1.2, and had not tested stability. DP19's two tests passed with it, so I took it to be
safe. It was not. `python -m experiments.private_training.stability 1` runs the real loop without noise; cells are the highest loss of
the campaign and of its last ten versions, over that of version 0.

| Model | Fixed 1.2 (commit ddd0b796) | **From 0.3, halved after an overshoot** |
|---|---|---|
| Classifier | 1.07, 0.02 | 0.96, 0.07 |
| With a head | 2.98, 0.02 | 1.58, 0.07 |
| With a head and uncentered inputs | 26, **6.5** | 1.09, 0.36 |
| Regression | 1.37, 0.03 | 0.96, 0.03 |
| Of values near 0.1 | 111, **18** | 1.47, 0.08 |
| With a head | 193, 0.19 | 2.07, 0.17 |

A scratch simulation of nine such models, with the worst of three seeds, chose the rule:

| Limit | Highest loss | Highest of the last ten |
|---|---|---|
| Release 0.3.1's step | 1.8 | 1.1 |
| Fixed 1.2 | 170 | 17 |
| Fixed 0.6 | 15 | 6 |
| 1.2 after a ramp of three steps | 450 | 25 |
| From 1.2, halved when the gradient reverses | 69 | 0.98 |
| From 0.3, halved when the gradient reverses | 9.4 | 0.56 |
| From 0.3, halved when the step undoes half of the velocity | 63 | 7.7 |
| **From 0.3, halved when the uphill velocity exceeds a tenth of the limit** | 4.5 | 0.64 |
| The same, and the momentum is discarded | 4.5 | 0.59 |

Halving alone repairs the end, and the slow start the peak. The chosen test needs no copy of the previous gradient. Its noise is known,
so it must also exceed four deviations. The limit never grows again: a rate that could also rise overshot in DP19's trials. The cost is slower
convergence without noise, as in the first row. Through a cluster with seed 101, the fixed limit gave 85.5 on images and 70.8 on text,
and this one 85.2 and 70.4. The noise is not seeded, so that difference is within its range. The outcomes were unchanged.

Text therefore averages 70.8, below the aim of 71. No other constant was better in the simulation, with two other seeds:

| Change | Text | Images | Table 1%, weighted |
|---|---|---|---|
| None | 71.8 | 85.8 | .73/.60/.84 |
| `noise_step` 0.005 or 0.01 | 71.3, 71.0 | 85.3, 85.4 | .69/.53/.86, .75/.65/.84 |
| Own noise of up to 4 steps | 70.9 | 85.6 | .74/.63/.86 |
| Half of the histograms' budget or less | 71.7 | 85.9 | .72/.44/.74 |
| C retaining 85% | 71.8 | 85.8 | .73/.55/.80 |
| Momentum 0.7 | 71.3 | 85.5 | .74/.64/.84 |
| A rate that falls to 40% | 71.1 | 85.6 | .69/.46/.81 |

## The scales

One-process simulations of the fine-tuning, with three seeds:

| Training | Round 10 | Round 40 |
|---|---|---|
| Release 0.3.1 | 24.6 | 52.9 |
| The same without noise | 29.6 | 66.0 |
| With the weight and the longer step | 29.5 | 72.6 |
| And the scales of the head and the experts | 71.0 | 81.7 |
| **And the head's centering** | 80.7 | 83.4 |
| The same with frozen experts | 80.5 | 83.4 |
| Frozen experts, `noise_step` 0.0035 or 0.014 | 77.4, 81.4 | 83.6, 82.0 |
| Frozen experts, no noise | 83.0 | 85.5 |

The fault was the classifier's scale, not the noise: its inputs have a norm of 1.3, so its weights must move by 50 times their initial
norm. The simulation's constant of 20 is the square root of its width, so the shipped rule standardizes, and leaves a layer alone whose
inputs are already standard. A site of 220 patients cannot measure a mean of 384 values, so the cluster pools that too. It is measured
in every step, because the inputs of a head grow when the layers below it train.

Only narrowing layers outside the experts' blocks are heads. By calculation, standardizing a pretrained feed-forward layer would give
its outputs seven times the noise. The experts' scale applies to all other tensors, so that their proportions stay as they were.

**The experts still add nothing.** With the scale, they get 3% of a gradient's squared norm. Even without noise they raised one seed
only from 85.3 to 85.7, so 85% under noise needs better features, not another rate. Updates of rank 16 without the scales reached 54.4.
A greater scale for the experts, with or without a low rank, was not run to its end.

The experts' scale does not harm a model that trains from scratch: with 76,000 parameters each and ten sites, images reached 82.7 with
it and 82.3 without (one seed, through a cluster). A Hugging Face classifier with two upcycled layers, eight records a patient and no
noise rose from 11% to 79% in four steps of the real worker.

## Class weights that cancel

A model that tested the rule as a user found that `nn.CrossEntropyLoss(weight=...)` still never predicted an outcome of 8%. PyTorch divides a
weighted mean by the sum of the targets' weights, and for one patient that cancels the weight. The worker now divides by the number of
targets, so the patients' losses add up to a multiple of their batch's. At one site, after 16 rounds on synthetic data, the sensitivity rose from 0.01 to
0.43 (one run each; plain PyTorch has 0.70). Replacing the two kernels in the worker costs nothing for other operations, whereas a
`TorchFunctionMode` would intercept each one.
