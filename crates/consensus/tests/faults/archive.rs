use std::ops::Range;
use std::time::Duration;

use moefed_consensus::ConsensusError;
use moefed_test_cluster::format_host;
use tokio::time::sleep;

use crate::run_seeds;
use crate::storage::{edit_file, list_files};
use crate::workload::{Cluster, Command, create_archive_value, wait_until};

/// Returns whether the command was acknowledged.
pub async fn update_archive(cluster: &Cluster, added: Range<u64>, deleted: Range<u64>) -> bool {
    let command = Command::UpdateArchive { added: added.collect(), deleted: deleted.collect() };
    matches!(cluster.call_node(0, |node| async move { node.propose(command).await }).await, Some(Ok(_)))
}

pub async fn assert_records(cluster: &Cluster, node_id: usize, values: Range<u64>) {
    for value in values {
        assert_eq!(cluster.read_archive(node_id, value).await.unwrap(), Some(create_archive_value(value)));
    }
}

fn corrupt_archive(cluster: &Cluster, node_id: usize) {
    for path in list_files(cluster, node_id, "archive") {
        edit_file(cluster, node_id, &path, |contents| *contents.last_mut().unwrap() ^= 1);
    }
}

#[test]
fn an_emptied_node_serves_requests_and_reports_its_progress_before_it_has_the_archive() {
    run_seeds(2, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        assert!(update_archive(&cluster, 1000..2000, 0..0).await);
        cluster.add_values(0, 400).await;
        cluster.crash_node(2);
        cluster.disks[2].wipe();
        cluster.refused_operations.lock().push("archive");
        cluster.start_node(2).await;
        sleep(Duration::from_secs(3)).await;
        assert!(cluster.try_check_node(2).await);
        let status = cluster.get_status(2);
        assert!(!status.has_settled_role && status.archive.missing_count >= 1000, "{status:?}");
        assert!(cluster.read_archive(2, 1000).await.unwrap_err().is_retryable());
        cluster.refused_operations.lock().clear();
        cluster.wait_for_settled_roles().await;
        cluster.isolate_node(2);
        assert_records(&cluster, 2, 1000..2000).await;
        assert!(list_files(&cluster, 2, "archive").len() < 60);
    });
}

#[test]
fn a_learner_becomes_a_voter_only_with_the_archive() {
    run_seeds(2, async |simulation| {
        let cluster = Cluster::new(simulation, 2).create(1).await;
        cluster.add_values(0, 100).await;
        cluster.crash_node(1);
        cluster.disks[1].wipe();
        cluster.refused_operations.lock().push("archive");
        cluster.start_node(1).await;
        cluster.set_members(&[1], &[1]).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.get_status(0).voters, [0]);
        cluster.refused_operations.lock().clear();
        wait_until("node 1 leads", || cluster.get_status(1).is_leader).await;
        cluster.crash_node(0);
        cluster.check_running_nodes().await;
    });
}

#[test]
fn corrupting_each_disk_as_soon_as_the_previous_node_has_settled_loses_no_record() {
    run_seeds(3, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        assert!(update_archive(&cluster, 1000..1500, 0..0).await);
        cluster.add_values(0, 300).await;
        for node_id in 0..3 {
            cluster.crash_node(node_id);
            corrupt_archive(&cluster, node_id);
            cluster.start_node(node_id).await;
            cluster.wait_for_settled_roles().await;
        }
        sleep(Duration::from_secs(1)).await;
        // Each node now has a damaged copy in a pack, and must prefer the repaired one.
        cluster.cut_power(0..3);
        cluster.start_stopped_nodes().await;
        cluster.check_running_nodes().await;
        assert_records(&cluster, 0, 1000..1500).await;
    });
}

#[test]
fn a_record_is_lost_only_if_a_majority_answers_and_every_silent_member_has_failed() {
    run_seeds(2, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        assert!(update_archive(&cluster, 1000..1001, 0..0).await);
        sleep(Duration::from_secs(1)).await;
        cluster.isolate_node(2);
        (0..3).for_each(|node_id| corrupt_archive(&cluster, node_id));
        sleep(Duration::from_secs(30)).await;
        assert!(cluster.read_archive(0, 1000).await.unwrap_err().is_retryable());
        assert!(!cluster.get_status(0).has_settled_role);
        cluster.mark_failed(0, 2).await;
        wait_until("the record is lost", || cluster.get_status(0).archive.lost_keys == ["1000".into()]).await;
        assert!(matches!(cluster.read_archive(0, 1000).await, Err(ConsensusError::RecordLost(_))));
        assert!(cluster.read_archive(2, 1000).await.unwrap_err().is_retryable());
        assert_eq!(cluster.get_status(2).archive.lost_count, 0);
        // The damage was transient.
        corrupt_archive(&cluster, 1);
        wait_until("the record is found", || cluster.get_status(0).archive.lost_count == 0).await;
        assert_records(&cluster, 0, 1000..1001).await;
    });
}

