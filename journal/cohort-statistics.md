# Cohort statistics, AUROC, trackers and the officer's report

Written and tested by a model. All patients are synthetic.

## Problem

Release 0.3.1 (565a8f95) could report only means over patients, of a model. A study could not count its cohort, compute an AUROC or follow
its metrics in a tracker, and a privacy officer had a text log. Nothing here has a figure for 0.3.1, which had none of it.

## Where the sums are stored

| Option | Cost |
|---|---|
| A ledger command, a route and a record of their own | A new field in backups and restores, a route in the agent's allowlist, and up to 64 KiB for each site in every snapshot |
| A field of `MetricReport` (chosen) | Three edits in the ledger. Archive, backup, retries and studies work as for metrics |

The price is that a statistic belongs to a version, so `moefed statistics` reads every evaluated version's record, and counts each site once for a
name and a definition. Statistics have limits apart from the 64 metrics, or they could make the cluster refuse an evaluation that is already charged.

## One patient's vector

Every cohort statistic is a histogram. A mean splits the patient between two bins at its bounds, which has the same variance as a count and a
centered sum with half of the budget each. So one function has the bound: weights that are not negative and total at most 1.

Steps cost a share of what a patient has left, which would weight returning patients less and bias a count. A statistic costs a fixed amount instead.
Its identity is the name and the definition. Comparing the cohort with the earlier one would make the charge depend on the patients.

I had not expected statistics to harm later evaluations. Spending 2% moves every patient from the cost level 0.99 to 0.495, which by calculation
adds up to 41% to an evaluation's noise. There are now levels at 0.88 and 0.44.

## A cost that patients cannot pay

A patient's weight is the square root of the paid cost over the charge's `max_cost`. A study's reservation capped the first and not the second, so the fourth
open study counted 5,000 new patients as 3,220, with a standard error of 9. A study's limit did the same to returning patients.

| Option | Result |
|---|---|
| Cap `max_cost` by a new patient's reserved amount | The second call still gives returning patients a weight of 0.71 (calculated) |
| Reserve the statistics' cost | The three other studies have left 1/8, and the call costs 0.15 |
| Cap it by the amount of a patient who was in every charge (chosen) | That amount is public, and each reservation now has it. The noise grows and is declared |

If that patient has under 1/64 of the cost, the cap is a new patient's, or one exhausted cohort would leave only noise for every later one. The site then warns.
An evaluation's `max_cost` has the new patient's cap, and its `min_cost` now accounts for the reservation and the held charges, so unequal costs make it measure a common one.

## The AUROC's estimator

`experiments/score_histograms/estimators.py` draws 1,000 studies (200 at 400 sites) with a true AUROC of 0.85, ten unequal bins, and the default noise of
7.7 in each site's count. A cell has the bias and the root mean square error, against scikit-learn on the exact scores.

| Sites, patients at each, positives | No noise | Raw sums (chosen) | Clamped at each site | Clamped after pooling | Isotonic projection | Mean of the sites' AUROCs |
|---|---|---|---|---|---|---|
| 1, 1,000, 20% | -0.005 | -0.001, 0.055 | -0.030, 0.047 | -0.030, 0.047 | -0.010, 0.046 | -0.001, 0.055 |
| 20, 200, 20% | -0.006 | 0.000, 0.058 | -0.139, 0.141 | -0.033, 0.050 | -0.010, 0.049 | -0.047, 0.067 |
| 20, 1,000, 20% | -0.006 | -0.006, 0.013 | -0.031, 0.032 | -0.009, 0.013 | -0.006, 0.013 | -0.003, 0.012 |
| 20, 1,000, 3% | -0.011 | -0.012, 0.047 | -0.011, 0.021 | -0.007, 0.037 | -0.014, 0.045 | -0.123, 0.140 |
| 400, 200, 20% | -0.006 | -0.006, 0.014 | -0.140, 0.140 | -0.009, 0.014 | -0.007, 0.013 | -0.048, 0.049 |
| 400, 200, 3% | -0.011 | -0.019, 0.058 | -0.045, 0.045 | -0.010, 0.041 | -0.020, 0.054 | -0.322, 0.323 |

Clamping at the sites has a bias that no number of sites removes. It wins one row only because its false patients happen to lie above most negatives.
Clamping after pooling and the projection have up to 30% less error than the raw sums, but the bias of clamping depends on the scores' distribution (-0.048 with shifted
logits), and neither has a simple standard error. The raw sums' bias stays that of the bins, and their error is declared: a unit test finds the declared variance within 12%.

Equal bins fail on a rare outcome, whose scores are nearly all in the first: with 3% positives, 10 equal bins lose 0.151 and 20 lose 0.080. Eight unequal bins lose
0.027 and ten 0.011, for 18% more noise.

The limit is the budget: an evaluation has 1/42 of a campaign, and each site adds its whole noise. The error is about 10 times the square root of the sites, over
the pooled positives. A last evaluation with the budget of 25 would have a fifth of it, and the schedule has no such charge yet.

## Calibration

A bin's midpoint is not its mean score, so a third row sums the offsets from the midpoint. It takes 10% of the budget, and adds 5% to the AUROC's noise.
For 20 sites of 200, the calibration error's bias was:

| Estimator | Calibrated model | Logits shifted by 1 |
|---|---|---|
| Sum of the gaps' magnitudes | +0.052 | +0.025 |
| Less the noise's expected magnitude | -0.005 | -0.036 |
| Root of the squared gap less its variance (chosen) | +0.017 | -0.001 |

## Trackers

TensorBoard's format and MLflow's API are written directly, so no Python package is needed. A state file could disagree with its tracker after a
crash or a lost response, so the follower reads the tracker back instead. A mean changes until four later versions exist. Waiting for that would delay
it by an hour, and the last four until the backup. It is written once two polls agree, and corrected if it changes.

`python/tests/test_tracking.py` reads with TensorBoard 2.22, and passed against a real MLflow 3.19 server on SQLite, behind a proxy that loses one response of each kind.
A running TensorBoard server showed the corrected values with both of its loaders, also after a restart of the follower.
CI uses a model of that API. HTTPS and authentication were not run against MLflow.

## The reports

The cluster records no audit's result, and one audit downloads a whole round, so the study's report runs only those that `--audit` names. Approvals, exclusions
and the epsilon of one study never leave a site, so only the site's report has them.
