# UC2c: a submission gets no verdict if the records of its receipts and of its rounds are lost

- **Found by:** A model, as the remainder of UC2b.
- **Symptom:** `submit` fails with `released`. The loop warns, keeps the spool and continues.
- **Cause:** No remaining record shows whether the submission was merged.
- **Why it is open:** Either verdict could be wrong. Run `backup repair` with an intact backup.
- **Test:** Case UC2c, which is expected to fail.
