# XB4: an evaluation fails while a background upload awaits its witness

- **Found by:** A model, as tester.
- **Promise:** PY-07: the loop outlasts outages.
- **Symptom:** `evaluate_patients` after `submit_in_background` raises `InvalidInputError: the patients' budgets are not witnessed` if the
  cluster answers later than the evaluation ends.
- **Cause:** The upload's `begin_witness` in crates/client/src/privacy/budgets.rs sets `WitnessState::Unknown` until the response, and
  `commit_charge` refuses that state. `evaluate_version` in python/moefed/torch/loop/private/round.py does not wait for the witness.
- **Script:** tests/known_bugs/privacy/evaluation_during_background_upload_fails.py.
- **Fix:** The first charge after a step's upload has begun waits for the witness, before its passes. A lock orders the witness requests.
- **Test:** Case XB4.
- **Cost:** One more request for an evaluation after `submit`.
