# G8: errors in the list of sites named the wrong line

**Found by.** A model, as tester of the clients.

**Symptom.** With CRLF, CR or empty lines, the line was too low.

**Cause.** `csv::Position` is where the previous record ended, and counts only line feeds.

**Fix.** Line ends are normalized, and skipped empty lines are added.

**Test.** tests/known_bugs: case G8. crates/provision/tests/site_list.rs has further variants.
