# F20: a cancelled input was merged instead of its correction

**Found by.** A model, as tester of the site client.

**Symptom.** After a restart, `resume_submissions` committed either of the two.

**Cause.** Spools of one base were resumed in the order of their nonces.

**Fix.** The site records the latest input of a base that has several. A replaced one is never uploaded by a resumption,
and only asks for its verdict.

**Test.** `only_the_input_that_was_submitted_last_is_resumed` in crates/client/tests/simulated/stored_state.rs.
