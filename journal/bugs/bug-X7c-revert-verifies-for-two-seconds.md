# X7c: A revert trusts the payloads that a replica does not read within 2 s

**Found by.** A model, as the remainder of X7b and ZC1b.

**Symptom.** With a large model or slow disks, a revert can publish weights that are corrupt on every replica.

**Cause.** The verification runs within one request, so it has a timeout. A replica of an earlier release counts as having all the rest.

**Fix.** A replica reports which blobs it has yet to read, and the revert gets a retryable 503 until each changed stripe has a verified copy.
The replica remembers its intact blobs until the next action, or for 5 minutes without a request, so the retry continues. The replicas of
a stripe begin with different stripes. For a replica of an earlier release, the node that fetches the blobs remembers them.

**Test.** `damaged_stores::revert_verifies_the_payloads_that_slow_disks_do_not_read_within_the_timeout`.

**Cost.** A revert takes as long as the nodes together need to read the changed weights once. If that exceeds `--timeout`, the command must
be repeated.
