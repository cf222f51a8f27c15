//! What a site has stored is used only with the cluster that it came from, and survives the site's faults.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use moefed_client::{BackupDirectory, ClientError, ListedReceipt, Site, SubmissionInput};
use moefed_platform::{Lane, TransferProgress, Transport, TransportError};
use moefed_protocol::{Encoding, Receipt, RefusalReason, Verdict, Version};
use moefed_test_cluster::{Fault, TestCluster, list_site_receipts};
use tokio::time::sleep;

use crate::workload::{
    EXPERT_COUNT, NODE_COUNT, create_input, create_layout, create_source, publish_round, run_with_cluster,
};

async fn create_backup(cluster: &TestCluster) -> BackupDirectory {
    let (disk, path) = (cluster.simulation.create_disk(), Path::new("/backup"));
    cluster.admin.create_backup(path, disk.clone()).await.unwrap();
    BackupDirectory::open(path, disk).await.unwrap()
}

async fn wipe_nodes(cluster: &TestCluster) {
    for node in (0..NODE_COUNT as u32).map(|index| cluster.get_node(index)) {
        node.process.crash();
        node.disk.wipe();
    }
    for index in 0..NODE_COUNT as u32 {
        cluster.start_node(index).await;
    }
}

async fn restore_on_wiped_nodes(cluster: &TestCluster, backup: &BackupDirectory, version: u64) {
    wipe_nodes(cluster).await;
    cluster.restore_backup(backup, Some(Version(version))).await.unwrap();
}

async fn read_first_receipt(site: &Site) -> Receipt {
    list_site_receipts(site).await.remove(0)
}

#[test]
fn stored_receipt_follows_a_restore_that_discards_its_round_and_one_that_contains_it() {
    run_with_cluster(async |cluster| {
        let (site, older_backup) = (cluster.create_site("north").open().await, create_backup(&cluster).await);
        let receipt = site.submit(create_input(0, [3], 1)).await.unwrap();
        cluster.admin.close_round().await.unwrap();
        let newer_backup = create_backup(&cluster).await;
        restore_on_wiped_nodes(&cluster, &older_backup, 100).await;
        assert_eq!(site.submit(create_input(0, [3], 1)).await.unwrap().reason, Some(RefusalReason::StaleBase));
        restore_on_wiped_nodes(&cluster, &newer_backup, 200).await;
        site.get_round().await.unwrap();
        assert_eq!(read_first_receipt(&site).await, receipt);
        assert_eq!(site.submit(create_input(0, [3], 1)).await.unwrap(), receipt);
    });
}

#[test]
fn submission_to_a_restored_cluster_updates_the_ancestry_of_the_stored_receipts() {
    run_with_cluster(async |cluster| {
        let (north, backup) = (cluster.create_site("north"), create_backup(&cluster).await);
        let site = north.open().await;
        let receipt = site.submit(create_input(0, [3], 1)).await.unwrap();
        site.wait_for_version(cluster.admin.close_round().await.unwrap()).await.unwrap();
        restore_on_wiped_nodes(&cluster, &backup, 100).await;
        let site = north.reopen(site).await;
        site.submit(create_input(1, [3], 2)).await.unwrap();
        assert_eq!(site.list_receipts().await.unwrap()[0], ListedReceipt { receipt, is_in_model: false });
    });
}

#[test]
fn node_of_a_release_before_0_3_1_is_refused() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        let mut round = serde_json::json!(cluster.admin.get_round().await.unwrap());
        let later_fields = ["feature_level", "restores", "incarnation_id", "layout_hash"];
        round.as_object_mut().unwrap().retain(|name, _| !later_fields.contains(&name.as_str()));
        north
            .link
            .set_faults(move |request| request.contains("/v1/round").then(|| Fault::Respond(200, round.to_string())));
        assert!(site.get_round().await.unwrap_err().to_string().contains("upgrade every node"));
    });
}

#[test]
fn cluster_that_was_created_again_gets_no_spool_and_confirms_no_receipt_of_the_first() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        site.sync(None).await.unwrap();
        let receipt = site.submit(create_input(0, [3], 1)).await.unwrap();
        site.prepare(create_input(0, [3], 2)).await.unwrap();
        wipe_nodes(&cluster).await;
        cluster.import_model(create_source(7, 0.05)).await;
        assert!(matches!(site.sync(None).await, Err(ClientError::StudyReplaced(Version(0)))));
        let site = north.reopen(site).await;
        assert_eq!(site.resume_submissions().await.unwrap(), []);
        assert_eq!(site.list_receipts().await.unwrap(), [ListedReceipt { receipt, is_in_model: false }]);
        site.sync(None).await.unwrap();
        cluster.verify_weights(&site, 0, None).await;
        cluster.close_and_verify_round(&[site.submit(create_input(0, [3], 1)).await.unwrap()]).await;
    });
}

#[test]
fn layout_of_another_study_is_fetched_again() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let other_layout = serde_json::to_string(&create_layout(EXPERT_COUNT, 100)).unwrap();
        north.link.set_single_fault("/v1/model", Fault::Respond(200, other_layout));
        assert!(north.open().await.get_layout().await.unwrap() == cluster.layout);
    });
}

#[test]
fn receipt_is_durable_when_it_is_returned() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let receipt = north.open().await.submit(create_input(0, [3], 1)).await.unwrap();
        let expected = moefed_record::encode_record(1, &receipt);
        assert!(north.disk.has_durable_file(|contents| contents == expected));
    });
}

