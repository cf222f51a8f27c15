# SA5d: a retrained expert keeps its word counts

**Found by.** A model, while fixing SA5c.

**Symptom.** As SA5c, for one expert that is restored to the base without the others.

**Open.** The experts share one meter. One for each was not built: it would sort every pass's words, and keep their snapshots,
once for each expert. Resetting the shared meter caused SA5.

**Test.** `test_router_that_trains_again_from_the_base_has_only_its_later_words[experts.0]`, expected to fail.
