# RC5b: a backup by 0.2.0 of a 0.3.0 cluster lacks the privacy records

- **Found by:** A model, as the remainder of RC5.
- **Symptom:** The restored cluster has no site's declared mode or witnessed charge count until that site declares it again. The sites' own
  records of their budgets are intact.
- **Cause:** Release 0.2.0 omits `site_privacy` from the index, and nodes of 0.3.0 do not refuse it.
- **Why it is open:** Both programs are released, and no other part of the backup has these records. Nodes of 0.3.1 refuse such a backup.
- **Test:** Case RC5b, which is expected to fail.
