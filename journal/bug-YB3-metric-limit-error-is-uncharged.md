# YB3: the patients decide an uncharged error for the limit of metrics

- **Found by:** A model, as tester.
- **Promise:** PRIV-03 and PRIV-06: a decision that follows from noisy sums is charged.
- **Symptom:** Two sites report 64 metrics and evaluate one more. If the patients have it, 3 of 3 calls raise `InvalidInputError`, and
  epsilon stays 0.6878. If they lack it, the call is charged and returns. So the patients decide whether a script reaches its step, and each
  repetition draws new noise without a charge or a limit.
- **Cause:** Since the fix of XB2, `charge_report` in crates/client/src/site/private_release.rs counts the metrics that passed the noisy
  threshold, before `commit_charge`. `evaluate_version` in python/moefed/torch/loop/private/round.py does not check the names in `bounds`
  with the earlier ones before the passes.
- **Script:** tests/known_bugs/privacy/metric_limit_error_is_uncharged.py.
