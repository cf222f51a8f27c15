# UA1: A revert makes outliers of sites that follow the configured learning rate

**Found by.** A model, as tester.

**Promise.** docs/merge.md, outlier rule 7: no site loses a round to a rise of `learning_rate` in `training_config` (CORE-28, CORE-29).

**Symptom.** The operator raises the rate 100 times, at once or as a warm-up over three rounds (`--warm-up`), and reverts to an early
version. The first 3 of 10 sites are refused as `outlier`. Without the revert none is.

**Cause.** `find_previous_rate` in `crates/ledger/src/outliers.rs` reads the round before the open one, which `republish_version` in
`rounds.rs` has removed. `record_revert` also lowers the figures to those of the target, without the rate that they were trained with. By
reading, a restore and an early release of the latest round on full disks remove that round too.

**Script.** `tests/known_bugs/recovery/configured_rate_refuses_sites_after_revert.py`.

**Fix.** From feature level 4 on, each site's figures and each round's references are stored with their rate, and each peer is scaled from its
own rate. A revert lowers the rates with the figures. The rate with which a round opened outlasts its release and a restart of its period.
The restore and the early release were both reproduced. [UJ1](bug-UJ1-rise-in-empty-first-round.md) remains.

**Tests.** Case UA1, and the `configured_rise_*` tests in `crates/ledger/tests/ledger/outliers.rs`.

**Cost.** The ledger and a backup hold one more number for each site, and two for each recent round. References from feature level 3 have no
rate, so a revert to them takes the first rate that was recorded after the upgrade.
