# OB1: a restored cluster witnesses a charge that the site then refuses

- **Found by:** A model, as the remainder of finding 19 of [the independent check](../independent-check.md).
- **Symptom:** The record is rolled back during one study's hold, and the cluster is restored. The site rightly sends nothing. With the latest
  record back, the cluster answers "has 2 charges, and lacks charge 2", so the site still sends nothing. No budget is refunded.
- **Cause:** The holding study creates a second head with the lost charge's count, and offers it before it compares it with the head beside the
  key. The restored cluster accepts it, and then refuses the original.
- **Why it is open:** It was found after the last change of the product. `begin_witness` should make that comparison before the offer. A second
  restore of the cluster ends it.
- **Test:** `test_latest_record_continues_after_a_rollback_during_a_hold`, which is expected to fail.
