# F23: a node of the previous study served its layout

**Found by.** A model, as tester of the site client.

**Symptom.** New sites wrote the second study's weights in the first one's shapes.

**Cause.** `/v1/model` and `/v1/cluster` need no quorum, and nothing tied them to the current round.

**Fix.** The site fetches the round with them, and repeats all three until they agree. Cost: one more concurrent
request, once for each study.

**Test.** `layout_of_another_study_is_fetched_again` in crates/client/tests/simulated/stored_state.rs.
