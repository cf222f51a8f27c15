# D7: A voter that restarted beside a full disk never rejoined

Found by a model, as tester of disks and membership. Nothing committed, and `cluster resume` reported success. H12 is
the same bug.

**Cause.** The full voter answered heartbeats, so the restarted one kept asking a leader for a fence that could not
commit. A resume did nothing while there was a leader.

**Fix.** A fence that takes 1.5 s is raced by the poll, which the model check permits at any time. A resume succeeds
only after a commit. A node that cannot write counts as failed after `replace_node_after`.

**Test.** `returning_voters::a_follower_restarts_beside_a_voter_with_a_full_disk`,
`a_resume_succeeds_only_if_the_ledger_commits_afterwards` and
`disk_placement::voter_that_cannot_write_its_ledger_is_replaced`.
