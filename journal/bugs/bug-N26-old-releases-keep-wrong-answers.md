# N26: old releases and feature level 1 keep wrong answers

- **Found by** a model, in the review of documented limits.
- **Symptom.** At level 1, two concurrent changes of the settings succeed, and one is lost. A 0.1.0 site shows `accepted` for
  discarded rounds. A 0.2.0 client's delayed retry of a metric replaces a later report.
- **Cause.** The old formats lack the fields. At level 1 a node checks `expected_settings` before the proposal, not in the ledger.
- **Fix.** At level 1, a node forwards the update to the upgraded node with the lowest id that has a quorum. That one checks the
  condition and proposes the entry under a lock (crates/server/src/settings_updates.rs).
- **What remains.** An entry of level 1 cannot carry the condition, since 0.1.0 must apply it alike. A change can still be lost if an
  old node receives the request, or if the serializing node fails or loses its quorum between two concurrent updates. The other two
  symptoms are in released clients, and need an upgrade of the site.
- **Test.** Case N26 of tests/known_bugs.
