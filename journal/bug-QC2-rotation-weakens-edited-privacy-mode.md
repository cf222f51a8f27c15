# QC2: rotation weakens edited privacy mode (open)

**Found by.** A model, as tester.

**Symptom.** `account rotate-token` issues a `public` kit to a site whose kit was edited to `differential`, then deleted.

**Cause, by reading.** `authority/privacy/NAME.toml` is never refreshed from the kit (credentials.rs:105), and
crates/cli/src/commands/account.rs:146 omits the mode. The script accepts either fix.

**Fix.** There was no time to try one.

**Test.** Case QC2 of tests/known_bugs, expected to fail.
