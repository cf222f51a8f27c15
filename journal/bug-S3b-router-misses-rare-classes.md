# S3b: after private training, the router rarely selects the experts of rare classes

**Found by.** A model, when it measured the accuracy tables again.

**Symptom.** On seeds 101 and 102, the rare classes score 39% and 7% if the router selects, against 68% and 79% in 0.3.0. The same
models score 95% and 90% if the task selects, so the experts are trained and the router is not.

**Probable cause, by reading.** A router's row has 0.3 times its expert's rate, and two fixes lowered the rates: DP19's limit of 0.2 over
the campaign's greatest gradient norm, and `MAX_OWN_NOISE_STEPS` of 2.5 instead of 20. The 40 steps are then too short to separate the rows.

**Open.** No fix was tried, and no measurement confirms the cause. A run with `--max-rate 40` would separate the two limits; on one core it
did not end within 200 s. Select reserved experts by task.
