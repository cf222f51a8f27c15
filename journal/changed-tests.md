# Review of the tests that changed after 0.3.1

A model that wrote none of the changes compared the tests of 565a8f95 with those of 6ab41c7f. No person has. Its only edit restored the
timeouts in the last table, and it ran one test. A second model then restored three disk tests and added `old_backups.rs`, which the
tables include. Ids are those of `bugs/tests.tsv`.

| Part | How it was read |
|---|---|
| `determinism`, `tests/promises`, and the tests of `server`, `ledger` and `client` | The diff of the existing tests, without the new files and the ledger's `rounds.rs` and `study.rs` |
| The 36 retired cases | 33 docstrings, and a search for the mechanism and for a remaining test |
| 30 moved cases | Both versions: six random ones each of `nodes`, `rounds`, `restore`, `private_loop` and `own_loop` |
| 211 moved cases of `disks`, `nodes`, `rounds`, `outliers`, `api` and `sites` | A script compared their numeric literals. 22 of those that differed were compared line by line |
| All 726 mapped cases | A script checked that each named test exists |

**Not read:** the other moved cases, most helper functions of the sampled ones, the diffs of `python/tests`, `examples` and the `cli`
crate's tests, and later commits. No old bug was planted again, so nothing shows that a replacement fails on it. That matters most where
many cases share a test: 217 cases of the own loop map to 109 tests, and 52 cases map to `python/tests`.

The `--disks` and `--restores` simulations keep their seeds, faults and timeouts. **The server's disk tests did not all pass unchanged:**
seven were edited.

## Less strict, because a rule changed

| Test | Change | Rule, and what checks it now |
|---|---|---|
| `server`: `slow_uploads_of_several_sites_cost_no_history`, `upload_whose_first_chunk_is_slow_...` | A round's chunks are released at the begin | The begin admits or releases in one entry. Exactly one round and no version may be released |
| `server`: `begins_without_uploads_...`, `uploads_that_stop_after_one_chunk_...` | The next site waits 11 s first, and the first test has four begins instead of five | Stalled uploads expire by a lease, and cost history until then. The timeouts fall from 15 s to 2 and 4 s |
| `server`: `concurrent_uploads_that_fill_the_disks_halfway_...` | Waits 22 s before the close | The same. Until then, abandoned uploads can cost the latest round's audit |
| `server`: `full_disks_refuse_new_submissions_...` | The first begin after a publication is no longer refused | It must release the retained round. Only its chunks may get `disk_full`, for 5 s, during the deletion |
| `ledger`: `evaluations.rs`; TA9 | Reverted best versions stay on full disks | Best versions are never released. They must go once `best_metric` is `off` |
| `--restores`; 17 cases of `restore` | A revert or other action after the backup is not repeated | A restore keeps only token revocations, and lists the other commands |
| `client`: `stored_state.rs`, `operator_history.rs` | A discarded receipt stays `accepted`, and the history's tests are deleted | Receipts never change. `is_in_model` and `known_accounts.rs` check the new rules |
| OC4, OC5, UJ1b | The manifest declares its configuration | No test covers these faults for a site that declares none, and they remain there |
| `own_loop`; C15 | Scripts declare their shared modules. C15 is retired | An undeclared program must be refused, and a declared one withhold. The rows' order is the script's obligation |
| Two tests of `links.rs`; 13 retired cases | Deleted | Programs before 0.3.1 are unsupported. `tests/system/upgrades` opens the recorded data of each release |
| 12 retired cases of the private loop | Deleted | It has no ranks, observes no outside pass and does not inspect `sys.exit`. No test covers an orphaned child process with an open `Site` (PB4, PD7, OB12) |
| PD2 | Retired | An export refuses a directory that is not empty, which `test_exports.py` checks |

## Less strict, without such a rule

