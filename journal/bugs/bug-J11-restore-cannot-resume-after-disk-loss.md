# J11: a restore could not resume after the first voter lost its disk

- **Found by:** A model, as tester.
- **Symptom:** The restore never completed if that happened before the first log entry was replicated.
- **Cause:** The other voters had stored the incarnation id without a log. The emptied voter drew a second id, and each side discarded the
  other's messages.
- **Fix:** A node that starts with an incomplete directory and no log has no id, like an empty one, and keeps its ballot. The first voter
  asks running nodes with another id and no log to restart before it draws one. Adopting their id was rejected: it may be that of the
  replaced cluster, whose disks would then not be fenced.
- **Test:** `voters_without_a_log_leave_the_incarnation_of_a_first_voter_that_lost_its_disk` in crates/consensus, and case J11.
- **Cost and limits:** A new peer method, `consensus/leave-incarnation`.
- **A first version of the fix** also dropped the id of a node that had a snapshot and no entries. Seed 2 of
  `five_changing_voters_survive_random_faults` found that.
