# V1: replaced nodes acknowledge submissions

- **Found by:** A model, as tester of recovery.
- **Symptom:** Nodes that a restore had replaced returned with their disks and answered `accepted`: after a next study, after 3,000 rounds,
  or to a site with an updated kit that reached only them.
- **Cause:** A next study carried no former nodes, notices ended after 3,000 rounds, a notice lasted only until the process ended, and a
  site kept learned addresses although its kit named other nodes.
- **Fix:** `PreviousStudy` and backups carry the nodes. Notices never end, and a node stores the one that it got in `ledger/replaced`. A
  site discards learned addresses when its kit gains one that it does not know.
- **Test:** `operator_history::next_study_fences_replaced_nodes_and_they_stay_fenced_after_a_restart` and
  `site_with_an_updated_kit_does_not_fall_back_to_replaced_nodes` (end to end).
- **Cost and limits:** The leader tries each former node's address four times a second for good. Feature level 4. A site that gets its new
  kit before it first runs 0.3.1 keeps its learned addresses.
