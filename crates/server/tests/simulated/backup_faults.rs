//! Backups that are interrupted, overlap, outlast retention or are damaged.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use moefed_client::BackupDirectory;
use moefed_platform::simulation::SimulatedDisk;
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::api::FEATURE_LEVEL_HEADER;
use moefed_protocol::{ErrorCode, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, build_request, run_with_cluster};
use tokio::time::{sleep, timeout};

use crate::backup::{create_backup, replace_all_disks};

fn flip_bit(disk: &SimulatedDisk, name: &str) {
    let path = Path::new("/backup").join(name);
    let byte = disk.read_file(&path).unwrap()[40] ^ 1;
    disk.open(&path, OpenMode::Existing).unwrap().write_all_at(&[byte], 40).unwrap();
}

/// Runs `work` during a backup whose every file access takes up to `max_delay`.
async fn create_slow_backup(
    cluster: &TestCluster,
    max_delay: Duration,
    work: impl Future<Output = ()>,
) -> BackupDirectory {
    let (process, disk) = (cluster.simulation.start_process("backup"), cluster.simulation.create_disk());
    process.set_max_blocking_delay(max_delay);
    let (admin, backup_disk) = (cluster.admin.clone(), disk.clone());
    let task = process.spawn(async move { admin.create_backup(Path::new("/backup"), backup_disk).await });
    while disk.list_directory(Path::new("/backup")).unwrap_or_default().len() < 2 {
        sleep(Duration::from_millis(10)).await;
    }
    work.await;
    let backup = task.await.unwrap().unwrap();
    backup.verify_contents().await.unwrap();
    backup
}

#[test]
fn backup_removes_the_files_of_an_interrupted_one_and_no_others() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        cluster.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
        let (disk, previous) = create_backup(&cluster).await;
        cluster.run_round().await;
        let create = |path| cluster.admin.create_incremental_backup(Path::new(path), disk.clone(), Some(&previous));
        let assert_file_is_kept = async |directory, name: &str| {
            let path = Path::new(directory).join(name);
            disk.create_directory(Path::new(directory)).unwrap();
            disk.write_file_atomically(&path, b"not from a backup").unwrap();
            assert!(create(directory).await.is_err_and(|error| error.to_string().contains(name)));
            assert_eq!(disk.read_file(&path).unwrap(), b"not from a backup");
            disk.remove_file(&path).unwrap();
            disk.sync_directory(Path::new(directory)).unwrap();
        };
        for name in ["version-1", "version-0.safetensors", "archive", "index.tmp"] {
            assert_file_is_kept("/exports", name).await;
        }
        let mut interruption_count = 0;
        while disk.read_file(Path::new("/next/index")).is_err() {
            assert_file_is_kept("/next", "version-7").await;
            interruption_count += 1;
            let result = timeout(Duration::from_millis(2 * interruption_count), create("/next")).await;
            result.into_iter().for_each(|outcome| drop(outcome.unwrap()));
            sleep(Duration::from_millis(10)).await;
            disk.lose_power();
        }
        assert!(interruption_count > 10);
        previous.verify_contents().await.unwrap();
        BackupDirectory::open(Path::new("/next"), disk.clone()).await.unwrap().verify_contents().await.unwrap();
    });
}

#[test]
fn second_backup_into_the_directory_of_a_running_one_is_refused() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        for delay_ms in 0..30 {
            let disk = cluster.simulation.create_disk();
            let create = async |delay_ms| {
                sleep(Duration::from_millis(delay_ms)).await;
                cluster.admin.create_backup(Path::new("/backup"), disk.clone()).await
            };
            let (first, second) = tokio::join!(biased; create(0), create(delay_ms));
            assert_ne!(first.is_ok(), second.is_ok());
            first.or(second).unwrap().verify_contents().await.unwrap();
        }
    });
}

#[test]
fn slow_backup_keeps_a_superseded_best_version_and_leaves_out_an_unpinned_one() {
    let mut options = ClusterOptions::default();
    (options.settings.best_metric, options.settings.version_history) = (Some("min:loss".into()), Some(Duration::ZERO));
    run_with_cluster(options, async |cluster| {
        let run_round = async |version: u64, loss: u32| {
            let report = serde_json::json!({"version": version, "record_count": 100, "metrics": {"loss": loss}});
            for site in ["site-0", "site-1", "site-2"] {
                cluster.get_node(0).call(site, "POST /v1/evaluations", report.to_string()).await.unwrap();
            }
            cluster.run_round().await;
        };
        cluster.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
        for (version, loss) in (0..).zip([50, 20, 30]) {
            run_round(version, loss).await;
        }
        let improve_model = async {
            sleep(Duration::from_secs(2)).await;
            cluster.execute_action(AdminAction::UnpinVersion { version: Version(0) }).await;
            for version in 3..11 {
                run_round(version, 20 - version as u32).await;
            }
        };
        let backup = create_slow_backup(&cluster, Duration::from_secs(20), improve_model).await;
        assert_eq!(Vec::from_iter(backup.get_ledger().stripe_hashes.keys().map(|version| version.0)), [1, 3]);
        replace_all_disks(&cluster).await;
        cluster.restore_backup(&backup, None).await.unwrap();
    });
}

