//! Restarts of processes on machines that keep running, beside a voter that stays down.

use std::time::Duration;

use moefed_platform::simulation::Simulation;
use tokio::time::sleep;

use crate::run_seeds;
use crate::workload::{Cluster, wait_until};

#[test]
fn any_processes_restart_beside_a_dead_minority_at_any_step() {
    run_seeds(10, async |simulation| {
        for (voter_count, dead_count) in [(3, 1), (5, 1), (5, 2)] {
            let cluster = Cluster::new(simulation.clone(), voter_count).create(voter_count).await;
            cluster.cut_power(0..dead_count);
            for restart_count in 1..=voter_count - dead_count {
                cluster.add_values(dead_count, 3).await;
                let node_ids = voter_count - restart_count..voter_count;
                let process = cluster.get_running_node(node_ids.start).unwrap().process;
                process.crash_after_steps(Some(simulation.choose_index(12) as u64));
                while process.is_alive() {
                    cluster.try_add_value(node_ids.start).await;
                }
                for node_id in node_ids {
                    cluster.start_node(node_id).await;
                }
                cluster.check_running_nodes().await;
            }
        }
    });
}

/// Returns a cluster of three, and the ids of its leader and of its followers.
async fn create_cluster(simulation: Simulation) -> (Cluster, [usize; 3]) {
    let cluster = Cluster::new(simulation, 3).create(3).await;
    sleep(Duration::from_secs(1)).await;
    let node_ids = [0, 1, 2].map(|offset| (cluster.get_leader() + offset) % 3);
    (cluster, node_ids)
}

#[test]
fn disk_that_is_restored_without_a_reboot_waits_for_the_only_holder_of_an_entry() {
    run_seeds(10, async |simulation| {
        let (cluster, [leader_id, restored_id, lagging_id]) = create_cluster(simulation).await;
        let image = cluster.disks[restored_id].take_snapshot();
        cluster.crash_node(lagging_id);
        cluster.add_values(leader_id, 1).await;
        [leader_id, restored_id].into_iter().for_each(|node_id| cluster.crash_node(node_id));
        cluster.disks[restored_id].restore_snapshot(&image);
        cluster.start_node(lagging_id).await;
        // The second process must not take the first one's disk for verified.
        for _ in 0..2 {
            cluster.start_node(restored_id).await;
            assert!(!cluster.try_add_value(lagging_id).await);
            assert_eq!(cluster.get_status(restored_id).waiting_for, [leader_id as u32]);
        }
        cluster.start_node(leader_id).await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn process_that_ends_below_its_floor_leaves_no_evidence() {
    run_seeds(10, async |simulation| {
        let (cluster, [leader_id, restored_id, lagging_id]) = create_cluster(simulation).await;
        let image = cluster.disks[restored_id].take_snapshot();
        cluster.crash_node(lagging_id);
        cluster.add_values(leader_id, 5).await;
        [leader_id, restored_id].into_iter().for_each(|node_id| cluster.crash_node(node_id));
        cluster.disks[restored_id].restore_snapshot(&image);
        cluster.refused_operations.lock().extend(["append", "vote"]);
        cluster.start_stopped_nodes().await;
        wait_until("the poll has ended", || !cluster.get_status(restored_id).voters.is_empty()).await;
        sleep(Duration::from_secs(1)).await;
        (0..3).for_each(|node_id| cluster.crash_node(node_id));
        cluster.refused_operations.lock().clear();
        for node_id in [restored_id, lagging_id] {
            cluster.start_node(node_id).await;
        }
        assert!(!cluster.try_add_value(lagging_id).await);
        cluster.start_node(leader_id).await;
        cluster.check_running_nodes().await;
    });
}
