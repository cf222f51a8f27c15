//! A submission counts once and in full, whatever happens to the site, its link or its disk.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use moefed_client::{ClientError, Site, StripeSource, SubmissionInput};
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::{Encoding, ExpertIndex, Group, Receipt, RefusalReason, Settings, StripeIndex, Verdict, Version};
use moefed_test_cluster::{Fault, TestCluster, list_site_receipts};
use tokio::time::sleep;

use crate::workload::{NODE_COUNT, STRIPES_PER_EXPERT, create_input, publish_round, run_with_cluster};

const CHUNK_COUNT: usize = 10 * STRIPES_PER_EXPERT + 1;

#[test]
fn lost_commit_reply_gives_the_original_receipt_without_another_upload() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        north.link.set_single_fault("/commit", Fault::DropReply);
        let receipt = north.open().await.submit(create_input(0, 0..10, 1)).await.unwrap();
        assert_eq!((receipt.status, north.link.take_request_count("PUT")), (Verdict::Accepted, CHUNK_COUNT));
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn link_that_drops_for_six_minutes_resumes_with_the_missing_chunks_and_is_deferred() {
    run_with_cluster(async |cluster| {
        let mut north = cluster.create_site("north");
        north.options.timeout = Duration::from_secs(600);
        north.link.disconnect_after("PUT", 25);
        let site = north.open().await;
        let restore_link = async {
            sleep(Duration::from_secs(180)).await;
            publish_round(&cluster, [0]).await;
            sleep(Duration::from_secs(180)).await;
            north.link.clear_faults();
        };
        let receipt = tokio::join!(site.submit(create_input(0, 0..10, 1)), restore_link).0.unwrap();
        assert_eq!((receipt.status, north.link.take_request_count("PUT")), (Verdict::Deferred, CHUNK_COUNT));
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn opening_a_site_removes_its_partial_spool_files_and_no_others() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        let paths =
            ["00000000000000ab.partial", "ab.chunks", "notes.txt"].map(|name| Path::new("/state/spool").join(name));
        paths.iter().for_each(|path| north.disk.write_file_atomically(path, b"contents").unwrap());
        north.reopen(site).await;
        assert_eq!(north.list_files("spool"), paths[1..]);
    });
}

#[test]
fn spool_survives_a_power_loss_and_resumes_without_the_deltas() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        north.link.disconnect_after("PUT", 25);
        let site = north.open().await;
        assert!(matches!(site.submit(create_input(0, 0..10, 1)).await.unwrap_err(), ClientError::Unavailable { .. }));
        north.disk.lose_power();
        let site = north.reopen(site).await;
        let receipts = site.resume_submissions().await.unwrap();
        assert_eq!((receipts.len(), north.link.take_request_count("PUT")), (1, CHUNK_COUNT - 25));
        assert_eq!(site.resume_submissions().await.unwrap(), []);
        cluster.close_and_verify_round(std::slice::from_ref(&receipts[0])).await;
    });
}

#[test]
fn damaged_spool_is_encoded_again_under_the_same_id() {
    for extension in ["chunks", "entry"] {
        run_with_cluster(async |cluster| {
            let north = cluster.create_site("north");
            north.link.disconnect_after("PUT", 0);
            let site = north.open().await;
            let prepared = site.prepare(create_input(0, 0..10, 1)).await.unwrap();
            let id = prepared.get_id();
            site.upload_and_commit(prepared).await.unwrap_err();
            north.damage_file(
                north.list_files("spool").iter().find(|path| path.extension().unwrap() == extension).unwrap(),
            );
            let receipt = north.reopen(site).await.submit(create_input(0, 0..10, 1)).await.unwrap();
            assert_eq!(receipt.submission_id, id);
            cluster.close_and_verify_round(&[receipt]).await;
        });
    }
}

