//! A long history: paged lists, archived manifests, lost records, and backups that share files.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use moefed_client::{BackupDirectory, BackupOutcome};
use moefed_ledger::archive::{MetricRecord, decode_value, encode_value};
use moefed_platform::simulation::SimulatedDisk;
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::admin::{AdminAction, ReceiptPage};
use moefed_protocol::evaluation::SiteMetrics;
use moefed_protocol::{ErrorCode, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, run_with_cluster};
use tokio::time::sleep;

use crate::requests::RawSubmission;

const ARCHIVE_PATH: &str = "/data/ledger/archive";

fn build_options(node_count: u32) -> ClusterOptions {
    let mut options = ClusterOptions { node_count, ..ClusterOptions::default() };
    options.tuning.consensus.archive_scrub_interval = Duration::from_secs(5);
    options
}

async fn create_backup(
    cluster: &TestCluster,
    disk: &Arc<SimulatedDisk>,
    path: &str,
    previous: Option<&BackupDirectory>,
) -> BackupOutcome {
    let outcome = cluster.admin.create_incremental_backup(Path::new(path), disk.clone(), previous).await.unwrap();
    outcome.backup.verify_contents().await.unwrap();
    outcome
}

async fn wipe_nodes(cluster: &TestCluster, indexes: &[u32]) {
    for node in indexes.iter().map(|index| cluster.get_node(*index)) {
        node.process.crash();
        node.disk.wipe();
    }
    for index in indexes {
        cluster.start_node(*index).await;
    }
}

#[test]
fn receipts_metrics_and_actions_of_more_than_1000_rounds_are_all_listed() {
    run_with_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() }, async |cluster| {
        let (node, mut receipts) = (cluster.get_node(0), Vec::new());
        for base_version in 0..1020 {
            let submission = RawSubmission::new(&cluster, base_version as usize % 10, base_version, &[1]);
            receipts.push(submission.submit(&node).await.unwrap());
            if base_version % 10 == 0 {
                let report = serde_json::json!({"version": base_version, "record_count": 1, "metrics": {"loss": 1}});
                node.call("site-0", "POST /v1/evaluations", report.to_string()).await.unwrap();
            }
            cluster.admin.close_round().await.unwrap();
        }
        receipts.retain(|receipt| receipt.site == "site-8");
        assert_eq!(cluster.admin.list_receipts("site-8", None, None).await.unwrap(), receipts);
        let range = cluster.admin.list_receipts("site-8", Some(Version(10)), Some(Version(1008))).await.unwrap();
        assert_eq!(range, receipts[1..101]);
        let page: ReceiptPage =
            node.call_json("site-8", "GET /v1/receipts?paged=true&to_version=99", ()).await.unwrap();
        assert_eq!(page, ReceiptPage { receipts: receipts[..10].to_vec(), next_to_version: None });
        assert_eq!(cluster.admin.list_actions().await.unwrap().len(), 1020);
        let evaluations = cluster.admin.list_evaluations(Default::default()).await.unwrap().versions;
        assert_eq!(Vec::from_iter(evaluations.iter().map(|it| it.version.0)), Vec::from_iter((0..1020).step_by(10)));
    });
}

#[test]
fn round_with_archived_manifests_is_repaired_on_each_wiped_node_and_passes_its_audit() {
    let mut options = build_options(3);
    (options.tuning.consensus.snapshot_entry_count, options.tuning.consensus.retained_entry_count) = (2, 1);
    run_with_cluster(options, async |cluster| {
        let receipts = cluster.run_round().await;
        sleep(Duration::from_secs(2)).await;
        for _ in 0..100 {
            cluster.execute_action(AdminAction::ResumeRounds).await;
        }
        let count_manifests = || {
            let (disk, directory) = (cluster.get_node(0).disk, Path::new(ARCHIVE_PATH));
            let names = disk.list_directory(directory).unwrap();
            let contents = Vec::from_iter(names.iter().flat_map(|name| disk.read_file(&directory.join(name)).unwrap()));
            String::from_utf8_lossy(&contents).matches("nonce").count()
        };
        for index in 0..3 {
            assert_eq!(count_manifests(), 2);
            wipe_nodes(&cluster, &[index]).await;
            cluster.wait_until_ready().await;
            sleep(Duration::from_secs(1)).await;
        }
        cluster.verify_version(Version(1), &receipts).await;
    });
}

#[test]
fn node_that_cannot_write_its_ledger_is_a_problem_until_it_can() {
    run_with_cluster(build_options(3), async |cluster| {
        let disk = cluster.get_node(2).disk;
        disk.set_capacity_bytes(Some(disk.count_used_bytes()));
        cluster.execute_action(AdminAction::ResumeRounds).await;
        cluster.wait_for_problem("node-2 cannot write its ledger or its archive").await;
        assert!(!cluster.admin.get_status().await.unwrap().nodes[2].ready);
        disk.set_capacity_bytes(None);
        cluster.wait_until_ready().await;
    });
}

#[test]
fn repeated_backup_adds_only_what_is_new_and_repairs_the_files_that_it_shares() {
    run_with_cluster(build_options(1), async |cluster| {
        let disk = cluster.simulation.create_disk();
        let get_length = |path: &str| disk.read_file(Path::new(path)).unwrap().len() as u64;
        cluster.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
        for _ in 0..10 {
            cluster.run_round().await;
        }
        let first = create_backup(&cluster, &disk, "/first", None).await.backup.with_shared_files();
        let archive_bytes = get_length("/first/archive");
        assert_eq!(create_backup(&cluster, &disk, "/unchanged", Some(&first)).await.added_bytes, 0);
        cluster.run_round().await;
        let second = create_backup(&cluster, &disk, "/second", Some(&first)).await;
        assert!(second.added_bytes - get_length("/second/version-11") < archive_bytes / 5);
        first.verify_contents().await.unwrap();
        disk.remove_directory(Path::new("/first")).unwrap();
        second.backup.verify_contents().await.unwrap();
        for path in ["/second/archive", "/second/version-0"] {
            disk.open(Path::new(path), OpenMode::Existing).unwrap().write_all_at(b"damage", 1000).unwrap();
        }
        let second = second.backup.with_shared_files();
        let added_bytes = create_backup(&cluster, &disk, "/third", Some(&second)).await.added_bytes;
        assert!(added_bytes < (archive_bytes + get_length("/second/version-0")) / 5);
        second.verify_contents().await.unwrap();
    });
}

