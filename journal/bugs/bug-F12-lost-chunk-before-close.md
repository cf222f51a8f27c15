# F12: a lost chunk was not resent while its round was open

**Found by.** A model, as tester of the site client.

**Symptom.** A sync sent nothing, and the round could not publish until the site returned.

**Cause.** The site looked its submission up only while a round was closing.

**Fix.** The round has the optional field `has_lost_chunks`, which also triggers the lookup.

**Test.** `sync_resends_a_lost_chunk_while_its_round_is_open` in crates/client/tests/simulated/submissions.rs.
