# QC3: interrupted rotation blocks restore (open)

**Found by.** A model, as tester.

**Symptom.** After a rotation of `operator` without a response, neither `rotate-token` nor `backup restore` works on empty nodes.

**Cause, by reading.** `bootstrap-tokens.json` has retired admin.toml's token; only `rotate-token` tries the pending one, and only after a
401 (crates/cli/src/commands/account.rs:132), which an empty node never sends.

**Fix.** There was no time to try one.

**Test.** Case QC3 of tests/known_bugs, expected to fail.