#[test]
fn input_whose_spool_and_receipt_are_lost_gets_its_original_receipt_in_any_encoding() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        let receipt = site.submit(create_input(0, [3], 1)).await.unwrap();
        let files = [north.list_files("spool"), north.list_files("submissions/0")].concat();
        files
            .iter()
            .filter(|path| path.extension().unwrap() != "input")
            .for_each(|path| north.disk.remove_file(path).unwrap());
        let input = SubmissionInput { encoding: Encoding::Raw, ..create_input(0, [3], 1) };
        assert_eq!(north.reopen(site).await.submit(input).await.unwrap(), receipt);
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn receipt_outlives_the_spool_and_other_deltas_for_its_base_are_a_duplicate() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        let receipt = site.submit(create_input(0, [3], 1)).await.unwrap();
        let duplicate = site.submit(create_input(0, [3], 2)).await.unwrap();
        assert_eq!((duplicate.reason, duplicate.original.as_deref()), (Some(RefusalReason::Duplicate), Some(&receipt)));
        site.get_round().await.unwrap();
        assert_eq!(north.list_files("spool").len(), 2, "the spool stays until its round is published");
        cluster.close_and_verify_round(std::slice::from_ref(&receipt)).await;
        site.wait_for_version(Version(1)).await.unwrap();
        assert_eq!(north.list_files("spool").len(), 0);
        north.disk.lose_power();
        let site = north.reopen(site).await;
        assert_eq!(site.submit(create_input(0, [3], 1)).await.unwrap(), receipt);
        assert_eq!(north.link.take_request_count("/submissions"), 0);
        let receipts = list_site_receipts(&site).await;
        assert!(receipts.len() == 2 && receipts.contains(&receipt) && receipts.contains(&duplicate));
    });
}

#[test]
fn state_directory_stops_growing_and_a_pruned_input_still_gets_its_receipt() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let (site, mut receipts) = (north.open().await, Vec::new());
        for base_version in 0..140 {
            receipts.push(site.submit(create_input(base_version, [3], 1)).await.unwrap());
            site.wait_for_version(cluster.admin.close_round().await.unwrap()).await.unwrap();
            assert!(north.list_files("submissions").len() < 112);
        }
        assert_eq!(list_site_receipts(&site).await, receipts[32..]);
        north.disk.lose_power();
        let site = north.reopen(site).await;
        assert_eq!(site.submit(create_input(5, [3], 1)).await.unwrap(), receipts[5]);
        let refusal = site.submit(create_input(6, [3], 2)).await.unwrap();
        assert_eq!((refusal.reason, refusal.original.as_deref()), (Some(RefusalReason::Duplicate), Some(&receipts[6])));
    });
}

#[test]
fn pruned_input_still_gets_its_refusal() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        for _ in 0..3 {
            publish_round(&cluster, [0]).await;
        }
        let mut refusals = Vec::new();
        for seed in [1, 2] {
            refusals.push((seed, site.submit(create_input(0, [3], seed)).await.unwrap()));
        }
        for base_version in 3..120 {
            site.submit(create_input(base_version, [3], 1)).await.unwrap();
            site.wait_for_version(cluster.admin.close_round().await.unwrap()).await.unwrap();
        }
        assert!(list_site_receipts(&site).await[0].base_version > Version(0));
        north.disk.lose_power();
        let site = north.reopen(site).await;
        for (seed, refusal) in refusals {
            assert_eq!(refusal.reason, Some(RefusalReason::StaleBase));
            assert_eq!(site.submit(create_input(0, [3], seed)).await.unwrap(), refusal);
        }
    });
}

#[test]
fn abandoned_submission_gets_a_refusal_and_frees_its_spool_once_its_base_is_stale() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        site.prepare(create_input(0, [3], 1)).await.unwrap();
        publish_round(&cluster, [0]).await;
        site.maintain_spool().await.unwrap();
        assert_eq!(north.list_files("spool").len(), 2);
        publish_round(&cluster, [0]).await;
        site.maintain_spool().await.unwrap();
        assert_eq!(north.list_files("spool").len(), 0);
        assert_eq!(list_site_receipts(&site).await[0].reason, Some(RefusalReason::StaleBase));
    });
}

