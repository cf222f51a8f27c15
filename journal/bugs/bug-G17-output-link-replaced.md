# G17: an export replaced a symbolic link

**Found by.** A model, as tester of the clients.

**Symptom.** The link's target kept the old version.

**Cause.** The rename went to the link itself.

**Fix.** The writer resolves links first, and refuses an output that is not a regular file.

**Test.** `export_to_a_symbolic_link_replaces_its_target` in crates/checkpoint/tests/checkpoint/export.rs.
