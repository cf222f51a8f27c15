# S3b: after private training, the router rarely selects the experts of rare classes

**Found by.** A model, when it measured the accuracy tables again.

**Symptom.** On seeds 101 and 102, the rare classes score 39% and 7% if the router selects, against 68% and 79% in 0.3.0. The same
models score 95% and 90% if the task selects, so the experts are trained and the router is not.

**Cause.** A clinic raises its reserved rows mainly along its mean input, where the step is damped to a quarter, and rows have 0.3 of the
rate. The rows then end level with the hospitals' best row, so a small change of either decides. The lower limits of DP19 and S12 do not
change the clinics' rate, only the hospitals'.

**Given up.** These are one-process simulations of the update rule on seeds 101 to 104, not runs through a cluster. Accuracy in percent:

| Variant | Rare | Common, mean | Common with inputs shifted by 1, seeds 101 and 102 |
|---|---|---|---|
| Shipped | 29, 54, 2, 1 | 91.1 | 68, 78 |
| Without the limits of DP19 and S12 | 26, 80, 0, 13 | 92.9 | |
| Reserved rows at their experts' whole rate | 74, 87, 84, 58 | 87.6 | 64, 55 |
| The same, only across the mean input | 14, 39, 2, 4 | 91.1 | 68, 77 |
| Reserved rows without damping | 93, 88, 97, 88 | 87.1 | |
| Three times the router's loss | 33, 88, 3, 5 | 90.1 | |

Every variant that helps also routes other sites' tokens to the reserved experts, and those sites cannot lower the reserved rows. That
costs all hospitals up to 23 points with uncentered inputs, which is worse than the bug. Select reserved experts by task.

**Test.** `test_router_selects_the_reserved_experts_for_rare_classes` in python/tests/test_private_rare_classes.py is expected to fail. With
three sites, 15 steps and seeded noise, the rare classes score 92% by task and 42% by the router, or 93% if the clinic's step is not damped.
