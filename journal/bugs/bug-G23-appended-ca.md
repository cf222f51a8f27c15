# G23: an appended CA with a byte order mark was ignored

**Found by.** A model, as tester of the clients.

**Symptom.** `UnknownIssuer` after `cat saved-on-windows.pem >> ca.pem`.

**Cause.** Only a leading mark was removed.

**Fix.** Every mark is replaced by a line break.

**Test.** tests/known_bugs: case G23.
