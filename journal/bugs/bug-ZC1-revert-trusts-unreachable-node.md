# ZC1: A revert counted an unreachable replica as having the weights

**Found by.** A model, as tester.

**Symptom.** With a version's segments deleted on every replica and one node just crashed, a revert published it (CORE-12).

**Cause.** The check before a revert mapped every RPC error to "present".

**Fix.** Some replica must confirm each stripe. [ZC1b](bug-ZC1b-revert-trusts-previous-release.md) covers replicas of
earlier releases. If no replica of a stripe answers, the revert gets 503.

**Test.** `damaged_stores::revert_does_not_count_a_replica_that_has_not_answered`, and case ZC1.
