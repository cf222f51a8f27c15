# G7: a comment became the header

**Found by.** A model, as tester of the clients.

**Symptom.** Another column's values became the sites.

**Cause.** The header was searched before comments were filtered.

**Fix.** A comment is no header, unless no other row is, as with `#id,site`.

**Test.** tests/known_bugs: case G7. crates/provision/tests/site_list.rs has further variants.
