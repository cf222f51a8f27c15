# YB6b: an evaluation after submit reveals the script's time to load its patients

- **Found by:** A model, as tester, as a part of YB6.
- **Symptom:** A `differential` script loads its held-out patients between `submit` and `evaluate_patients`. The report is later by that time.
- **Cause:** The window of an evaluation after a release starts with the call.
- **Tried:** Only the fix of YB6. A window from the release time was rejected without a trial: the upload of `submit` can outlast it, so
  evaluations that are punctual today would overrun. The witness request would also still show the time of the call.
- **Test:** Case YB6b, which is expected to fail.