/// Submits one expert, and then damages one of its chunks on every replica.
async fn submit_and_lose_chunk(cluster: &TestCluster, site: &Site) -> Receipt {
    let input = SubmissionInput { encoding: Encoding::Raw, ..create_input(0, [3], 1) };
    let stripe = cluster.layout.list_submission_stripes(input.tokens.iterate_experts())[1];
    let mut deltas = vec![0.0; cluster.layout.get_stripe(stripe).parameter_count];
    input.deltas.read_stripe(stripe, &mut deltas).unwrap();
    let receipt = site.submit(input).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    let marker: &[u8] = bytemuck::cast_slice(&deltas[100..108]);
    let damaged_count: usize =
        cluster.disks[..NODE_COUNT].iter().map(|disk| damage_matches(&**disk, "/data".as_ref(), marker)).sum();
    assert_eq!(damaged_count, 3);
    for index in 0..NODE_COUNT {
        cluster.start_node(index as u32).await;
    }
    receipt
}

#[test]
fn sync_resends_a_lost_chunk_while_its_round_is_open() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        let receipt = submit_and_lose_chunk(&cluster, &site).await;
        sleep(Duration::from_secs(30)).await;
        north.link.take_requests();
        site.sync(None).await.unwrap();
        assert_eq!(north.link.take_request_count("PUT"), 1);
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn waiting_site_unblocks_a_round_whose_chunks_every_replica_lost() {
    run_with_cluster(async |cluster| {
        let site = cluster.create_site("north").open().await;
        let receipt = submit_and_lose_chunk(&cluster, &site).await;
        cluster.admin.execute(AdminAction::CloseRound { round: Version(1) }).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert_eq!(cluster.admin.get_round().await.unwrap().version, Version(0));
        tokio::time::timeout(Duration::from_secs(60), site.wait_for_version(Version(1))).await.unwrap().unwrap();
        let report = cluster.admin.audit(Version(1)).await.unwrap();
        assert_eq!((report.matches, report.submission_ids), (true, vec![receipt.submission_id]));
    });
}

#[test]
fn invalid_delta_in_the_last_stripe_is_named_and_nothing_is_uploaded_or_kept() {
    run_with_cluster(async |cluster| {
        let settings = Settings { max_abs_delta: 0.5, ..cluster.admin.get_round().await.unwrap().settings };
        cluster.admin.execute(AdminAction::UpdateSettings { settings }).await.unwrap();
        let north = cluster.create_site("north");
        let site = north.open().await;
        let last_stripe = cluster.layout.iterate_group_stripes(Group::Expert(ExpertIndex(9))).last().unwrap();
        for value in [f32::NAN, f32::NEG_INFINITY, 1024.0, -0.5] {
            let deltas = move |stripe: StripeIndex, output: &mut [f32]| {
                *output.last_mut().unwrap() = if stripe == last_stripe { value } else { 0.25 };
                Ok(())
            };
            let input = SubmissionInput { deltas: Arc::new(deltas), ..create_input(0, 0..10, 1) };
            let Err(ClientError::InvalidInput(message)) = site.submit(input).await else {
                panic!("{value} was not refused")
            };
            assert!(message.contains("element 65535 of the delta of tensor experts.9.weight"), "{message}");
        }
        assert_eq!((north.link.take_request_count("PUT"), north.list_files("spool").len()), (0, 0));
        cluster.close_and_verify_round(&[site.submit(create_input(0, 0..10, 1)).await.unwrap()]).await;
    });
}

#[test]
fn input_beyond_the_delta_limit_is_not_begun_and_does_not_replace_a_spooled_one() {
    run_with_cluster(async |cluster| {
        let settings = Settings { max_abs_delta: 0.5, ..cluster.admin.get_round().await.unwrap().settings };
        cluster.admin.execute(AdminAction::UpdateSettings { settings }).await.unwrap();
        let north = cluster.create_site("north");
        let site = north.open().await;
        drop(site.prepare(create_input(0, [3], 1)).await.unwrap());
        let deltas = |_: StripeIndex, output: &mut [f32]| {
            output.fill(0.75);
            Ok(())
        };
        let input = SubmissionInput { deltas: Arc::new(deltas), ..create_input(0, [3], 1) };
        assert!(matches!(site.submit(input).await, Err(ClientError::InvalidInput(_))));
        assert_eq!(north.link.take_request_count("/v1/submissions"), 0);
        let receipts = site.resume_submissions().await.unwrap();
        assert_eq!(receipts.len(), 1);
        cluster.close_and_verify_round(&receipts).await;
    });
}

