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
- **Fix:** Before the passes, the names in `bounds` are counted with the version's charged metrics. An invalid name had the same defect,
  and `check_bounds` now refuses it.
- **Test:** Case YB3, and `test_invalid_metric_name_is_refused_before_any_pass`.
- **Cost:** A name beyond the limit is refused even if its metric would have been withheld. Python repeats the protocol's two limits.
