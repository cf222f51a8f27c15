//! Backups whose index lacks the fields that an operator's program before 0.3.1 omitted.

use std::path::Path;
use std::time::Duration;

use moefed_client::BackupDirectory;
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::backup::Backup;
use moefed_protocol::{Settings, Version};
use moefed_record::{decode_record, encode_record};
use moefed_test_cluster::{ClusterOptions, TestCluster, run_with_cluster};
use tokio::time::sleep;

use crate::backup::{Index, create_backup, replace_all_disks};

/// [`Index`] has no `lost_record_hashes`. `remove_fields` clears the omitted fields of the ledger's part.
async fn create_old_backup(cluster: &TestCluster, remove_fields: fn(&mut Backup)) -> BackupDirectory {
    let ((disk, _), directory) = (create_backup(cluster).await, Path::new("/backup"));
    let mut index: Index = decode_record(1, &disk.read_file(&directory.join("index")).unwrap()).unwrap();
    remove_fields(&mut index.ledger);
    disk.write_file_atomically(&directory.join("index"), &encode_record(1, &index)).unwrap();
    disk.remove_file(&directory.join("index-copy")).unwrap();
    BackupDirectory::open(directory, disk).await.unwrap()
}

async fn restore_on_empty_disks(cluster: &TestCluster, backup: &BackupDirectory) -> Version {
    replace_all_disks(cluster).await;
    cluster.restore_backup(backup, None).await.unwrap()
}

async fn report_loss(cluster: &TestCluster, version: Version, loss: f64) {
    let report = serde_json::json!({"version": version, "record_count": 100, "metrics": {"loss": loss}});
    cluster.get_node(0).call("site-0", "POST /v1/evaluations", report.to_string()).await.unwrap();
}

#[test]
fn study_stays_finished_after_reverts_and_restores_although_the_index_omits_that() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let is_restored_as_finished = async || {
            let backup = create_old_backup(&cluster, |ledger| (ledger.is_finished, ledger.site_sizes) = (false, None));
            restore_on_empty_disks(&cluster, &backup.await).await;
            create_backup(&cluster).await.1.get_ledger().is_finished
        };
        cluster.run_round().await;
        cluster.execute_action(AdminAction::FinishStudy).await;
        cluster.execute_action(AdminAction::RevertModel { version: Version(0) }).await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.admin.get_round().await.unwrap().version, Version(2));
        assert!(is_restored_as_finished().await, "after a revert");
        assert!(is_restored_as_finished().await, "after a revert and a restore");
        cluster.execute_action(AdminAction::ResumeRounds).await;
        assert!(!is_restored_as_finished().await, "after a resume");
    });
}

#[test]
fn ended_search_stays_ended_although_the_index_omits_its_first_version() {
    let mut options = ClusterOptions::default();
    options.settings.best_metric = Some("min:loss".into());
    run_with_cluster(options, async |cluster| {
        cluster.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
        report_loss(&cluster, Version(0), 0.1).await;
        for _ in 0..5 {
            cluster.run_round().await;
        }
        for criterion in ["off", "min:loss"] {
            let settings = Settings { best_metric: Some(criterion.into()), ..cluster.options.settings.clone() };
            cluster.execute_action(AdminAction::UpdateSettings { settings }).await;
        }
        cluster.run_round().await;
        report_loss(&cluster, Version(6), 1.0).await;
        let backup = create_old_backup(&cluster, |ledger| ledger.search_first_versions.clear()).await;
        let revert_target = restore_on_empty_disks(&cluster, &backup).await.get_next();
        for version in [revert_target, revert_target.get_next()] {
            cluster.run_round().await;
            report_loss(&cluster, version, 1.5).await;
        }
        cluster.execute_action(AdminAction::RevertModel { version: revert_target }).await;
        sleep(Duration::from_secs(3)).await;
        let best = cluster.admin.list_evaluations(Default::default()).await.unwrap().best.unwrap();
        assert_eq!(best.version, Version(6));
    });
}

#[test]
fn lost_record_without_a_hash_is_repaired_only_from_a_backup_in_which_it_is_final() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        report_loss(&cluster, Version(0), 2.0).await;
        let (_, incomplete_backup) = create_backup(&cluster).await;
        report_loss(&cluster, Version(0), 0.125).await;
        for _ in 0..6 {
            cluster.run_round().await;
        }
        let ((_, intact_backup), (disk, damaged_backup)) =
            (create_backup(&cluster).await, create_backup(&cluster).await);
        let index: Index = decode_record(1, &disk.read_file(Path::new("/backup/index")).unwrap()).unwrap();
        let record_index = index.ledger.archive_keys.iter().position(|key| key == "metrics-0").unwrap();
        let archive = disk.open(Path::new("/backup/archive"), OpenMode::Existing).unwrap();
        archive.write_all_at(b"damage", index.records[record_index].offset).unwrap();
        restore_on_empty_disks(&cluster, &damaged_backup).await;
        restore_on_empty_disks(&cluster, &create_old_backup(&cluster, |_| {}).await).await;
        for (backup, expected_lost_count) in [(incomplete_backup, 1), (intact_backup, 0)] {
            cluster.admin.repair_records(&backup, &["metrics-0".into()].into()).await.unwrap();
            sleep(Duration::from_secs(3)).await;
            assert_eq!(cluster.admin.list_lost_records().await.unwrap().len(), expected_lost_count);
        }
        let page = cluster.admin.list_evaluations(Default::default()).await.unwrap();
        assert_eq!(page.versions[0].means["loss"].mean, 0.125);
    });
}
