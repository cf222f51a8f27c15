# ZC1: revert trusts unreachable node (open)

**Found by.** A model, as tester.

**Symptom.** ZC1: a replica that does not answer counts as having the weights, so a revert publishes deleted weights (CORE-12).

**Cause, by reading.** crates/server/src/shard/version_check.rs:43 maps every error (connection refused, timeout) to "present", not only an
old release's refusal.

**Fix.** There was no time to try one.

**Test.** Case ZC1 of tests/known_bugs, expected to fail.
