# VB8b: The leader confirmed a hold whose expiry it had already proposed

**Found by.** A model, in the review of VB8.

**Symptom.** With slow ledger disks, a renewal just after the expiry got 204, and the version was then released (API-08).

**Cause.** The confirmation waited 500 ms and passed a read barrier, which does not cover an entry that is appended but not committed.

**Fix.** Confirmations and the controller's decision share a lock. The controller reads every confirmed hold, and a request for a version
whose expiry may yet commit gets a retryable 503.

**Test.** `holds::hold_is_not_confirmed_while_slow_disks_delay_the_commit_of_its_expiry`.

**Cost.** None.