#[test]
fn state_directory_admits_one_process_and_one_site() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        assert!(matches!(north.try_open().await, Err(ClientError::StateLocked(_))));
        drop(site);
        let mut south = cluster.create_site("south");
        south.disk = north.disk.clone();
        assert!(south.try_open().await.err().unwrap().to_string().contains("belongs to site \"north\""));
    });
}

#[test]
fn next_version_syncs_while_an_upload_runs() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        site.sync(None).await.unwrap();
        north.link.set_shape(0.5, 30);
        let prepared = site.prepare(create_input(0, 0..10, 1)).await.unwrap();
        let sync_next = async {
            publish_round(&cluster, [0, 1]).await;
            site.sync(None).await.unwrap();
            assert_eq!(list_site_receipts(&site).await, [], "the upload is still running");
        };
        let receipt = tokio::join!(site.upload_and_commit(prepared), sync_next).0.unwrap();
        cluster.verify_weights(&site, 1, None).await;
        assert_eq!(receipt.status, Verdict::Deferred);
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

/// Overwrites `marker` in the files below `path`, and returns how many held it.
fn damage_matches(disk: &dyn FileSystem, path: &Path, marker: &[u8]) -> usize {
    let Ok(contents) = disk.read_file(path) else {
        return disk
            .list_directory(path)
            .unwrap()
            .iter()
            .map(|name| damage_matches(disk, &path.join(name), marker))
            .sum();
    };
    let Some(offset) = contents.windows(marker.len()).position(|window| window == marker) else { return 0 };
    disk.open(path, OpenMode::Existing).unwrap().write_all_at(&vec![0; marker.len()], offset as u64).unwrap();
    1
}

#[test]
fn acknowledged_submission_whose_reply_was_lost_keeps_its_receipt_after_the_delta_limit_is_lowered() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        north.link.set_faults(|request| request.contains("/commit").then_some(Fault::DropReply));
        let site = north.open().await;
        assert!(matches!(site.submit(create_input(0, [3], 1)).await, Err(ClientError::Unavailable { .. })));
        let settings = Settings { max_abs_delta: 1e-6, ..cluster.admin.get_round().await.unwrap().settings };
        cluster.admin.execute(AdminAction::UpdateSettings { settings }).await.unwrap();
        let receipts = north.reopen(site).await.resume_submissions().await.unwrap();
        cluster.close_and_verify_round(std::slice::from_ref(&receipts[0])).await;
    });
}

/// Weights that training has left as the site read them, so every delta is zero.
struct UnchangedWeights(BTreeMap<StripeIndex, Vec<f32>>);

impl StripeSource for UnchangedWeights {
    fn read_stripe(&self, stripe: StripeIndex, output: &mut [f32]) -> Result<(), String> {
        self.read_deltas(stripe, None, output)
    }

    fn read_deltas(&self, stripe: StripeIndex, base: Option<&[f32]>, output: &mut [f32]) -> Result<(), String> {
        let weights = &self.0[&stripe];
        let deltas = weights.iter().zip(base.unwrap_or(weights)).map(|(weight, base)| weight - base);
        output.iter_mut().zip(deltas).for_each(|(value, delta)| *value = delta);
        Ok(())
    }
}

#[test]
fn site_that_switches_to_bf16_does_not_subtract_the_f32_base_in_its_cache() {
    run_with_cluster(async |cluster| {
        let mut north = cluster.create_site("north");
        let site = north.open().await;
        site.sync(None).await.unwrap();
        north.options.weights_format = WeightsFormat::Bf16;
        let site = north.reopen(site).await;
        site.sync(None).await.unwrap();
        let (input, mut weights) = (create_input(0, [0], 1), BTreeMap::new());
        for stripe in cluster.layout.list_submission_stripes(input.tokens.iterate_experts()) {
            weights.insert(stripe, site.read_stripe(Version(0), stripe).await.unwrap());
        }
        let input = SubmissionInput { deltas: Arc::new(UnchangedWeights(weights)), ..input };
        cluster.close_and_verify_round(&[site.submit(input).await.unwrap()]).await;
        let get_hashes = async |version| cluster.admin.get_stripe_hashes(Version(version)).await.unwrap();
        assert!(get_hashes(1).await == get_hashes(0).await, "the deltas were not zero");
    });
}