#[test]
fn intact_weights_are_restored_whatever_other_file_is_damaged_or_missing() {
    for (name, is_missing) in
        ["archive", "index", "version-0"].into_iter().flat_map(|name| [(name, false), (name, true)])
    {
        run_with_cluster(ClusterOptions::default(), async |cluster| {
            cluster.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
            cluster.run_round().await;
            let (admin, (disk, _)) = (&cluster.admin, create_backup(&cluster).await);
            let (hashes, record) =
                (admin.get_stripe_hashes(Version(1)).await, admin.get_round_record(Version(1)).await);
            match is_missing {
                true => disk.remove_file(&Path::new("/backup").join(name)).unwrap(),
                false => flip_bit(&disk, name),
            }
            replace_all_disks(&cluster).await;
            let backup = BackupDirectory::open(Path::new("/backup"), disk).await.unwrap();
            let version = cluster.restore_backup(&backup, None).await.unwrap();
            assert_eq!(admin.get_stripe_hashes(version).await.unwrap(), hashes.unwrap());
            admin.export_model(version, Arc::new(|_, _: &[f32]| Ok(()))).await.unwrap();
            assert_eq!(admin.get_stripe_hashes(Version(0)).await.is_ok(), name != "version-0");
            let has_records = (name, is_missing) != ("archive", true);
            let expected_record = if has_records { Ok(record.unwrap()) } else { Err(Some(ErrorCode::Released)) };
            assert_eq!(admin.get_round_record(Version(1)).await.map_err(|error| error.get_api_code()), expected_record);
            assert_eq!(admin.list_actions().await.unwrap().len(), if has_records { 3 } else { 1 });
            cluster.run_round().await;
            assert_eq!(admin.list_receipts("site-0", Some(version), None).await.unwrap().len(), 1);
            create_backup(&cluster).await;
        });
    }
}

#[test]
fn unsynced_repair_of_shared_weights_is_durable_after_the_next_backup() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        // A power loss keeps some unsynced writes.
        for _ in 0..10 {
            let (disk, previous) = create_backup(&cluster).await;
            flip_bit(&disk, "version-0");
            disk.open(Path::new("/backup/version-0"), OpenMode::Existing).unwrap().sync().unwrap();
            flip_bit(&disk, "version-0");
            let (path, previous) = (Path::new("/next"), previous.with_shared_files());
            cluster.admin.create_incremental_backup(path, disk.clone(), Some(&previous)).await.unwrap();
            disk.lose_power();
            BackupDirectory::open(path, disk).await.unwrap().verify_contents().await.unwrap();
        }
    });
}

#[test]
fn verification_names_a_missing_index_file() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        for path in ["/backup/index", "/backup/index-copy"] {
            let (disk, _) = create_backup(&cluster).await;
            disk.remove_file(Path::new(path)).unwrap();
            let result = BackupDirectory::open(Path::new("/backup"), disk).await.unwrap().verify_contents().await;
            assert!(result.is_err_and(|error| error.to_string().contains(path)), "{path}");
        }
    });
}

#[test]
fn records_that_a_restore_skipped_are_named_kept_by_the_next_backup_and_repaired() {
    for remedy in ["repair", "repeated restore", "restore of the next backup"] {
        run_with_cluster(ClusterOptions::default(), async |cluster| {
            let ([receipt, _], admin) = (cluster.run_round().await, &cluster.admin);
            let (status, reason) = (moefed_protocol::Verdict::Refused, Some(moefed_protocol::RefusalReason::StaleBase));
            let mut discarded_receipt = moefed_protocol::Receipt {
                status,
                reason,
                round: None,
                encoding: None,
                ..cluster.submit_accepted(0).await
            };
            let (disk, backup) = create_backup(&cluster).await;
            disk.rename(Path::new("/backup/archive"), Path::new("/archive")).unwrap();
            replace_all_disks(&cluster).await;
            cluster.restore_backup(&backup, None).await.unwrap();
            assert!(admin.list_lost_records().await.unwrap().contains("receipts-0"));
            cluster.wait_for_problem("The restore skipped").await;
            disk.rename(Path::new("/archive"), Path::new("/backup/archive")).unwrap();
            match remedy {
                "repair" => admin.repair_records(&backup, &admin.list_lost_records().await.unwrap()).await.unwrap(),
                "repeated restore" => drop(cluster.restore_backup(&backup, None).await.unwrap()),
                _ => {
                    let next = admin.create_incremental_backup(Path::new("/next"), disk, Some(&backup)).await.unwrap();
                    replace_all_disks(&cluster).await;
                    cluster.restore_backup(&next.backup, None).await.unwrap();
                }
            }
            cluster.wait_until_ready().await;
            assert_eq!(admin.list_lost_records().await.unwrap(), [].into());
            discarded_receipt.timeline = Some(admin.get_round().await.unwrap().get_ancestry().current.id);
            assert_eq!(
                admin.list_receipts("site-0", None, None).await.unwrap(),
                [receipt, discarded_receipt],
                "{remedy}"
            );
        });
    }
}

