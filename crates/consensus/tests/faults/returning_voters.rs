use std::time::Duration;

use moefed_platform::simulation::{DiskSnapshot, Simulation};
use tokio::time::{sleep, timeout};

use crate::run_seeds;
use crate::workload::{Cluster, wait_until};

pub async fn resume_on_majority(cluster: &Cluster, node_id: usize) -> Result<(), String> {
    let result = cluster.call_node(node_id, |node| async move { node.resume_on_majority().await }).await;
    result.unwrap().map_err(|error| error.to_string())
}

/// Commits values on three of five voters and stops all five. Returns the three, the leader first, with images of
/// their disks from before those values, and the other two.
async fn commit_on_bare_majority(simulation: Simulation) -> (Cluster, Vec<(usize, DiskSnapshot)>, Vec<usize>) {
    let cluster = Cluster::new(simulation, 5).create(5).await;
    let mut node_ids: Vec<usize> = (0..5).map(|offset| (cluster.get_leader() + offset) % 5).collect();
    let lagging_ids = node_ids.split_off(3);
    let holders = node_ids.iter().map(|node_id| (*node_id, cluster.disks[*node_id].take_snapshot())).collect();
    cluster.cut_power(lagging_ids.clone());
    cluster.add_values(node_ids[0], 5).await;
    cluster.cut_power(node_ids);
    (cluster, holders, lagging_ids)
}

#[test]
fn every_node_in_turn_returns_with_an_intact_empty_old_or_corrupt_disk() {
    run_seeds(5, async |simulation| {
        let cluster = Cluster::new(simulation, 5).create(5).await;
        let images: Vec<_> = cluster.disks.iter().map(|disk| disk.take_snapshot()).collect();
        for damage_index in 0..4 {
            for (node_id, disk) in cluster.disks.iter().enumerate() {
                cluster.add_values(node_id, 10).await;
                cluster.crash_node(node_id);
                match damage_index {
                    0 => {}
                    1 => disk.wipe(),
                    2 => disk.restore_snapshot(&images[node_id]),
                    _ => assert!(disk.corrupt_random_file(|path| path.to_string_lossy().contains("raft-")).is_some()),
                }
                cluster.start_node(node_id).await;
                cluster.wait_for_settled_roles().await;
            }
            cluster.check_running_nodes().await;
        }
    });
}

#[test]
fn any_number_of_voters_lose_power_at_once() {
    run_seeds(5, async |simulation| {
        for voter_count in [1, 2, 3, 5] {
            let cluster = Cluster::new(simulation.clone(), voter_count).create(voter_count).await;
            for restart_count in 1..=voter_count {
                cluster.add_values(0, 15).await;
                let first_id = simulation.choose_index(voter_count);
                cluster.cut_power((0..restart_count).map(|offset| (first_id + offset) % voter_count));
                cluster.start_stopped_nodes().await;
                cluster.check_running_nodes().await;
            }
        }
    });
}

#[test]
fn a_rolling_restart_needs_no_operator_while_one_voter_stays_dead() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 5).create(5).await;
        cluster.crash_node(4);
        for node_id in 0..4 {
            cluster.add_values(node_id, 5).await;
            cluster.cut_power([node_id]);
            cluster.start_node(node_id).await;
            cluster.check_running_nodes().await;
        }
    });
}