| Test | Change |
|---|---|
| UD3, VA4, VA4b, RC4b, RC4c, X4c | They ran old programs. `old_backups.rs` now restores backups whose index is edited to lack what those programs omitted, so it does not read their own bytes. RC4c, an expected failure, has no test |
| RC5b, QC4, SD1 | Likewise about stored data. The recorded backups and directories are restored and renewed, but without these cases' triggers |
| `server`: `failed_write_releases_no_history_...` | The original workload is back, but its two reductions of the disks cost two rounds instead of one. Release 0.3.1 released only when a write failed. The ledger releases for an admitted upload as soon as a disk shrinks, and the second reduction takes that space. One reduction must cost exactly one round, and nothing may go after the acknowledgement |
| `determinism`: `seeds.rs` | Seeds 0 to 39 of `--disks` need not cover all eight events, because eight selected seeds count too |
| `private_loop/test_counts.py` | One process steps the sites and closes the rounds, instead of concurrent sites in timed rounds |
| T3, DP15 | 1,024 rows instead of 5,120, and 20 patients instead of 150. Both have stricter assertions |
| C1 | By its author's account, a unit test of one hospital replaces 300 processes |

## As strict or stricter

| Test | Change |
|---|---|
| The system tests' harness | It had shortened timeouts: commands from 170 to 120 s and from 120 to 60 s, readiness from 60 to 30 s, and requests from 10 to 6 s. 6ab41c7f restores them. Cases that shared the shorter value now have 170 s for a command or 60 s for the first readiness |
| `ledger`: `replacement_has_no_deficit_...` | Its case of a target without links had been dropped, and a link fault of 7 s could release history. The planner again waits up to `replace_node_after`, which `replacement_releases_no_history_while_...` checks |
| The sampled cases of `nodes` and `rounds` | The same workloads, limits and assertions, without the `--control` branches, which CI never ran |
| `--disks`, `--restores`, `tests/promises` | Also check the storage account, each stored receipt, and that no site is served before `backup confirm` |
| `determinism`: `PauseBeforeProposal` | Waited for a request that only feature level 1 sent, and now waits for its successor. The fixed seeds therefore draw other schedules |
| `ledger`: `random_commands.rs` | Has further operations, so its seeds draw other commands. The ledger's invariants are checked after each |
| OA3, OA4, OF1b, OK2b, TA7b | Expected failures that must now pass |
| The other expected failures | Strict, except C2b and XB6. TA3b and PD3 are fixed, and their assertions are unchanged |
| P1x | Also fails if a step sends no expert. Like the other tests of `test_counts.py`, it has unseeded noise, and its failure rate was not measured here |

## Changed after that review