#[test]
fn sync_fetches_the_receipt_of_a_published_submission_whose_reply_was_lost() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        north.link.set_faults(|request| request.contains("/commit").then_some(Fault::DropReply));
        let site = north.open().await;
        site.submit(create_input(0, [3], 1)).await.unwrap_err();
        site.wait_for_version(cluster.admin.close_round().await.unwrap()).await.unwrap();
        cluster.verify_version(Version(1), &list_site_receipts(&site).await).await;
    });
}

#[test]
fn unreachable_cluster_prevents_neither_a_stored_receipt_nor_a_spool() {
    run_with_cluster(async |cluster| {
        let create_quantized = |base| SubmissionInput { encoding: Encoding::Quantized, ..create_input(base, [3], 1) };
        let north = cluster.create_site("north");
        let site = north.open().await;
        let receipt = site.submit(create_quantized(0)).await.unwrap();
        cluster.admin.close_round().await.unwrap();
        let site = north.reopen(site).await;
        north.link.set_faults(|_| Some(Fault::Refuse));
        assert_eq!(site.submit(create_quantized(0)).await.unwrap(), receipt);
        assert!(matches!(site.submit(create_quantized(1)).await, Err(ClientError::Unavailable { .. })));
        let receipts = north.reopen(site).await.resume_submissions().await.unwrap();
        assert_eq!((receipts[0].status, receipts[0].encoding), (Verdict::Accepted, Some(Encoding::Quantized)));
    });
}

#[test]
fn only_the_input_that_was_submitted_last_is_resumed() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let mut site = north.open().await;
        for (base_version, seeds) in (0..).zip([[1, 2, 3], [1, 2, 1], [3, 2, 1], [2, 1, 2], [1, 1, 2], [2, 2, 1]]) {
            let mut latest_id = None;
            for seed in seeds {
                latest_id = Some(site.prepare(create_input(base_version, [3], seed)).await.unwrap().get_id());
            }
            site = north.reopen(site).await;
            let receipts = site.resume_submissions().await.unwrap();
            assert_eq!(Some(receipts[0].submission_id), latest_id);
            assert!(receipts[1..].iter().all(|receipt| receipt.reason == Some(RefusalReason::Duplicate)));
            cluster.close_and_verify_round(&receipts[..1]).await;
        }
    });
}

#[test]
fn repetition_in_another_encoding_is_encoded_again() {
    run_with_cluster(async |cluster| {
        let site = cluster.create_site("north").open().await;
        site.prepare(SubmissionInput { encoding: Encoding::Quantized, ..create_input(0, [3], 1) }).await.unwrap();
        let receipt = site.submit(create_input(0, [3], 1)).await.unwrap();
        assert_eq!(receipt.encoding, Some(Encoding::Lossless));
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn disk_that_is_smaller_than_two_versions_syncs_and_submits() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        site.sync(None).await.unwrap();
        north.disk.set_capacity_bytes(Some(north.disk.count_used_bytes() * 5 / 4));
        publish_round(&cluster, 0..EXPERT_COUNT).await;
        site.sync(None).await.unwrap();
        cluster.verify_weights(&site, 1, None).await;
        publish_round(&cluster, 0..EXPERT_COUNT).await;
        north.link.disconnect_after("/v1/weights", 11);
        site.sync(None).await.unwrap_err();
        north.link.clear_faults();
        cluster.close_and_verify_round(&[site.submit(create_input(1, [3], 1)).await.unwrap()]).await;
    });
}

#[test]
fn client_error_of_a_proxy_fails_over() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        for status in [403, 404] {
            north.link.set_single_fault("/v1/round", Fault::Respond(status, "no route".into()));
            assert_eq!(site.get_round().await.unwrap().version, Version(0));
        }
        north.link.set_faults(|_| Some(Fault::Respond(403, "blocked by policy".into())));
        assert!(site.get_round().await.unwrap_err().to_string().contains("blocked by policy"));
    });
}

/// Carries one payload at a time, at 16 KiB a second, and reports its progress.
struct SerialLink(Arc<dyn Transport>, tokio::sync::Mutex<()>);

#[async_trait::async_trait]
impl Transport for SerialLink {
    async fn send(&self, request: http::Request<Bytes>) -> Result<http::Response<Bytes>, TransportError> {
        if request.extensions().get() == Some(&Lane::Bulk) && !request.body().is_empty() {
            let (_link_guard, progress) =
                (self.1.lock().await, request.extensions().get::<TransferProgress>().unwrap());
            for packet in request.body().chunks(4096) {
                sleep(Duration::from_millis(250)).await;
                progress.sent_bytes.fetch_add(packet.len() as u64, Ordering::Relaxed);
            }
        }
        self.0.send(request).await
    }
}

#[test]
fn transfer_that_waits_behind_a_moving_one_does_not_time_out() {
    run_with_cluster(async |cluster| {
        let mut north = cluster.create_site("north");
        north.options.timeout = Duration::from_secs(2);
        let link = Arc::new(SerialLink(north.link.clone(), Default::default()));
        let site = Site::open(north.config.clone(), north.options.clone(), north.disk.clone(), link).await.unwrap();
        cluster.close_and_verify_round(&[site.submit(create_input(0, [3], 1)).await.unwrap()]).await;
    });
}

#[test]
fn superseded_input_keeps_its_id_and_its_receipt() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        for seed in 1..=3 {
            north.link.disconnect_after("/chunks/", 0);
            site.submit(create_input(0, [3], seed)).await.unwrap_err();
            north.link.clear_faults();
        }
        let receipt = site.submit(create_input(0, [3], 1)).await.unwrap();
        assert_eq!(receipt.reason, Some(RefusalReason::Superseded));
        assert_eq!(site.submit(create_input(0, [3], 1)).await.unwrap(), receipt);
    });
}