#[test]
fn pinned_version_is_restored_from_deferred_stripe_hashes() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        cluster.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
        cluster.run_round().await;
        let (admin, (_, backup)) = (&cluster.admin, create_backup(&cluster).await);
        replace_all_disks(&cluster).await;
        let (mut restore, damage) = admin
            .plan_restore(
                &backup,
                cluster.options.list_node_specs(),
                &moefed_test_cluster::read_predecessor(&backup).await,
            )
            .await
            .unwrap();
        restore.defer_stripe_hashes();
        assert!(restore.backup.stripe_hashes[&Version(0)].is_empty());
        admin.begin_restore(&restore, &damage).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        admin.complete_restore(&backup, &damage).await.unwrap();
        cluster.execute_action(AdminAction::ConfirmRestore).await;
        cluster.wait_until_ready().await;
        assert_eq!(admin.get_stripe_hashes(Version(0)).await.unwrap(), backup.get_ledger().stripe_hashes[&Version(0)]);
        admin.export_model(Version(0), Arc::new(|_, _: &[f32]| Ok(()))).await.unwrap();
    });
}

#[test]
fn backup_has_the_metrics_that_selected_its_best_version_and_no_later_report() {
    let mut options = ClusterOptions::default();
    options.settings.best_metric = Some("min:loss".into());
    run_with_cluster(options, async |cluster| {
        let report_loss = async |version: u64, loss: u32| {
            let report = serde_json::json!({"version": version, "record_count": 100, "metrics": {"loss": loss}});
            cluster.get_node(0).call("site-0", "POST /v1/evaluations", report.to_string()).await.unwrap();
        };
        cluster.run_round().await;
        report_loss(0, 2).await;
        report_loss(1, 1).await;
        let expected = cluster.admin.list_evaluations(Default::default()).await.unwrap().versions;
        let backup = create_slow_backup(&cluster, Duration::from_secs(20), report_loss(1, 3)).await;
        replace_all_disks(&cluster).await;
        cluster.restore_backup(&backup, None).await.unwrap();
        let restored = cluster.admin.list_evaluations(Default::default()).await.unwrap().versions;
        assert!(restored.iter().map(|it| &it.means).eq(expected.iter().map(|it| &it.means)), "{restored:?}");
    });
}

#[test]
fn backup_is_refused_to_a_client_that_would_omit_its_timelines() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        for (feature_level, expected_status) in [(2, 409), (3, 409), (4, 409), (5, 200)] {
            let mut request = build_request("operator", "GET /v1/backup", ().into());
            request.headers_mut().insert(FEATURE_LEVEL_HEADER, feature_level.into());
            assert_eq!(cluster.get_node(0).send_request(request).await.status(), expected_status);
        }
    });
}

#[test]
fn interrupted_export_into_a_used_directory_leaves_no_description_of_the_earlier_round() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        cluster.run_round().await;
        cluster.run_round().await;
        let (disk, directory) = (cluster.simulation.create_disk(), Path::new("/export"));
        cluster.admin.export_round(Version(1), disk.clone(), directory).await.unwrap();
        let read_files = || {
            let names = disk.list_directory(directory).unwrap().into_iter();
            BTreeMap::from_iter(names.map(|name| (name.clone(), disk.read_file(&directory.join(name)).unwrap())))
        };
        let earlier_files = read_files();
        for timeout_ms in 1.. {
            let export = cluster.admin.export_round(Version(2), disk.clone(), directory);
            if let Ok(result) = timeout(Duration::from_millis(timeout_ms), export).await {
                return result.unwrap();
            }
            sleep(Duration::from_millis(100)).await;
            let files = read_files();
            assert!(files == earlier_files || files.get("round.json") != earlier_files.get("round.json"));
        }
    });
}
