//! Files that are intact, but whose reads fail.

use std::path::Path;
use std::time::Duration;

use moefed_consensus::ConsensusError;
use moefed_platform::FileSystem;
use moefed_platform::simulation::run_simulation;
use tokio::time::sleep;

use crate::archive::{assert_records, update_archive};
use crate::returning_voters::resume_on_majority;
use crate::run_seeds;
use crate::storage::{has_second_generation, list_files};
use crate::workload::{Cluster, DIRECTORY, wait_until};

fn inject_read_errors(cluster: &Cluster, node_id: usize, subdirectory: &str) {
    cluster.disks[node_id].set_unreadable_directory(Path::new(DIRECTORY).join(subdirectory).to_str());
}

/// Writes records 1000..1100 as a pack, and enough entries that the log no longer holds them.
async fn write_pack(cluster: &Cluster) {
    assert!(update_archive(cluster, 1000..1100, 0..0).await);
    cluster.add_values(0, 300).await;
    sleep(Duration::from_secs(1)).await;
}

#[test]
fn packs_that_are_unreadable_at_the_start_are_read_again() {
    run_seeds(2, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        write_pack(&cluster).await;
        cluster.cut_power(0..3);
        (0..3).for_each(|node_id| inject_read_errors(&cluster, node_id, "archive"));
        cluster.start_stopped_nodes().await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.get_status(0).archive.lost_count, 0);
        assert!(cluster.read_archive(0, 1000).await.unwrap_err().is_retryable());
        cluster.disks.iter().for_each(|disk| disk.set_unreadable_directory(None));
        cluster.wait_for_settled_roles().await;
        assert_records(&cluster, 0, 1000..1100).await;
    });
}

#[test]
fn a_learner_fetches_the_readable_records_and_waits_for_an_unreadable_one() {
    run_seeds(2, async |simulation| {
        let cluster = Cluster::new(simulation, 2).create(1).await;
        write_pack(&cluster).await;
        cluster.crash_node(1);
        cluster.disks[1].wipe();
        cluster.disks[0].set_unreadable_directory(list_files(&cluster, 0, "archive")[0].to_str());
        cluster.start_node(1).await;
        cluster.set_members(&[1], &[1]).await;
        sleep(Duration::from_secs(10)).await;
        let status = cluster.get_status(1);
        assert_eq!((status.archive.missing_count, status.archive.lost_count), (1, 0));
        assert_eq!(status.voters, [0]);
        cluster.disks[0].set_unreadable_directory(None);
        wait_until("node 1 leads", || cluster.get_status(1).is_leader).await;
        cluster.crash_node(0);
        cluster.check_running_nodes().await;
    });
}

/// Moves the archive files of node 0 to another directory while `action` runs.
async fn move_archive_during(cluster: &Cluster, action: impl Future<Output = ()>) {
    let paths = list_files(cluster, 0, "archive");
    let get_moved_path = |path: &Path| Path::new(DIRECTORY).with_file_name(path.file_name().unwrap());
    paths.iter().for_each(|path| cluster.disks[0].rename(path, &get_moved_path(path)).unwrap());
    action.await;
    paths.iter().for_each(|path| cluster.disks[0].rename(&get_moved_path(path), path).unwrap());
}

#[test]
fn a_learner_waits_for_files_that_are_temporarily_absent() {
    run_seeds(2, async |simulation| {
        let cluster = Cluster::new(simulation, 2).create(1).await;
        write_pack(&cluster).await;
        cluster.crash_node(1);
        cluster.disks[1].wipe();
        move_archive_during(&cluster, async {
            cluster.start_node(1).await;
            cluster.set_members(&[1], &[1]).await;
            sleep(Duration::from_secs(15)).await;
            let status = cluster.get_status(1);
            assert_eq!((status.archive.lost_count, status.voters), (0, vec![0]));
            assert!(cluster.read_archive(0, 1000).await.unwrap_err().is_retryable());
        })
        .await;
        wait_until("node 1 leads", || cluster.get_status(1).is_leader).await;
        cluster.crash_node(0);
        assert_records(&cluster, 1, 1000..1100).await;
    });
}

