# UA1: A revert makes outliers of sites that follow the configured learning rate

**Found by.** A model, as tester.

**Promise.** docs/merge.md, outlier rule 7: no site loses a round to a rise of `learning_rate` in `training_config` (CORE-28, CORE-29).

**Symptom.** The operator raises the rate 100 times, at once or as a warm-up over three rounds (`--warm-up`), and reverts to an early
version. The first 3 of 10 sites are refused as `outlier`. Without the revert none is.

**Cause.** `find_previous_rate` in `crates/ledger/src/outliers.rs` reads the round before the open one, which `republish_version` in
`rounds.rs` has removed. `record_revert` also lowers the figures to those of the target, without the rate that they were trained with. By
reading, a restore and an early release of the latest round on full disks remove that round too.

**Script.** `tests/known_bugs/recovery/configured_rate_refuses_sites_after_revert.py`.
