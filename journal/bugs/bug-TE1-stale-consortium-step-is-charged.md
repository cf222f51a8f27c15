# TE1: a stale private step of a `consortium` site is charged

- **Found by:** A model, as tester, as a lead.
- **Promise:** docs/private-training.md: a pass that no round would accept is withheld.
- **Symptom:** Two rounds close during `train_patients` of a `consortium` site. Its patients are charged, and the step is refused.
- **Cause:** Only `OverrunTracker` predicted the refusal, and only `differential` mode has one.
- **Fix:** In the other modes, the site queries the round between its last pass and the charge.
- **Test:** `test_stale_step_of_a_consortium_site_is_not_charged` in python/tests/test_private_release.py.
- **Cost:** One request for each step. Without an answer in 10 s, the step is charged as before.
