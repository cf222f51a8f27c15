# X7c: A revert trusts the payloads that a replica does not read within 2 s (open)

**Found by.** A model, as the remainder of X7b and ZC1b.

**Symptom.** With a large model or slow disks, a revert can publish weights that are corrupt on every replica.

**Cause.** The verification runs within one request, so it has a timeout. A replica of an earlier release counts as having all the rest.

**Tried.** Reading every record made case O8 time out; see X7. A fix needs a verification that continues across the client's retries,
which was not attempted.

**Test.** `damaged_stores::revert_verifies_the_payloads_that_slow_disks_do_not_read_within_the_timeout`, which is expected to fail.
