# QC4: renewal reads unrelated description (open)

**Found by.** A model, as tester.

**Symptom.** `renew-certificates` refuses a directory of release 0.3.0 because of a `cluster.toml` that never provisioned it.

**Cause, by reading.** the default path in crates/provision/src/description_path.rs:34. Possible fix: use the default only if it names the
inventory's nodes.

**Fix.** There was no time to try one.

**Test.** Case QC4 of tests/known_bugs, expected to fail.
