# G9: `add_callback` trained three passes

**Found by.** A model, as tester of the clients.

**Symptom.** The site's weight in the merge tripled.

**Cause.** `on_init_end` runs only for the constructor's callbacks.

**Fix.** With the default number of epochs, the callback also stops at the first epoch's end.

**Test.** tests/known_bugs: case G9.