By the model that ran the whole suite. [The last section](#second-reading-of-the-changes-from-6c194703-on) has their second reading.

| Test | Change |
|---|---|
| `promises`: `check_data_minimization` | Admits the manifest's new, documented `training_config_hash` |
| `promises`: `training_site.py` | Declares `gate.marker` as sent whole. One record trains each element, which the floors now rightly withhold. The checks are unchanged |
| `test_unsent_tensors.py`: `test_changed_tensor_is_refused_...`; G15 | The changing cache is declared in `transient_buffers`, and the refused buffer is restored before the accepted round, because both are now refused otherwise. The pattern admits the buffers' new message. G15 must now pass |
| `disks/test_upgrade.py`, the full disk | New in this release, it asserted what 0.3.1 fails too. That assertion is now the expected failure D4c |
| `rounds::site_killed_during_its_upload_...` | Unchanged. It stalled for over 50 s in 6 of 24 runs, because a site limited to 20 kbit/s began with a window for 8 Mbit/s. The first window now follows the limit |

# Review of the tests that changed after 0.2.0

A model that wrote none of the changes read the diff of the existing tests from e9c051b to f87e4b4. No person has. It ran none of
those tests. All 20 planted-bug patches pass `git apply --check`, and the four refreshed ones still plant the same bug.

No fault test has a longer timeout or fewer seeds. 72529c2 weakened the progress check during moves, and e479a5c reverted that.

## Less strict, because a rule changed

| Test | Change | Rule, and what checks it now |
|---|---|---|
| `server`: `backup.rs` | A damaged archive is no longer refused | The restore goes on. `backup_faults.rs` covers six kinds of damage |
| `server`: `history.rs` | No longer replaces a backup that lacks its index | Only a marked directory is replaced, in `backup_faults.rs`. Shared files must now be repaired |
| `server`: `expert_advice.rs` | The advice on small sites is not checked | That advice is removed |
| `server`: `evaluations.rs` | A second site reports before the restored version is the best | Versions are compared on common sites |
| `ledger`: `outliers.rs` | Rewritten | The new rule, at a tenth of the factor. The recorded logs of 0.2.0 cover the old one |
| `promises`: `check_outliers` | Skips a contribution once a third of the other sites were refused. The count's limit doubles, and the RMS limit grows with the count | The same rule. The RMS factor falls from 300 to 30 |
| `promises`: `check_round_origins` | Admits a round without a contribution | Only with a refusal for that round's base |
| `promises`: `check_faithful_deltas`; `test_carry.py`, `test_floors.py` | Expect a scaled sum and the last round's tokens | The new rule for carried progress. `test_floors.py` takes the scale from the receipt, but the other two compute it |
| `test_floors.py` | A diverged round is `skipped` instead of an error | It must still not be carried |
| `cli`: `upgrade.rs` | An outdated node may exit with an error instead of being named | 0.2.0 stops. The test admits either outcome for both releases |
| `simulator`: `workload.rs` | 20 or 21 experts a round instead of 28, and over 40 in all instead of 50 | It uses the client's planner. Lossless `token-routing` is a quarter lighter, so its figures are not comparable with those of 0.2.0 |
| `test_working_set.py` | 160 s an expert in 360 s, instead of 60 in 135 | The same ratio, with the planner's real budget |
| Every harness | Kits are in `consortium` mode | The default mode refuses raw deltas. So none of these fault tests runs a `differential` site |

## Less strict, without such a rule

| Test | Change |
|---|---|
| `promises`: `check_data_minimization` | It must admit the manifest's new key `privacy`, but does not check the keys inside it |
| `test_run.py` | Waits for the nodes to end. A SIGKILL needs that, but after SIGINT they had to be gone at once |
| `test_example.py` of the clinical example | Needs 60% on three tasks instead of 80% on one, with other data, and no longer loads the exported model |
| `test_data_stays_at_site.py` | The test of rare words is deleted with the example's word counts. `test_planted_records.py` still has one |
| `test_rare_expert.py` | No longer compares dense averaging, the cap or the floors. The NumPy gradient moved to `experiments/` without its test |

## As strict or stricter

- `determinism` has a 27th fault, so its fixed seeds draw other scenarios. It adds checks of lost records and outliers, and admits
  further refusals only with `--mistakes`.
- `consensus`: a record must not count as lost while a silent member has not failed.
- `client`: an overload admits no repeated chunk instead of one, and a proxy's 429 is covered. A simulated upload replaces the unit
  test of the connection count.
- `server`: the outlier test with restarts sets the earlier default factor, and so keeps its workload.
- The other changes follow a new name, message or signature, or add assertions.

## Defects in the product's diff

The same reading covered the load plan, the controller, the ledger, backups and the isolation of patients. These three were reproduced
on a local cluster, and no test had caught them.

| Defect | Evidence |
|---|---|
| An outlier's reference is scaled by a peer's exact count | Two refusals, with 10 and 100,000 tokens, gave that peer's 4,567 |
| A restore without the action records repeats actions from before the backup | A site that was suspended from another directory became active |
| A restore of a later study that had no action repeats the earlier study's | `site_token_cap` and `training_config` returned to that study's values |

## Changed for substitute replicas

| Test | Change | Rule |
|---|---|---|
| `server`: `shard_without_a_majority_delays_only_...`, `metrics_follow_rounds_...` | Three replicas are down instead of two, with the same assertions | A stripe with one live replica gets a substitute |
| `server`: `stripes_without_a_majority_replace_a_replica_before_...` | Deleted. It expected a round 45 s after two crashes | `substitutes.rs` expects one within 4 s for all 15 pairs. `disk_placement.rs` covers the move after 30 s |
| `rounds/test_revert.py`: `test_revert_ends_at_its_timeout`; `cli`: `revert_exits_at_its_timeout_...` | Three of six nodes are down instead of two of five, so that the round is still blocked | The same |
| `restore/test_studies.py`: `test_backup_before_the_last_publication_...` | The third replica misses the submission, on nine nodes, so that the round is still blocked. The assertions are the same | The same |
| `nodes/test_partitions.py`: N8 | No longer an expected failure, and it publishes a round too | The leader substitutes the replicas that it cannot reach |
| `determinism`: the P1 check | Counts substitutes and former substitutes beside the replicas | The invariant in substitutes.md |

## A private round is charged at its release time

See [private-round.md](private-round.md). A kill before that time now discards the round, so no test can expect its step to be sent at once.

| Test | Change |
|---|---|
| `test_site_reports_whole_versions_and_charges_every_step` | It ended right after the last fault with five evaluations at best, and with four if a late first step made the revert expire a report. It now runs up to four more rounds, and also requires an evaluation of the last fault's version or a later one |
| `test_restarts.py`, the first test (PB2, PD6) | Same kills and times. A script whose work no longer fits the round must be `deferred`; `slow-loading` was `accepted`, by the leak XB14b. It now also requires one charge and one logged report |
| `test_restarts.py`, the second test (YB7) | Only renamed. The killed step is discarded instead of resumed |
| `test_late_restart_does_not_show_which_passes_had_ended` | No longer expected to fail. It also compares epsilon, the witness, the metrics and the files |
| `test_restart_sends_the_report_that_was_charged`, `test_restarted_script_that_does_not_train_...`, `test_held_results_of_a_closed_round_...`, `test_evaluation_of_a_newer_version_...[True]` | An error of the script replaces the interrupt, since only that leaves charged results. A new test covers an abandoned round. The close during the download is gone with the repeated round |
| `test_restart_on_slow_uplink_meets_the_deadline` | Both sites take a new step, which must be accepted |
| `test_charged_step_that_would_expire_...` | A slow uplink replaces the mocked plan |
| `test_evaluation_beyond_the_metric_limit_...` | Releases the charges before it compares their file |
| `test_exit_after_evaluation.py[signal]` | Expects the warning that the results are discarded, and no charge |
| `test_close_waits_for_a_site_whose_witness_...` | No longer expected to fail (XB10) |
| `client`: `prefetch_leaves_the_synced_version_...` | Deleted with `Site::prefetch`, which nothing called. `background_download.rs` tests its successor |

## Changed for boot records and pipelining

| Test | Change | Rule |
|---|---|---|
| `consensus`: `a_resume_succeeds_only_if_...`, `a_rolling_restart_...`, `a_follower_restarts_beside_...`; `cli`: `operator_resumes_on_a_majority_...`; system: `test_reduction_of_voters_...`, `test_ledger_resumes_after_power_loss_...` | The restart is now a reboot, with the same assertions. The first and the fourth expect a wait; the others would no longer have needed the fence or the poll | A process restart resumes on its boot record |
| `consensus`: `a_rolled_back_voter_does_not_help_...` | 15 s pass before the partition heals, and the leader reboots | The partition only delays messages. The pipelined appends arrived at the heal, so the lagging node had every entry and rightly won |
| `consensus`: `concurrent_read_barriers_share_requests` | Counts `ballot` requests, and 100 barriers may share one query instead of exactly two | Barriers ask the voters directly |
| `recovery_model`: `is_minority` | Half of an even number of voters may be damaged, which is stricter | There can be four voters |
| System: the expected failures V14, QA2 and PA3 | With a process restart all three must pass. V14 and QA2 also run with a reboot, as expected failures | |

## Changed for zones and failover

| Test | Change | Rule |
|---|---|---|
| `client`: `site_abandons_its_request_to_a_silent_node` | Expects the answer within 0.5 s of a 1.5 s pause, instead of a retry with the cause "is down" at any time | A small request is repeated once its node's probe is overdue, before the node counts as down |
| `https-server`: `stalled_bulk_connection_fails_without_a_timeout_of_another_connection`, expected to fail | Replaced by `reported_stall_replaces_a_connection_only_if_that_has_been_silent` and the system test `test_upload_leaves_a_stalled_tunnel` | The client reports a stall, because only it knows the link's rate (W11b) |
| `server`: `submissions_complete_in_a_severe_congestion_of_all_links` | No longer expected to fail, and runs 2 of its 30 trials. An ignored test has all 30, which passed in 9 minutes | The send window follows the link's rate (M2b) |

## Second reading of the changes from 6c194703 on

A model that wrote none of the product read the diff of every existing test from 6c194703 to c3497035, and that commit's own changes.
It planted no old bug again. No existing seed or timeout changed, except where a row says so.

| Test | Verdict |
|---|---|
| `promises`: `check_data_minimization`, `training_site.py` | Accepted. The key is documented, and the checks of the markers are unchanged. No history now has a withheld bare vector, which `own_loop` covers |
| `disks/test_upgrade.py` (D4c) | **Less strict.** The assertion can no longer fail the test, and the filler is deleted before the cluster must be ready. The test still shows that the node opens on a full disk. D4c is a known issue, and the test was new in this release |
| `test_unsent_tensors.py`, G15 | As strict. New tests require the refusal of an undeclared cache, and of a changed buffer in every round until it is restored |
| Three replicas down instead of two; the deleted test of the move after 30 s | As strict under the new rule. The move is now tested only with full disks |
| `determinism`: the P1 check | It counts more holders, as the invariant does, and still requires two. It takes the hashes from the sites' requests, which is more independent |
| `test_restarts.py`: `slow-loading`, `work-before-submit` (PD6) | **Less strict, because a rule changed.** The first was `accepted` and is now `deferred`. The second now asserts the outcome that was the known issue. Both gained exact assertions on the charge |
| The other tests of the private release, and the ports to the device's sum | As strict. `test_late_restart_...` is stricter |
| The restarts that became reboots | As strict: a reboot is what a restart used to be |
| `a_rolled_back_voter_does_not_help_...` | Accepted, although its timing changed. The 15 s restore its premise, a node that lags, and the assertion is the same |
| `concurrent_read_barriers_share_requests` | As strict: the upper bound is the same |
| `submissions_complete_in_a_severe_congestion_...` | Stricter than the expected failure. CI runs 2 of its 30 trials, and an ignored test all |
| `site_abandons_its_request_...`, W11b | Stricter |
| The ledger's tests of summaries and of the noise estimate | As strict. The archived summary with its chunks must equal the manifest |
| `no_vector_moves_the_sum_beyond_the_bound` | As strict in Python: 9,000 cases, the same bound, and more dtypes |
| The two reverts that time out, and the backup of a finished study | As strict. More nodes are down, so that the round is still blocked |
| N8, PD3, TA3b | Stricter: they must pass |
| `test_site_reports_whole_versions_...` | Accepted. Its count of evaluations had no slack, which was its author's error, and it gained an assertion |
| `determinism`: `--outages`, `--double-failures` | Both modes are new in this release, and gained faults after their first commit, so their seeds draw other schedules. Half of the outages now end with full disks instead of a chance of a damaged one |

The reader made these changes itself, and no other model has read them.

| Test | Change |
|---|---|
| `promises`: `kill_gate_replicas` | An acknowledgement is a violation only if the gate has no substitute. `zones.py` adds an outage of all three replicas, and wipes the survivor after an acknowledgement on a substitute |
| `promises`: every restart | Half of them remove the boot record, from a separate random stream. Otherwise they would rarely reach the poll. `resume_on_majority` always does |

## Chunk lists outside the ledger

| Test | Change |
|---|---|
| `ledger`: `published_manifest_moves_to_the_archive_...` | The archived record is a summary. With the chunks added, it must equal the manifest |
| `ledger`: the harness; `server`: `replicas/cluster.rs` | A begin is the `RegisterSubmission` that a node proposes at that level. The random commands still include `BeginSubmission` |
| `ledger`: `privacy.rs`, `random_commands.rs` | They build a `NoiseEstimator`. The expected values are unchanged |

## The sum on the gradient's device

| Test | Change |
|---|---|
| `client`: `no_vector_moves_the_sum_beyond_the_bound` | Moved to `test_bounded_sum.py`, with the same count and assertions, and three more dtypes |
| `seeded_noise.py`, `charges.rs`, `test_one_patient_moves_the_sums_...`, `test_releases_of_a_campaign_...`, `compute_errors` | They use `start_sum` and `take_edges`. The assertions are unchanged |

The reader's own two changes in `promises` were then read by another model, which wrote neither. Both are accepted: the first follows the new rule, and the second keeps both paths of a restart tested.

## Nested experts and invitations

| Test | Change |
|---|---|
| `checkpoint`: `presets_number_experts_across_layers_in_numeric_order` | The default layout no longer refuses Mixtral's, Qwen's and OLMoE's names. It must now give the same tensors as their presets. The advice `--preset NAME` is checked with a wrong preset, and for Switch with none |
| `server`: `every_endpoint_admits_exactly_the_roles_...` | The new tag `invited site` admits none of the nine tokens |
| `server`: `sites_reach_no_endpoint_that_shows_deltas_or_counts_of_others` | The list gains `GET /v1/studies` |
| `server`: `shard_without_a_majority_delays_only_what_needs_it_...` | It assumed that the one replica which returns had the pending chunk, but an upload returns after two copies. It failed at seed 9 before studies were added, and at seed 1 after. It now waits for the third copy before the crash. Its assertions are unchanged |
| `store`: `keys_with_any_stripe_index_...`, `each_priority_leaves_space_...` | The upper 11 bits of a stripe index are now the study. Both reach the stored index `u32::MAX` as the last stripe of the last study, and the first repeats every check in four studies |
| `determinism`: `rounds_proceed_on_small_disks_of_unequal_size` | It needed a blocked round from one of 48 seeds, whose disk sizes change with any build. None blocked once nodes exchanged the sites' contacts, and one without that. All 48 seeds and every check stay. Four more run on disks that the pins must fill |
| `server`: `sites_reach_no_endpoint_that_shows_deltas_or_counts_of_others` | The list gains `GET /v1/package`, `GET /v1/package/blocks/{hash}` and `PUT /v1/site-state` |
| `promises`: `check_data_minimization` | A manifest may have `package_hash` |
| `cli`: `mean_is_marked_where_a_large_site_leaves_...` | It passes the two further arguments of `listMeans`. Its data and its expectation stay |
| `server`: `study_that_pins_every_version_...` | It audited every round of the study that fills its share, but the publication that fills it releases that round's chunks, as on a full disk. Only the last round may now be released. Every round must also change the weights and be the receipt's |
| `test_full_log_replaces_its_older_half_by_totals` | It filled the log with copies of one line, which the reader now lists once, as retries that another study's lines may separate. Each line has its own nonce. The sizes and the assertions stay |
| `test_inspect_shows_each_role_and_guesses_nothing` | The default layout no longer refuses Qwen's names. It must ask for `--backbone` too, and then give the same roles as the preset |

### Second reading

A model that wrote none of these changes read each row of this section, and every other edit of an existing test since 349cfd86. Its verdicts
are model-labelled. Every replacement is as strict as the test before it, except the tutorial's.

| Test | Why |
|---|---|
| `shard_without_a_majority_...` | The wait establishes the test's premise. Two copies are all that an upload promises |
| `rounds_proceed_on_small_disks_...` | No seed or limit changed, and a blocked round is now asserted separately |
| `study_that_pins_every_version_...` | A released round fails the test unless no submission fits after it |
| The two `store` tests | Indexes from `MAX_STRIPE_COUNT` on no longer exist within a study. They also read each blob back now |
| The lists of endpoints and of manifest keys | Each addition is a site's own data or its study's package, which `tests/system/studies` probes |
| `ranked_peers_give_the_references_...`, which had no row | It moved to `ranked_sizes.rs`, with the same reference and the same minimum of 10,000 comparisons, and now changes the sizes between them |
| The ledger's `Harness` and `random_commands`, which had no row | Only a deleted study may delete an absent record, and only an importing study skips the invariants |
| The three-study mode of `determinism`, which had no row | It alone accepts a released last round, and only in seeds with full disks |
| `test_full_log_...`, `test_inspect_shows_each_role_...` | The first keeps its sizes and assertions. The second gives up the advice `--preset`, which is retired, and compares every role |
| `examples/study`: `test_loss_falls_and_the_best_version_loads`, which had no row | **Weaker.** Its example was replaced by a private package. `test_package_trains_privately_and_its_export_loads` checks which tensors change, but neither that the model improves nor that both sites report in every version. `examples/language_model` still checks a falling loss, and `test_run.py` the best version |
| The others | They follow a signature or a path, or add assertions |

The reader's own edits, which no other model has read: `Site` and `Observer` of `tests/promises` write their files beside their history, which
is the same directory in the four earlier clusters, and `run_fault_phase` is split in two.
