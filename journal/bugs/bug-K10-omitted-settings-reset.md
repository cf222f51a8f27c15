# K10: `update_settings` reset the settings that it omitted

- **Found by** models, as testers of the API and of the core.
- **Symptom.** An update of `round_duration` alone lowered `retained_rounds` from 10 to 2, which released versions.
- **Cause.** An omitted setting of release 0.1.0 decodes as its default.
- **Fix.** The node refuses an update in which an omitted setting would change, and names it. Filling in the current values was
  rejected: a retry could then become another command, and take effect twice.
- **Test.** `update_that_would_reset_an_omitted_setting_is_refused` in crates/server/tests/simulated/bad_input.rs.
