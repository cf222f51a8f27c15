# G6: an unclosed quote dropped sites

**Found by.** A model, as tester of the clients.

**Symptom.** Provisioning exited with 0 and wrote 2 of 4 kits.

**Cause.** The csv crate accepts an unclosed quote, and the ignored cell took the following rows.

**Fix.** A cell with a line break must appear in the file as one correctly quoted field. Otherwise the error names its line.

**Test.** tests/known_bugs: case G6. crates/provision/tests/site_list.rs has further variants.