/// The leader and the restarted voter are in the same state as if the third voter had died before the restart.
#[test]
fn a_voter_whose_disk_matches_the_running_leader_waits_for_the_third_voter() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        let old_leader_id = cluster.get_leader();
        sleep(Duration::from_secs(1)).await;
        let images: Vec<_> = cluster.disks.iter().map(|disk| disk.take_snapshot()).collect();
        cluster.isolate_node(old_leader_id);
        cluster.add_values((old_leader_id + 1) % 3, 3).await;
        let missing_id = cluster.get_status((old_leader_id + 1) % 3).leader.unwrap() as usize;
        let voter_id = 3 - missing_id - old_leader_id;
        cluster.cut_power([missing_id, voter_id]);
        // The requests that the partition delays must expire, or they would depose the old leader.
        sleep(Duration::from_secs(15)).await;
        cluster.disks[voter_id].restore_snapshot(&images[voter_id]);
        cluster.network.heal_partitions();
        cluster.start_node(voter_id).await;
        assert!(!cluster.try_add_value(old_leader_id).await);
        assert_eq!(cluster.get_status(voter_id).waiting_for, [missing_id as u32]);
        cluster.start_node(missing_id).await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn two_rolled_back_voters_wait_for_the_only_holder_of_an_entry() {
    run_seeds(10, async |simulation| {
        let (cluster, holders, lagging_ids) = commit_on_bare_majority(simulation.clone()).await;
        let missing_id = holders[simulation.choose_index(3)].0;
        for (node_id, image) in holders.iter().filter(|(node_id, _)| *node_id != missing_id) {
            cluster.disks[*node_id].restore_snapshot(image);
        }
        for node_id in (0..5).filter(|node_id| *node_id != missing_id) {
            cluster.start_node(node_id).await;
        }
        assert!(!cluster.try_add_value(lagging_ids[0]).await);
        assert!(!cluster.try_check_node(lagging_ids[0]).await);
        for node_id in cluster.list_running_nodes() {
            assert_eq!(cluster.get_status(node_id).waiting_for, [missing_id as u32]);
        }
        cluster.start_node(missing_id).await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn a_rolled_back_voter_does_not_help_a_lagging_one_to_an_election() {
    run_seeds(20, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        let [leader_id, follower_id, lagging_id] = [0, 1, 2].map(|offset| (cluster.get_leader() + offset) % 3);
        let image = cluster.disks[follower_id].take_snapshot();
        cluster.isolate_node(lagging_id);
        cluster.add_values(leader_id, 5).await;
        cluster.crash_node(follower_id);
        cluster.disks[follower_id].restore_snapshot(&image);
        // The appends that the partition delays must expire, or the isolated node would not lag.
        cluster.crash_node(leader_id);
        sleep(Duration::from_secs(15)).await;
        cluster.cut_power([leader_id]);
        // A process whose disk is full reports its log but cannot campaign, so the others get to try first.
        cluster.start_node(leader_id).await;
        cluster.disks[leader_id].set_capacity_bytes(Some(0));
        cluster.start_node(follower_id).await;
        cluster.network.heal_partitions();
        assert!(!cluster.try_add_value(lagging_id).await);
        cluster.disks[leader_id].set_capacity_bytes(None);
        cluster.check_running_nodes().await;
    });
}

#[test]
fn an_operator_resumes_a_majority_and_the_missing_voters_return_later() {
    run_seeds(10, async |simulation| {
        let (cluster, holders, lagging_ids) = commit_on_bare_majority(simulation).await;
        for node_id in &lagging_ids {
            cluster.start_node(*node_id).await;
        }
        assert!(resume_on_majority(&cluster, lagging_ids[0]).await.unwrap_err().contains("no majority"));
        cluster.start_node(holders[1].0).await;
        assert!(!cluster.try_add_value(lagging_ids[0]).await);
        resume_on_majority(&cluster, lagging_ids[0]).await.unwrap();
        cluster.check_running_nodes().await;
        cluster.start_stopped_nodes().await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn an_emptied_voter_never_counts_toward_resuming() {
    run_seeds(10, async |simulation| {
        let (mut cluster, holders, lagging_ids) = commit_on_bare_majority(simulation.clone()).await;
        cluster.assume_no_disk_rollback = simulation.choose_bool(0.5);
        cluster.disks[holders[1].0].wipe();
        for node_id in [holders[1].0, lagging_ids[0], lagging_ids[1]] {
            cluster.start_node(node_id).await;
        }
        assert!(resume_on_majority(&cluster, lagging_ids[0]).await.unwrap_err().contains("no majority"));
        assert!(!cluster.try_add_value(lagging_ids[0]).await);
        cluster.start_node(holders[2].0).await;
        resume_on_majority(&cluster, lagging_ids[0]).await.unwrap();
        cluster.check_running_nodes().await;
    });
}

/// Destroys node 0 while the others lose power, and checks that the operator can resume without it.
async fn verify_resume_without_node_0(cluster: &Cluster) {
    cluster.cut_power(0..cluster.disks.len());
    for node_id in 1..cluster.disks.len() {
        cluster.start_node(node_id).await;
    }
    resume_on_majority(cluster, 1).await.unwrap();
    cluster.check_running_nodes().await;
}

#[test]
fn a_voter_counts_toward_resuming_from_the_moment_of_its_promotion() {
    run_seeds(60, async |simulation| {
        let cluster = Cluster::new(simulation.clone(), 4).create(3).await;
        cluster.crash_node(3);
        cluster.disks[3].wipe();
        cluster.set_members(&[0, 1, 2, 3], &[0, 1, 3]).await;
        cluster.start_node(3).await;
        let flush_delay = Duration::from_millis([2, 400][simulation.choose_index(2)]);
        cluster.get_running_node(3).unwrap().process.set_max_blocking_delay(flush_delay);
        wait_until("node 3 is a voter", || cluster.get_status(1).voters == [0, 1, 3]).await;
        verify_resume_without_node_0(&cluster).await;
    });
}

#[test]
fn every_voter_counts_toward_resuming_from_the_moment_of_the_creation() {
    run_seeds(20, async |simulation| {
        let cluster = Cluster::new(simulation, 3);
        cluster.start_stopped_nodes().await;
        cluster.get_running_node(2).unwrap().process.set_max_blocking_delay(Duration::from_millis(400));
        let command = cluster.build_members_command(0..3, &[0, 1, 2].into());
        cluster.call_node(0, |node| async move { node.create_cluster(command).await }).await.unwrap().unwrap();
        verify_resume_without_node_0(&cluster).await;
    });
}

#[test]
fn assume_no_disk_rollback_resumes_a_majority_unasked() {
    run_seeds(10, async |simulation| {
        let (mut cluster, holders, lagging_ids) = commit_on_bare_majority(simulation).await;
        cluster.assume_no_disk_rollback = true;
        for node_id in [holders[2].0, lagging_ids[0], lagging_ids[1]] {
            cluster.start_node(node_id).await;
        }
        cluster.check_running_nodes().await;
    });
}

#[test]
fn a_floor_that_was_never_flushed_does_not_block_the_election() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        let [leader_id, follower_ids @ ..] = [0, 1, 2].map(|offset| (cluster.get_leader() + offset) % 3);
        // The leader holds an entry in memory only, and reports it to the followers but cannot replicate it.
        cluster.disks[leader_id].set_capacity_bytes(Some(0));
        cluster.refused_operations.lock().push("append");
        cluster.cut_power(follower_ids);
        assert!(!cluster.try_add_value(leader_id).await);
        cluster.start_stopped_nodes().await;
        let has_resumed = |node_id: &usize| !cluster.get_status(*node_id).voters.is_empty();
        wait_until("the followers have resumed", || follower_ids.iter().all(has_resumed)).await;
        cluster.cut_power([leader_id]);
        cluster.disks[leader_id].set_capacity_bytes(None);
        cluster.refused_operations.lock().clear();
        sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.get_status(follower_ids[0]).waiting_for, [leader_id as u32]);
        cluster.start_node(leader_id).await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn a_voter_that_forgot_its_vote_does_not_follow_the_deposed_leader() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        let old_leader_id = cluster.get_leader();
        let images: Vec<_> = cluster.disks.iter().map(|disk| disk.take_snapshot()).collect();
        cluster.isolate_node(old_leader_id);
        cluster.add_values((old_leader_id + 1) % 3, 3).await;
        // The vote requests that the partition delays must expire, or they would depose the old leader.
        sleep(Duration::from_secs(15)).await;
        let leader_id = cluster.get_leader();
        let voter_id = 3 - leader_id - old_leader_id;
        cluster.crash_node(voter_id);
        cluster.disks[voter_id].restore_snapshot(&images[voter_id]);
        // The voter recovers by a poll, and then hears the deposed leader alone.
        cluster.refused_operations.lock().push("append");
        cluster.network.heal_partitions();
        cluster.start_node(voter_id).await;
        wait_until("the voter has resumed", || !cluster.get_status(voter_id).voters.is_empty()).await;
        cluster.isolate_node(leader_id);
        cluster.refused_operations.lock().clear();
        assert!(!cluster.try_check_node(old_leader_id).await);
        assert!(!cluster.try_add_value(old_leader_id).await);
        cluster.network.heal_partitions();
        cluster.check_running_nodes().await;
    });
}

#[test]
fn a_node_restored_to_when_it_was_the_only_voter_does_not_lead_alone() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation.clone(), 3).create(1).await;
        let image = cluster.disks[0].take_snapshot();
        cluster.set_members(&[0, 1, 2], &[0, 1, 2]).await;
        wait_until("there are three voters", || cluster.get_status(0).voters.len() == 3).await;
        cluster.check_running_nodes().await;
        cluster.cut_power(0..if simulation.choose_bool(0.5) { 3 } else { 1 });
        cluster.disks[0].restore_snapshot(&image);
        for node_id in [1, 2].into_iter().filter(|node_id| cluster.get_running_node(*node_id).is_none()) {
            cluster.start_node(node_id).await;
        }
        cluster.start_node(0).await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn all_nodes_lose_power_at_any_moment_of_a_voter_change() {
    run_seeds(60, async |simulation| {
        let cluster = Cluster::new(simulation.clone(), 5).create(3).await;
        let leader_id = cluster.get_leader();
        // The voters flush late, so the learners get ahead of them.
        (0..3).for_each(|id| {
            cluster.get_running_node(id).unwrap().process.set_max_blocking_delay(Duration::from_millis(200))
        });
        cluster.set_members(&[0, 1, 2, 3, 4], &[leader_id, 3, 4]).await;
        let load = futures::future::join_all((0..3).map(|_| cluster.add_values(leader_id, 1000)));
        assert!(timeout(simulation.choose_duration(Duration::from_millis(1500)), load).await.is_err());
        cluster.cut_power(0..5);
        cluster.start_stopped_nodes().await;
        wait_until("the voters have changed", || cluster.get_status(3).voters == [leader_id as u32, 3, 4]).await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn a_follower_restarts_beside_a_voter_with_a_full_disk() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation.clone(), 3).create(3).await;
        let [leader_id, restarted_id, other_id] = [0, 1, 2].map(|offset| (cluster.get_leader() + offset) % 3);
        let full_id = if simulation.choose_bool(0.5) { leader_id } else { other_id };
        cluster.disks[full_id].set_capacity_bytes(Some(0));
        cluster.add_values(restarted_id, 5).await;
        cluster.cut_power([restarted_id]);
        cluster.start_node(restarted_id).await;
        sleep(Duration::from_secs(4)).await;
        assert!(cluster.try_add_value(restarted_id).await);
        cluster.disks[full_id].set_capacity_bytes(None);
        cluster.check_running_nodes().await;
    });
}

#[test]
fn a_resume_succeeds_only_if_the_ledger_commits_afterwards() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 5).create(5).await;
        let [leader_id, restarted_id, dead_id, full_ids @ ..] =
            [0, 1, 2, 3, 4].map(|offset| (cluster.get_leader() + offset) % 5);
        cluster.crash_node(dead_id);
        full_ids.iter().for_each(|node_id| cluster.disks[*node_id].set_capacity_bytes(Some(0)));
        assert!(resume_on_majority(&cluster, leader_id).await.unwrap_err().contains("have full disks"));
        cluster.cut_power([restarted_id]);
        cluster.start_node(restarted_id).await;
        cluster.disks[full_ids[0]].set_capacity_bytes(None);
        assert!(!cluster.try_add_value(leader_id).await);
        assert_eq!(cluster.get_status(restarted_id).waiting_for, [dead_id as u32]);
        resume_on_majority(&cluster, leader_id).await.unwrap();
        assert!(cluster.try_add_value(leader_id).await);
        cluster.disks[full_ids[1]].set_capacity_bytes(None);
        cluster.check_running_nodes().await;
    });
}
