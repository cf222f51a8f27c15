# A1: one invalid request stopped every node, and again at each restart

- **Found by** models, as tester of the API and as reviewer (R2).
- **Symptom.** A `training_config` with the key `$serde_json::private::RawValue` was committed, and no node could decode the entry.
- **Cause.** The leader checked only forwarded proposals, and the settings were validated after the decoding.
- **Fix.** The leader checks every proposal. Settings decode that key like any other, so the ledger refuses the command, also in the
  log of a stopped cluster. The key requires feature level 4, which the leader checks too, so it reaches no node of 0.3.0.
- **Test.** `settings_that_a_decoder_treats_specially_are_refused_by_every_node`; `settings_that_stopped_release_0_3_0_have_no_effect`,
  with the released binary.
- **Cost.** The leader decodes its own proposals once more. That was not measured.
