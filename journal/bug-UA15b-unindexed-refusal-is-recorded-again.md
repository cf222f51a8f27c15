# UA15b: The repetition of a refusal that is not indexed counts as a new one (open)

- **Found by** a model, while fixing UA15.
- **Symptom.** As in UA15, for a refusal that precedes a site's latest 128 archived ones, or that was archived before the upgrade to feature
  level 4. The verdict stays the same, but it is listed again and counts toward the rate limit.
- **Cause.** `archived_late_refusals` is bounded, because a flooding site must add only bounded state. An upgrade does not fill it.
- **Tried.** The bounded index. A search of the archive by the node would be exact, but reads a record for each round since the base,
  at every stale begin. It was not built.
- **Test.** `refusal_that_left_the_index_is_not_recorded_again` in crates/ledger/tests/ledger/late_refusals.rs is expected to fail.
