# UC2b: a submission of an older base gets no verdict if its record of receipts is lost

- **Found by:** A model, as the remainder of UC2.
- **Symptom:** After the restore of a damaged backup, `submit` fails with `released`, and a resumed submission stays in the spool.
- **Cause:** The node read only the record of receipts, although each round's record lists its contributions.
- **Fix:** The node searches the records of the rounds that could count the submission, which are at most 18 and must all be published.
- **Test:** Case UC2b.
- **Cost and limits:** Such a receipt lacks `max_epsilon`, and an earlier refusal for another reason becomes `stale_base` or `duplicate`.
  See also UC2c.
