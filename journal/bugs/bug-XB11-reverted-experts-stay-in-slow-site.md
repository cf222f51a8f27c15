# XB11: a site on a slow downlink keeps training with reverted experts

- **Found by:** A model, as tester.
- **Promise:** PY-07: the loop follows a revert. PY-08 and its message: the round after a skipped one starts from the published weights.
- **Symptom:** A site downloads a harmful version, which the operator reverts. Experts outside its working set keep the harmful weights. Its
  training diverges, and three of three later rounds are `skipped`, with the same first experts as the working set. By the code, a site that
  does not diverge sends deltas that were trained beside the harmful experts.
- **Cause:** `_load_snapshot` in python/moefed/torch/loop/session.py loads cached experts from before `republished_version`. `_skip_round`
  in training_round.py does not update the routing history, so the working set never reaches them.
- **Script:** tests/known_bugs/privacy/reverted_experts_stay_in_slow_site.py.
- **Fix:** After a revert or a restore, the loop downloads every outdated expert once, before it trains. The routing history stores
  which remain.
- **Test:** Case XB11.
- **Cost:** A slow site can miss rounds for that download. It also makes one after an upgrade or a change of its mode, if the study has
  had a revert.
