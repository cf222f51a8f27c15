# One test for the dashboard's alarms

Written by a model. All series are synthetic.

## Problem

The page had two rules with seven constants: relative steps for exact reports, and five-report means for private ones, whose noise it
estimated from consecutive differences. A steep early fall inflated that estimate, so a later rise was missed. A fall at every site blamed
the two that crossed the threshold first. Sampling noise passed for a trend, and only the selected metric was judged.

## Design

A private report now declares the deviation of its noise (feature level 5). That is a function of released values, so it costs no privacy.
The archive appends the deviations to a row's values, where an earlier release ignores them, so its format version stays.

One function tests a group of sites. A group of one gives "this site is getting worse", and the group of all gives "the model is worse
everywhere". It counts sites instead of averaging them, so that one large site cannot speak for the model. The threshold never falls below
one standard error, because a fluctuation of the model is common to all sites and does not average out.

## What was tried

`experiments/dashboard_alarms/measure.mjs` gives the share of 200 studies of 13 sites and 40 versions with any finding.

| Series | Declared noise, sampling error, and the site's own upper quartile | With the median scatter of all sites (chosen) |
|---|---|---|
| Flat, declared noise of 0.3; also at 400 sites (10 studies) | 0% | 0% |
| Flat, undeclared noise of 0.3 | 6% | 1% |
| Flat, exact, twice the assumed sampling error | 60% | 0% |
| Falling, exact, 2,000 records, noise of 0.05 | 15% | 0% |
| One site rises by 0.1 for 11 versions, declared noise of 0.1: named | 99% | 96% |
| The same with a noise of 0.2 | 45% | 36% |
| All AUROCs fall from 0.92 to 0.71: the model, one version later | 100% | 100% |

My first guess was that a report's record count bounds its sampling error. It does not when the model itself fluctuates, and a site's own
scatter is unknown for its first ten reports, which is when the false alarms came. Pooling the second differences of all sites gives an
estimate after three versions. It also made the list of private sites unnecessary.

A rise of 1.1 under a noise of 0.2 is found in only a third of the studies at that moment. That is the price of no alarm among 400 sites.

## A missed label shift

The system test with shifted labels failed once in 24 runs. Ten recorded runs gave the true accuracies, and 2,000 draws of the declared noise on
each gave the verdicts. The site's accuracy fell from 0.78 to 0.09 under a noise of 0.04, and the page said nothing in 2.4% of the draws. Its scatter
came from ten second differences, two of which held the fall itself, and a margin of 60% then tripled the error.

| Own scatter of a series with declared noise | Wrong verdicts of 20,000 | A rise under a noise of 0.2 is named | False alarms at a site, if the model fluctuates by twice the noise |
|---|---|---|---|
| With the margin | 480 | 37% | 8% |
| Without it (chosen) | 2 | 59% | 15% |
| Divided by it | 6 | 75% | 26% |
| Ignored | 6 | 79% | 77% |

The test is unchanged. What remains, about 1 run in 5,000, is mostly a second site's noise, which gives "worse everywhere".

## The plot

Clipping the axis to the central 98% of the values drew a falling site as a level line. The axis now covers every value, and becomes
logarithmic when they span a factor of 50. The mean's line was limited to "complete" versions, so it ended when a site left for good. Now every
version is on it, and a step is marked when the change of reporters explains more of it than the mean's standard error.