#[test]
fn loose_files_are_packed_and_deleted_records_free_their_space() {
    run_seeds(1, async |simulation| {
        let cluster = Cluster::new(simulation, 1).create(1).await;
        for start in (0..4200).step_by(15) {
            assert!(update_archive(&cluster, start..start + 15, 0..0).await);
            sleep(Duration::from_millis(100)).await;
        }
        assert!(list_files(&cluster, 0, "archive").len() < 120);
        let used_bytes = cluster.disks[0].count_used_bytes();
        assert!(update_archive(&cluster, 0..0, 100..4200).await);
        wait_until("one pack remains", || list_files(&cluster, 0, "archive").len() == 1).await;
        sleep(Duration::from_secs(1)).await;
        assert!(cluster.disks[0].count_used_bytes() < used_bytes / 4);
        assert_records(&cluster, 0, 0..100).await;
        assert_eq!(cluster.read_archive(0, 100).await.unwrap(), None);
    });
}

#[test]
fn power_loss_at_any_step_of_a_compaction_loses_no_record() {
    run_seeds(2, async |simulation| {
        let cluster = Cluster::new(simulation, 1).create(1).await;
        assert!(update_archive(&cluster, 1000..1040, 0..0).await);
        cluster.add_values(0, 100).await;
        sleep(Duration::from_secs(1)).await;
        let image = cluster.disks[0].take_snapshot();
        for step_count in 0..30 {
            cluster.get_running_node(0).unwrap().process.crash_after_steps(Some(step_count));
            update_archive(&cluster, 0..0, 1010..1040).await;
            sleep(Duration::from_secs(1)).await;
            cluster.cut_power([0]);
            cluster.start_node(0).await;
            cluster.wait_for_settled_roles().await;
            assert_records(&cluster, 0, 1000..1010).await;
            cluster.crash_node(0);
            cluster.disks[0].restore_snapshot(&image);
            cluster.start_node(0).await;
            cluster.wait_for_settled_roles().await;
        }
    });
}

#[test]
fn replacing_each_disk_with_a_restart_during_its_fetch_loses_no_record() {
    run_seeds(3, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        assert!(update_archive(&cluster, 1000..2000, 0..0).await);
        cluster.add_values(0, 400).await;
        for node_id in 0..3 {
            cluster.crash_node(node_id);
            cluster.disks[node_id].wipe();
            cluster.refused_operations.lock().push("archive");
            cluster.start_node(node_id).await;
            sleep(Duration::from_secs(5)).await;
            cluster.start_node(node_id).await;
            sleep(Duration::from_secs(5)).await;
            let status = cluster.get_status(node_id);
            assert!(!status.has_settled_role && status.archive.lost_count == 0, "{status:?}");
            cluster.refused_operations.lock().clear();
            cluster.wait_for_settled_roles().await;
        }
        assert_records(&cluster, 0, 1000..2000).await;
    });
}

#[test]
fn records_of_a_failed_member_are_awaited_again_when_it_returns_on_a_slow_link() {
    run_seeds(2, async |simulation| {
        let cluster = Cluster::new(simulation, 4).create(3).await;
        assert!(update_archive(&cluster, 1000..3000, 0..0).await);
        cluster.add_values(0, 400).await;
        cluster.crash_node(3);
        cluster.mark_failed(0, 3).await;
        for node_id in 0..3 {
            for path in list_files(&cluster, node_id, "archive") {
                edit_file(&cluster, node_id, &path, Vec::clear);
            }
            cluster.start_node(node_id).await;
        }
        cluster.wait_for_settled_roles().await;
        assert!(cluster.get_status(0).archive.lost_count >= 2000);
        // Three concurrent pages take 16 s on this link.
        cluster.network.limit_link(&format_host(3), 1e5);
        cluster.start_node(3).await;
        wait_until("node 0 awaits the records", || cluster.get_status(0).archive.missing_count > 1000).await;
        cluster.wait_for_settled_roles().await;
        cluster.isolate_node(0);
        assert_records(&cluster, 0, 1000..3000).await;
    });
}