#[test]
fn files_that_return_after_the_start_are_read() {
    run_simulation(0, async |simulation| {
        let cluster = Cluster::new(simulation, 1).create(1).await;
        write_pack(&cluster).await;
        move_archive_during(&cluster, async {
            cluster.start_node(0).await;
            sleep(Duration::from_secs(5)).await;
        })
        .await;
        sleep(Duration::from_secs(5)).await;
        assert_records(&cluster, 0, 1000..1100).await;
    });
}

#[test]
fn the_records_of_unreadable_files_are_lost_once_the_files_are_deleted() {
    run_seeds(1, async |simulation| {
        let cluster = Cluster::new(simulation, 1).create(1).await;
        write_pack(&cluster).await;
        inject_read_errors(&cluster, 0, "archive");
        cluster.start_node(0).await;
        sleep(Duration::from_secs(5)).await;
        assert!(!cluster.get_status(0).has_settled_role);
        list_files(&cluster, 0, "archive").iter().for_each(|path| cluster.disks[0].remove_file(path).unwrap());
        cluster.wait_for_settled_roles().await;
        assert!(matches!(cluster.read_archive(0, 1000).await, Err(ConsensusError::RecordLost(_))));
    });
}

#[test]
fn a_node_with_one_unreadable_file_recovers_from_its_peers_after_a_power_loss() {
    for (subdirectory, prefix) in [("raft-0", "/log-"), ("raft-0", "/snapshot"), ("archive", "/pack-")] {
        run_seeds(1, async |simulation| {
            let cluster = Cluster::new(simulation, 3).create(3).await;
            write_pack(&cluster).await;
            cluster.cut_power(0..3);
            let paths = list_files(&cluster, 2, subdirectory);
            let path = paths.iter().filter_map(|path| path.to_str()).find(|path| path.contains(prefix)).unwrap();
            cluster.disks[2].set_unreadable_directory(Some(path));
            tokio::join!(biased; cluster.start_node(2), async {
                sleep(Duration::from_secs(5)).await;
                cluster.start_node(0).await;
                cluster.start_node(1).await;
                if subdirectory == "raft-0" {
                    sleep(Duration::from_secs(10)).await;
                    assert!(!has_second_generation(&cluster, 2));
                    resume_on_majority(&cluster, 0).await.unwrap();
                }
            });
            cluster.wait_for_settled_roles().await;
            assert!(cluster.try_check_node(2).await);
            assert_eq!(has_second_generation(&cluster, 2), subdirectory == "raft-0");
        });
    }
}

#[test]
fn an_unreadable_log_is_kept_beside_a_rolled_back_and_a_lagging_voter() {
    run_seeds(2, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        let image = cluster.disks[1].take_snapshot();
        cluster.crash_node(0);
        cluster.add_values(1, 20).await;
        cluster.cut_power(0..3);
        cluster.disks[1].restore_snapshot(&image);
        cluster.start_node(0).await;
        cluster.start_node(1).await;
        inject_read_errors(&cluster, 2, "raft-0");
        cluster.try_start_node(2, cluster.build_config(2)).await.unwrap_err();
        cluster.disks[2].set_unreadable_directory(None);
        cluster.start_node(2).await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn a_majority_with_unreadable_logs_keeps_them() {
    run_seeds(1, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        cluster.crash_node(0);
        cluster.add_values(1, 20).await;
        cluster.cut_power(0..3);
        cluster.start_node(0).await;
        for node_id in 1..3 {
            inject_read_errors(&cluster, node_id, "raft-0");
            let error = cluster.try_start_node(node_id, cluster.build_config(node_id)).await.unwrap_err();
            assert!(error.to_string().contains("injected I/O error"), "{error}");
            assert!(!has_second_generation(&cluster, node_id));
            cluster.disks[node_id].set_unreadable_directory(None);
        }
        cluster.start_stopped_nodes().await;
        cluster.check_running_nodes().await;
    });
}
