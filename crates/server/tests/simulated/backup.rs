//! A backup of a running cluster, restored onto empty disks.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use moefed_client::BackupDirectory;
use moefed_fuzzing::{assert_both_outcomes, iterate_mutators};
use moefed_platform::simulation::SimulatedDisk;
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::admin::{AccountState, AdminAction};
use moefed_protocol::backup::Backup;
use moefed_protocol::{ErrorCode, Hash, RefusalReason, Verdict, Version};
use moefed_record::{decode_record, encode_record};
use moefed_test_cluster::{ClusterOptions, TestCluster, create_input, run_with_cluster};
use serde::{Deserialize, Serialize};

use crate::requests::{RawSubmission, assert_error};

const BACKUP_PATH: &str = "/backup";

/// The fields that every release writes to a backup's index.
#[derive(Serialize, Deserialize)]
pub struct Index {
    pub ledger: Backup,
    pub records: Vec<Extent>,
}

#[derive(Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    length: u64,
    hash: Hash,
}

/// The backup must survive a power loss of the operator's machine as soon as it is complete.
pub async fn create_backup(cluster: &TestCluster) -> (Arc<SimulatedDisk>, BackupDirectory) {
    let disk = cluster.simulation.create_disk();
    cluster.admin.create_backup(Path::new(BACKUP_PATH), disk.clone()).await.unwrap();
    disk.lose_power();
    (disk.clone(), BackupDirectory::open(Path::new(BACKUP_PATH), disk).await.unwrap())
}

async fn open_verified_backup(disk: &Arc<SimulatedDisk>) -> moefed_client::Result<BackupDirectory> {
    let backup = BackupDirectory::open(Path::new(BACKUP_PATH), disk.clone()).await?;
    backup.verify_contents().await.map(|()| backup)
}

pub async fn replace_all_disks(cluster: &TestCluster) {
    for node in (0..5).map(|index| cluster.get_node(index)) {
        node.process.crash();
        node.disk.wipe();
    }
    for index in 0..5 {
        cluster.start_node(index).await;
    }
}

async fn restore_backup(
    cluster: &TestCluster,
    backup: &BackupDirectory,
    version: Option<Version>,
) -> moefed_client::Result<Version> {
    cluster.restore_backup(backup, version).await
}

#[test]
fn restore_keeps_published_receipts_and_moves_sites_that_saw_later_versions_forward() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let old = RawSubmission::new(&cluster, 5, 0, &[1]);
        let old_receipt = old.submit(&cluster.get_node(0)).await.unwrap();
        cluster.admin.close_round().await.unwrap();
        cluster.execute_action(AdminAction::PinVersion { version: Version(1) }).await;
        cluster
            .execute_action(AdminAction::SetAccountState { name: "site-9".into(), state: AccountState::Revoked })
            .await;
        for _ in 0..4 {
            cluster.run_round().await;
        }
        let unpublished = RawSubmission::new(&cluster, 5, 4, &[1]);
        assert_eq!(unpublished.submit(&cluster.get_node(0)).await.unwrap().round, Some(Version(6)));
        let receipts = cluster.admin.list_receipts("site-0", None, None).await.unwrap();
        let (actions, record) =
            (cluster.admin.list_actions().await.unwrap(), cluster.admin.get_round_record(Version(2)).await.unwrap());
        let hashes = [
            cluster.admin.get_stripe_hashes(Version(1)).await.unwrap(),
            cluster.admin.get_stripe_hashes(Version(5)).await.unwrap(),
        ];
        let (_, backup) = create_backup(&cluster).await;
        cluster.admin.close_round().await.unwrap();
        cluster.run_round().await;
        let site = cluster.open_site(2).await;
        assert_eq!(site.sync(None).await.unwrap().version, Version(7));

        replace_all_disks(&cluster).await;
        let version = restore_backup(&cluster, &backup, None).await.unwrap();
        assert!(version > Version(7));
        assert_eq!(site.sync(None).await.unwrap().version, version);
        for (version, hashes) in [Version(1), version].into_iter().zip(hashes) {
            assert_eq!(cluster.admin.get_stripe_hashes(version).await.unwrap(), hashes);
            cluster.admin.export_model(version, Arc::new(|_, _: &[f32]| Ok(()))).await.unwrap();
        }
        assert_eq!(cluster.admin.list_receipts("site-0", Some(Version(0)), None).await.unwrap(), receipts);
        let mut restored_actions = cluster.admin.list_actions().await.unwrap();
        assert_eq!(restored_actions.pop().unwrap().action, AdminAction::ConfirmRestore);
        assert_eq!(restored_actions, actions);
        assert_eq!(cluster.admin.get_round_record(Version(2)).await.unwrap(), record);
        assert_eq!(cluster.admin.get_round_record(version).await.unwrap().reverted_to, Some(Version(5)));
        let node = cluster.get_node(1);
        assert_eq!(old.submit(&node).await, Ok(old_receipt));
        assert_eq!(unpublished.submit(&node).await.unwrap().reason, Some(RefusalReason::StaleBase));
        assert_eq!(site.submit(create_input(Version(7), 1)).await.unwrap().reason, Some(RefusalReason::StaleBase));
        assert_error(node.call("site-9", "GET /v1/round", ()).await, ErrorCode::Unauthenticated, "revoked");
        let receipt = site.submit(create_input(version, 1)).await.unwrap();
        assert_eq!(receipt.status, Verdict::Accepted);
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn backup_of_a_restored_cluster_is_restored_in_turn_after_an_interruption() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let [first_receipt, _] = cluster.run_round().await;
        let (_, backup) = create_backup(&cluster).await;
        replace_all_disks(&cluster).await;
        assert_eq!(restore_backup(&cluster, &backup, Some(Version(100))).await.unwrap(), Version(100));
        let [second_receipt, _] = cluster.run_round().await;
        let (_, backup) = create_backup(&cluster).await;
        replace_all_disks(&cluster).await;
        let mut restore = moefed_protocol::backup::Restore {
            timeline: None,
            backup: backup.get_ledger().clone(),
            nodes: cluster.options.list_node_specs(),
            version: Version(200),
            operator_token_hash: Hash::compute(b"operator"),
            known_version: Version(0),
            reverted_to: None,
            later_actions: Vec::new(),
            former_nodes: Vec::new(),
            damaged_records: Default::default(),
        };
        let node = cluster.get_node(0);
        let send = async |restore: &_| {
            node.call("operator", "POST /v1/cluster/restore", serde_json::to_vec(restore).unwrap()).await
        };
        restore.backup.archive_keys.pop();
        assert_error(send(&restore).await, ErrorCode::InvalidInput, "archive_keys");
        restore.backup = backup.get_ledger().clone();
        send(&restore).await.unwrap();
        // The restore is interrupted here. No receipt is given until it is complete.
        let stale = RawSubmission::new(&cluster, 0, 0, &[1]);
        assert_error(stale.begin(&node).await, ErrorCode::Unavailable, "backup confirm");
        assert_eq!(restore_backup(&cluster, &backup, Some(Version(300))).await.unwrap(), Version(200));
        assert_eq!(
            cluster.admin.list_receipts("site-0", None, None).await.unwrap(),
            [first_receipt.clone(), second_receipt]
        );
        assert_eq!(stale.submit(&node).await.unwrap().original.as_deref(), Some(&first_receipt));
        cluster.run_round().await;
    });
}

