# SA5d: a retrained expert keeps its word counts

**Found by.** A model, while fixing SA5c.

**Symptom.** As SA5c, for one expert that is restored to the base without the others.

**Cause.** The experts share one meter of words. Resetting it for one of them caused SA5.

**Fix.** A second meter restarts whenever one of those tables alone is assigned earlier values. It applies to the tables that have
returned to the base alone, and the first meter to the others.

**Test.** `test_router_that_trains_again_from_the_base_has_only_its_later_words[experts.0]` in python/tests/test_table_rollbacks.py.

**Cost.** A router that reads word counts has three meters instead of two. Experts that restart at different steps have only the
words since the last of those steps.
