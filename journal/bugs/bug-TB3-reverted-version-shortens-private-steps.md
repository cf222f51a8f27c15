# TB3: a reverted version shortens the rest of a private campaign

- **Found by:** A model, as tester.
- **Promise:** PY-07: after a revert, the loop continues from that version with new optimizer state.
- **Symptom:** A `differential` site takes one step on a harmful version. After the revert, its step has the norm 0.373, and that of a new
  site with the same patients and weights 0.611. Without the harm both are 0.611. The steps cost the same budget.
- **Cause:** `SiteEstimates.update_max_gradient_norm` (python/moefed/torch/loop/private/estimates.py) keeps the campaign's greatest norm,
  which limits the rate. Unlike the momentum's `series` in round.py, the estimates ignore `republished_version`. By the code, the same holds
  for the norms, mean inputs and routing of a census on the reverted version.
- **Script:** tests/known_bugs/privacy/reverted_version_shortens_later_steps.py.
- **Fix:** The greatest norm is stored with `republished_version`, and starts again when that changes, like the momentum.
- **Test:** Case TB3.
- **Cost and limit:** After a revert or a restore, a site has the rate of one that joins then. The census is kept, because repeating it
  would spend budget; every step measures the routing again.