#[test]
fn restore_refuses_a_running_cluster_a_low_version_and_damaged_weights() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        cluster.run_round().await;
        let (disk, backup) = create_backup(&cluster).await;
        let assert_refused = async |version, expected_text: &str| {
            let message = restore_backup(&cluster, &backup, Some(Version(version))).await.unwrap_err().to_string();
            assert!(message.contains(expected_text), "{message}");
        };
        let overwrite = cluster.admin.create_backup(Path::new(BACKUP_PATH), disk.clone()).await;
        assert!(overwrite.is_err_and(|error| error.to_string().contains("not empty")));
        assert_refused(9, "already exists").await;
        replace_all_disks(&cluster).await;
        assert_refused(1, "expected above the published version 1").await;
        let file = disk.open(&Path::new(BACKUP_PATH).join("version-1"), OpenMode::Existing).unwrap();
        file.write_all_at(b"damage", 10).unwrap();
        assert_refused(9, "version-1 is damaged").await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.wait_for_problem("No node that answers has a ledger").await;
    });
}

#[test]
fn index_that_disagrees_with_its_files_is_refused() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        cluster.run_round().await;
        let ((disk, _), path) = (create_backup(&cluster).await, Path::new(BACKUP_PATH).join("index"));
        let original = disk.read_file(&path).unwrap();
        let assert_refused = async |edit_index: fn(&mut Index), expected_text: &str| {
            let mut index = decode_record(1, &original).unwrap();
            edit_index(&mut index);
            disk.write_file_atomically(&path, &encode_record(1, &index)).unwrap();
            let message = open_verified_backup(&disk).await.err().unwrap().to_string();
            assert!(message.contains(expected_text), "{message}");
        };
        assert_refused(|index| index.records[0].length = u64::MAX, "archive is truncated").await;
        assert_refused(|index| index.records.clear(), "one entry for each").await;
        assert_refused(|index| index.ledger.stripe_hashes.values_mut().for_each(Vec::clear), "one entry for each")
            .await;
    });
}

#[test]
fn backup_with_a_mutated_file_is_refused() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        cluster.run_round().await;
        let (disk, _) = create_backup(&cluster).await;
        let directory = Path::new(BACKUP_PATH);
        let names = disk.list_directory(directory).unwrap();
        for mut mutator in iterate_mutators(1500) {
            let path = directory.join(&names[mutator.choose_index(names.len())]);
            let contents = disk.read_file(&path).unwrap();
            let mutant = mutator.mutate_bytes(&contents);
            disk.write_file_atomically(&path, &mutant).unwrap();
            assert!(open_verified_backup(&disk).await.is_err() || mutant.starts_with(&contents), "{path:?}");
            disk.write_file_atomically(&path, &contents).unwrap();
        }
        open_verified_backup(&disk).await.unwrap();
    });
}

/// The checksum stops almost every mutant of the previous test before the index is decoded.
#[test]
fn mutated_index_with_a_valid_checksum_is_refused_or_consistent() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        cluster.run_round().await;
        let (disk, _) = create_backup(&cluster).await;
        let (path, mut outcomes) = (Path::new(BACKUP_PATH).join("index"), Vec::new());
        let body = disk.read_file(&path).unwrap().split_off(size_of::<Hash>());
        for mut mutator in iterate_mutators(5000) {
            let mutant = mutator.mutate_bytes(&body);
            disk.write_file_atomically(&path, &[&Hash::compute(&mutant).0[..], &mutant].concat()).unwrap();
            let result = open_verified_backup(&disk).await;
            if let Ok(ledger) = result.as_ref().map(BackupDirectory::get_ledger) {
                let stripe_count = ledger.layout.iterate_stripes().count();
                assert!(ledger.stripe_hashes.values().all(|hashes| hashes.len() == stripe_count));
            }
            outcomes.push(result.is_ok());
        }
        assert_both_outcomes(outcomes);
    });
}
