# D2: A burst of begins released history on mostly free disks

Found by a model, as tester of disks and membership. A large begin after 80 small ones got 507, and old versions were
released. H13 is the same bug.

**Cause.** Each recent begin was charged at the size of the current one, and one refusal counted as full disks.

**Fix.** Recent begins are charged at their own size. The leader acts only on a deficit that the nodes measure for 1 s
(3 s for versions). It applies releases to a copy of the ledger until the deficit is covered, and releases nothing if it
cannot be.

**Test.** `full_disks::burst_of_small_begins_leaves_space_for_a_large_one` and
`history_is_kept_if_the_shortage_is_brief_or_no_release_can_end_it`.
