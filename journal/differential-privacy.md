# Differential privacy: the mechanism and the argument for it

## Problem

With the floors of 0.2.0, another site got the record number of every planted patient by prompting the published model, and read
whole records from a converged model's deltas. No heuristic closed that. This entry states what the private step guarantees and
why, for a reader who wants to check it. [private-step.md](private-step.md) has the choices that affect only accuracy, and
[one-budget.md](one-budget.md) extends the argument to concurrent studies.

## Claim

Two cohorts of one site are neighbours if one has a patient, with any records and in any rounds, whom the other lacks. Let the
cluster and all other sites behave arbitrarily. In `differential` mode, everything that the site sends, over its whole life, is
mu-GDP for neighbours, where mu is the largest value that gives the kit's (epsilon, delta): mu² = 2.3456 for (8, 1e-6). The
exclusions are in docs/privacy.md.

The argument rests on three published results. [Checks](#review-by-a-second-model) says how each was confirmed:

- **G** (Dong, Roth and Su, "Gaussian differential privacy"). Adding N(0, s²) to each element of a function of L2 sensitivity
  mu × s is mu-GDP, and mu-GDP is (epsilon, Φ(mu/2 − epsilon/mu) − e^epsilon Φ(−mu/2 − epsilon/mu))-DP for every epsilon.
- **F** (Smith and Thakurta, arXiv 2210.17520; Koskela, Tobaben and Honkela, arXiv 2209.15596). Mechanisms whose mu_t are chosen
  from earlier outputs are together mu-GDP if the sum of mu_t² never exceeds mu².
- **P**. A function of a private result and of independent values is as private.

## Argument

Paths are under crates/client/src/privacy and python/moefed/torch/loop/private.

1. **A patient's cost** (`campaign.rs`, `budgets.rs`). Charge t costs patient p the integer c = min(floor(f_t × r), r, C_t), in
   units of 2^-32 of mu², where r is what p has left. f_t and C_t come from the schedule. r depends only on the earlier
   charges in which p was present, so no other patient's cost depends on p, and p's costs sum to at most the budget. The schedule
   depends on the cluster, the clock and one noisy count, which is the adaptivity that F allows. After its first
   noisy sums, a campaign's first charge may be multiplied by an integer of at most 5 that follows from them, and the earlier sums' shares
   are divided by it. That charge is at most r/14, so the product is at most r.
2. **A patient's vectors** (`worker_passes.py`, `model_state.py`) depend on p's records, the published model, earlier noisy results and a
   random seed of p's own. The callback runs once for each patient, in a [worker process](private-worker.md) that has built its own model,
   and all that the model and the callback can reach is restored in between. A pass that fails, crashes or times out adds only to a count of failures.
3. **Sensitivity** (`bounded_sum.py`). A charge has several sums, whose shares a_j add to at most 1 (`Charge::start_sum` asserts
   it). With noise s = 2^30, p adds to sum j an integer vector of norm at most B = s × sqrt(a_j c 2^-32). The vector is scaled
   to B (1 − 1e-6) − sqrt(d)/2 and each element is rounded, which adds at most sqrt(d)/2. The norm is summed in f64, where squares of
   f32 values are exact and cannot overflow or underflow, so its relative error is below 2^32 × 2^-53 / 2 = 2.4e-7. A vector that is not finite
   adds zero. Integer addition is exact and commutative, so the two cohorts' sums differ by exactly p's vector. A floating-point
   sum would not: its rounding errors depend on all the terms.
4. **Noise** (`noise.rs`). The site releases S + floor(sZ) modulo 2^64 for standard normal Z. S is an integer, so that is a
   function of S + sZ, and by G and P sum j is sqrt(a_j c 2^-32)-GDP for p. No result about the discrete Gaussian is needed.
   Each thread of each sum has its own ChaCha12 stream, seeded by the operating system. The census and the step of a first charge are two
   adaptive mechanisms under F.
5. **Everything else is P**: the size, token counts, choice of experts, rates, momentum, encoding, declared noise, metrics and the
   routing history that orders downloads. The list of unused tensors follows from `requires_grad`. The reported epsilon is that of
   an imaginary patient who was in every charge. It bounds every real one, because r − c never falls as r rises.
6. **Time** (`release.py`). The release time is fixed from the deadline and the noisy plan. Until then, the only requests are a long poll
   that began before the first pass, and queries at a fixed interval once it reports a close. The planner gets no measured time of preparation, because writing the
   budgets takes longer with more patients.
7. **Every release is charged** (`site/private_release.rs`). The order is spool, log, charge, witness, send. The charge names the
   submission's id, and a spool that no charge names is deleted, so noise that was drawn and not charged never leaves. A retry sends
   the spooled bytes, and a repeated evaluation the stored report.
8. **The record cannot go back** (`budgets.rs`, ledger/src/privacy.rs). The cluster accepts (count, random id) if the count is
   higher than its own or both are equal. A site charges only after the cluster has accepted its current record, and then raises the
   count by one. An old copy is therefore refused before it can charge, and of two live copies only the first can release.

## The sampler's finite precision

|Z| = (k + x)/256. A table gives k with weight exp(−k²/2^17), and a uniform x is accepted with probability
exp(−x(2k + x)/2^17) by a series of Bernoulli trials, which needs only comparisons. That is the structure of Karney's exact sampler,
with 256 bins to a deviation so that 99.7% of the first trials end at a 17-bit comparison. The result is k and the leading 22 bits of x.

| Departure from the ideal | Total variation of a sample |
|---|---|
| k < 3,072, or 12 deviations | 2^-107 |
| The table's 128-bit fixed-point arithmetic. Each product is truncated, and the cumulative weights are within 2^23 of the exact ones, which a test checks against 80-digit values | 2^-103 |
| x and the uniform numbers that it is compared with have 128 bits; 1/n is a remainder of a 128-bit number | 2^-120 |

So a sample is within 2^-100 of the ideal. A site that draws 2^50 samples, which is 2 million full-size steps, is within 2^-50 in
all, and delta grows by at most (1 + e^8) × 2^-50 = 3e-12. The sampler's running time depends on the noise, and is hidden by 6.

## Options that were rejected

| Option | Why not |
|---|---|
| Inverse CDF or ziggurat in f64, then rounding | Near 2^-53 a sample. One campaign of 400M parameters has 2^34 samples, so the same bound adds 6e-3 to a delta of 1e-6 |
| The exact discrete Gaussian | Its simple guarantee is concentrated DP, which gives a larger epsilon than GDP for the same noise |
| Charging before the pass | An exception in the callback, or a crash, would spend the budget for nothing, and a restart would charge again |
| The counter in the manifest | The manifest has noisy counts, so it would leave before the check. Metrics have no manifest |
| A counter without the round's first check | A rolled-back site that is restarted often enough overtakes the cluster's count |
| The budgets' key from the kit's token, as for carried records | A rotation of the token would give every patient a new budget. For carried records it only restarts a count |
| A release time from a noisy histogram of the passes' durations | Shorter local rounds, but one patient with many records would overrun it often. Local clusters use `consortium` kits, which do not wait |
| Reporting the largest epsilon of a real patient | It shows whether any patient was in every round |

## Checks

| Check, through a local cluster unless it is of the accountant | Epsilon 8 | Without the noise |
|---|---|---|
| Epsilon against dp-accounting 0.7.0, five settings | Within 1e-4 | |
| One patient's effect, with BatchNorm, four kinds of state, a capacity limit, huge inputs and NaN | | At most 0.999999 of the bound |
| Membership of 150 planted records, each with its own weight: power at 1% false positives | 21%, and mu 1.43; the bounds are 21% and 1.53 | 100% |
| Records of 128 attributes, read from the changes | 0 of 570; at best 96 bits, against 92 for 190 untrained records | 1 at epsilon 1e8; 68 with a site's own loop in `consortium` mode |
| Record numbers, prompted by name | 0 of 300 | 0 after 120 steps at epsilon 1e8, where I stopped; 205 in `consortium` mode |

The recoveries are `experiments/private_training/recoveries.py`. Few normalized steps already defeat most of them, so the membership
test is the one that shows the noise's effect.

### Review by a second model

A model that did not write the code reviewed it. No person has.

**Sources.** The papers' proofs could not be opened, so the statements were compared and the steps derived again.

| Result | Opened | Derived or computed again |
|---|---|---|
| G | Third-party quotations of Corollary 2.13 of Dong, Roth and Su, which have the same formula | Integrating the two densities numerically gives mu² = 2.34563. It also gives the clusters' epsilons of 0.6878, 1.2426 and 5.3519, rounded up, and the 12.1, 21% and 4.7% of docs/privacy.md |
| F | The abstracts of arXiv 2210.17520 and 2209.15596. The first states a filter with the parameters of nonadaptive composition | Fix two neighbours. Given the past, release t differs only along one direction, by m_t <= mu_t deviations. So it can be simulated from the next interval, of length m_t², of a Brownian motion with drift 0 or 1. The intervals end by time mu², where the motion's value is sufficient: N(0, mu²) against N(mu², mu²), which is mu-GDP |
| The sampler | An excerpt of RandomLib's description of Karney's algorithm (`ExactNormal`) | Trial n succeeds with probability (2k + x)/2^17 × x × 1/n, the early acceptance is a failure of trial 1, and the complement is the floor of a negative value. The table's integer arithmetic, repeated for all 3,072 bins, is 2^-107.7 from the 80-digit weights in total variation, tail included. So 2^-100 holds |

No defect was found in the sampler, the bounded sum, the accountant, the order of a charge or the witness. For crashes, refusals, empty
rounds, reverts, restores, a next study, downloads, encodings, timing and DDP, that rests on the code and its existing tests.

**Defects.** Steps 2, 5 and 7 did not hold. Each defect was reproduced on a local cluster with synthetic patients.
python/tests/test_private_isolation.py has a test of each. An effect is one added patient's, among 100, as a multiple of the bound.

| Defect | Before | Now |
|---|---|---|
| A module's list, dictionary, array, helper object or private flag was not restored | Effect 103 to 113 | 0.999. Preparing 151 modules for a patient takes 0.38 ms instead of 0.04, in one run |
| Seeded `random`, `numpy.random` or a module's generator was one stream for all patients | Effect 4.3 to 4.7 | 0.999 |
| A local validation between rounds left its records in a non-persistent buffer | Effect 79 | Refused |
| A LoRA delta is a noisy B times the site's own A, which may come from data | A record planted in A had a cosine of 1.00 with the published change | A is drawn again; −0.01 |
| The step raised an error if no patient had a gradient, or if one patient's callback raised an exception | With a hinge loss, a site of 100 patients was absent and one of 101 took part | Both are logged, and the site takes part |
| The step raised an error if the noisy census chose only frozen experts | 17 uncharged errors in 30 attempts, each with new noise | None. Only trainable experts are chosen |

**What remained** then, from reading the code. [The worker](private-worker.md) has since removed the first three:

- A step stops if every patient's pass fails. That depends on the cohort, but otherwise a typing error would spend the budget on noise.
- A helper's own helpers, closures and globals are not restored. A plain attribute that a pass between rounds has changed is not detected.
- A collective operation in the model mixes the patients of different ranks. Only SyncBatchNorm's is refused.
- The cluster sets the deadline, so it can cause an overrun and learn the passes' duration to within one period.
- A site that skips a campaign is absent one round before that charge is witnessed. A rollback in between repeats one noisy bit.