#[test]
fn repeated_backup_downloads_only_what_is_new_or_damaged_and_shares_no_damage() {
    run_with_cluster(build_options(1), async |cluster| {
        let disk = cluster.simulation.create_disk();
        cluster.run_round().await;
        let first = create_backup(&cluster, &disk, "/first", None).await;
        let second = create_backup(&cluster, &disk, "/second", Some(&first.backup)).await;
        assert_eq!(second.added_bytes, 0);
        disk.lose_power();
        for path in ["/first/archive", "/first/version-1"] {
            disk.open(Path::new(path), OpenMode::Existing).unwrap().write_all_at(b"damage", 100).unwrap();
        }
        second.backup.verify_contents().await.unwrap();
        let added_bytes = create_backup(&cluster, &disk, "/third", Some(&first.backup)).await.added_bytes;
        assert!((1..first.added_bytes / 2).contains(&added_bytes), "{added_bytes}");
    });
}

#[test]
fn lost_metrics_are_kept_and_repaired_from_a_backup_in_which_they_were_still_open() {
    run_with_cluster(build_options(3), async |cluster| {
        let (admin, disk, node) = (&cluster.admin, cluster.simulation.create_disk(), cluster.get_node(0));
        let report = serde_json::json!({"version": 0, "record_count": 1, "metrics": {"loss": 1}});
        node.call("site-0", "POST /v1/evaluations", report.to_string()).await.unwrap();
        let earlier = create_backup(&cluster, &disk, "/earlier", None).await.backup;
        for _ in 0..5 {
            cluster.run_round().await;
        }
        let value = node.call("operator", "GET /v1/archive/metrics-0", ()).await.unwrap();
        let path = Path::new(ARCHIVE_PATH).join(moefed_protocol::Hash::compute(&value).to_string());
        let delete_record = async || {
            sleep(Duration::from_secs(2)).await;
            (0..3).for_each(|index| cluster.get_node(index).disk.remove_file(&path).unwrap());
            sleep(Duration::from_secs(30)).await;
            cluster.wait_for_problem("among them metrics-0").await;
        };
        delete_record().await;
        assert!(create_backup(&cluster, &disk, "/next", Some(&earlier)).await.backup.list_lost_records().is_empty());
        admin.repair_records(&earlier, &admin.list_lost_records().await.unwrap()).await.unwrap();
        cluster.wait_until_ready().await;

        // Backups of release 0.3.0 have open metrics in format 1.
        delete_record().await;
        let old_value = encode_value(&SiteMetrics::from(decode_value::<MetricRecord>(&value).unwrap()));
        node.call("operator", "PUT /v1/lost-records", old_value).await.unwrap();
        assert_eq!(node.call("operator", "GET /v1/archive/metrics-0", ()).await.unwrap(), value);
    });
}

#[test]
fn lost_record_is_named_blocks_no_backup_and_is_repaired_from_an_earlier_one() {
    run_with_cluster(build_options(3), async |cluster| {
        cluster.run_round().await;
        let (admin, disk) = (&cluster.admin, cluster.simulation.create_disk());
        let record = admin.get_round_record(Version(1)).await.unwrap();
        let earlier = create_backup(&cluster, &disk, "/earlier", None).await.backup;
        sleep(Duration::from_secs(2)).await;
        let value = cluster.get_node(0).call("operator", "GET /v1/archive/round-1", ()).await.unwrap();
        let path = Path::new(ARCHIVE_PATH).join(moefed_protocol::Hash::compute(&value).to_string());
        (0..3).for_each(|index| cluster.get_node(index).disk.remove_file(&path).unwrap());
        let status = cluster.wait_for_status("three problems", |status| {
            status.problems.iter().filter(|problem| problem.contains("among them round-1")).count() == 3
        });
        assert!(status.await.nodes.iter().all(|node| node.ready));
        assert!(create_backup(&cluster, &disk, "/shared", Some(&earlier)).await.backup.list_lost_records().is_empty());
        let partial = create_backup(&cluster, &disk, "/partial", None).await.backup;
        assert_eq!(partial.list_lost_records(), ["round-1"]);

        admin.repair_records(&earlier, &admin.list_lost_records().await.unwrap()).await.unwrap();
        cluster.wait_until_ready().await;
        assert_eq!(admin.get_round_record(Version(1)).await.unwrap(), record);

        wipe_nodes(&cluster, &[0, 1, 2]).await;
        cluster.restore_backup(&partial, None).await.unwrap();
        assert_eq!(admin.get_round_record(Version(1)).await.unwrap_err().get_api_code(), Some(ErrorCode::Released));
        cluster.run_round().await;

        // The original hash passes through a further backup and restore.
        let next = create_backup(&cluster, &disk, "/next", Some(&partial)).await.backup;
        wipe_nodes(&cluster, &[0, 1, 2]).await;
        cluster.restore_backup(&next, None).await.unwrap();
        admin.repair_records(&earlier, &admin.list_lost_records().await.unwrap()).await.unwrap();
        assert_eq!(admin.get_round_record(Version(1)).await.unwrap(), record);
    });
}
