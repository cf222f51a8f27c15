# O1: a revert stopped every node, and again at each restart

- **Found by** models, as testers of operations, client histories (H6) and the API (A3), and as reviewer (R1).
- **Symptom.** With `best_metric` set, a revert panicked in the state machine. While such a revert waited for a round, a backup failed.
- **Cause.** A search kept the score of a version that had been released since the last publication. The revert selected it, the next
  publication removed the score, and the search then indexed it.
- **Fix.** From feature level 4 on, a revert selects among retained versions. At level 3 the search selects again at exactly the point
  where 0.3.0 panicked, so every other log gives the same bytes, and a stopped cluster continues. A panic now also ends the process
  before it unwinds; one node had served a partly updated ledger for 10 s. The exception is a panic in an API request, because the
  client would repeat that request on every other node.
- **Test.** `revert_selects_a_retained_version_if_the_last_publication_released_a_better_one`;
  `revert_that_stopped_release_0_3_0_is_completed`, with the released binary; `enabled_exit_follows_every_panic_that_is_not_tolerated`.
  crates/ledger/tests/ledger/random_commands.rs runs all commands together. On 0.3.0, 17 of its first 500 seeds failed: 15 at the
  revert and 2 at the backup. `MOEFED_LEDGER_SEEDS` sets the number of seeds.
