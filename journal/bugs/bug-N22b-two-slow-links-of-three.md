# N22b: of three nodes, two with slow links are not named (open)

- **Found by** a model, as developer of the fix of [N22](bug-N22-slow-nodes-unrecognized.md).
- **Symptom.** Submissions wait for two nodes' links, and the status names neither node.
- **Cause.** Every copy between two nodes passes a slow link, so no node has a timely peer to compare with.
- **Still open.** No change was tried. The copies are late in the same way if all three links are slow, which is an overload and must name
  no node. A fix needs a measurement from a fourth host, such as a site.
- **Test.** `status_names_two_slow_links_of_three` in crates/server/tests/simulated/slow_links.rs is expected to fail.
