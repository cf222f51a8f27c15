use std::time::Duration;

use moefed_consensus::{Consensus, ConsensusError, MAX_COMMAND_BYTES};
use moefed_test_cluster::format_host;
use tokio::time::{sleep, timeout};

use crate::run_seeds;
use crate::workload::{Cluster, Command, wait_until};

async fn transfer_leadership(cluster: &Cluster, successor_id: usize) {
    let transfer = |node: Consensus<_>| async move { node.transfer_leadership(successor_id as u32).await };
    cluster.call_node(cluster.get_leader(), transfer).await.unwrap();
}

#[test]
fn requests_to_a_paused_leader_move_to_its_successor() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 6).create(5).await;
        let leader_id = cluster.get_leader();
        let leader = cluster.get_running_node(leader_id).unwrap();
        leader.process.pause();
        let outcomes = tokio::join!(biased; cluster.try_add_value((leader_id + 1) % 5), cluster.try_check_node(5));
        assert_eq!(outcomes, (true, true));
        leader.process.resume();
        assert!(cluster.try_check_node(leader_id).await);
        cluster.check_running_nodes().await;
    });
}

#[test]
fn an_isolated_leader_serves_no_read_and_reports_no_leader() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        let leader_id = cluster.get_leader();
        cluster.isolate_node(leader_id);
        assert!(!cluster.try_check_node(leader_id).await);
        assert_eq!(
            (cluster.get_status(leader_id).leader, cluster.get_status(leader_id).has_settled_role),
            (None, false)
        );
        cluster.add_values((leader_id + 1) % 3, 3).await;
        cluster.network.heal_partitions();
        cluster.check_running_nodes().await;
    });
}

#[test]
fn an_isolated_follower_fails_requests_without_waiting_for_their_timeout() {
    run_seeds(3, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        let follower_id = (cluster.get_leader() + 1) % 3;
        cluster.isolate_node(follower_id);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(timeout(Duration::from_millis(200), cluster.try_add_value(follower_id)).await, Ok(false));
        assert_eq!(timeout(Duration::from_millis(200), cluster.try_check_node(follower_id)).await, Ok(false));
    });
}

#[test]
fn a_leader_that_can_send_but_not_receive_is_replaced() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        let [leader_id, follower_ids @ ..] = [0, 1, 2].map(|offset| (cluster.get_leader() + offset) % 3);
        follower_ids.iter().for_each(|id| cluster.network.block_route(&format_host(*id), &format_host(leader_id)));
        wait_until("a follower leads", || follower_ids.iter().any(|id| cluster.get_status(*id).is_leader)).await;
        cluster.add_values(follower_ids[0], 3).await;
    });
}

#[test]
fn neither_a_returning_follower_nor_slow_disks_cause_an_election() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 5).create(5).await;
        let (leader_id, term) = (cluster.get_leader(), cluster.get_status(cluster.get_leader()).term);
        cluster.isolate_node((leader_id + 1) % 5);
        sleep(Duration::from_secs(10)).await;
        cluster.network.heal_partitions();
        cluster.start_node((leader_id + 2) % 5).await;
        cluster.check_running_nodes().await;
        (0..5).for_each(|id| {
            cluster.get_running_node(id).unwrap().process.set_max_blocking_delay(Duration::from_millis(1500))
        });
        cluster.add_values(leader_id, 50).await;
        assert!((0..5).all(|node_id| cluster.get_status(node_id).term == term));
    });
}

#[test]
fn a_former_leader_keeps_the_leadership_when_it_gets_it_back() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        let first_id = cluster.get_leader();
        for successor_id in [(first_id + 1) % 3, first_id] {
            transfer_leadership(&cluster, successor_id).await;
            wait_until("the successor leads", || cluster.get_status(successor_id).is_leader).await;
            let term = cluster.get_status(successor_id).term;
            sleep(Duration::from_secs(10)).await;
            assert_eq!((cluster.get_leader(), cluster.get_status(successor_id).term), (successor_id, term));
        }
    });
}

#[test]
fn an_election_follows_a_transfer_to_a_crashed_voter() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 4).create(3).await;
        let [leader_id, crashed_id, other_id] = [0, 1, 2].map(|offset| (cluster.get_leader() + offset) % 3);
        cluster.crash_node(crashed_id);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.get_running_node(leader_id).unwrap().service.list_successors(), [other_id as u32].into());
        transfer_leadership(&cluster, crashed_id).await;
        cluster.add_values(leader_id, 3).await;
    });
}

#[test]
fn a_failed_transfer_ends_when_only_the_leader_reaches_a_majority() {
    run_seeds(5, async |simulation| {
        let cluster = Cluster::new(simulation, 5).create(5).await;
        let [leader_id, target_id, crashed_id, left_id, right_id] =
            [0, 1, 2, 3, 4].map(|offset| (cluster.get_leader() + offset) % 5);
        [target_id, crashed_id].into_iter().for_each(|node_id| cluster.crash_node(node_id));
        cluster.network.partition_hosts(&format_host(left_id), &format_host(right_id));
        transfer_leadership(&cluster, target_id).await;
        sleep(Duration::from_secs(3)).await;
        cluster.add_values(leader_id, 3).await;
    });
}

#[test]
fn an_election_completes_on_disks_slower_than_the_election_timeout() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 5).create(5).await;
        (0..5).for_each(|id| {
            cluster.get_running_node(id).unwrap().process.set_max_blocking_delay(Duration::from_secs(6))
        });
        cluster.crash_node(cluster.get_leader());
        let applied_index = (0..5).map(|node_id| cluster.get_status(node_id).applied_index).max().unwrap();
        wait_until("a new leader commits", || (0..5).any(|id| cluster.get_status(id).applied_index > applied_index))
            .await;
    });
}

#[test]
fn concurrent_read_barriers_share_requests() {
    run_seeds(1, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        let leader_id = cluster.get_leader();
        let count_request_bytes = async |barrier_count| {
            cluster.received_bytes.lock().clear();
            let barriers = (0..barrier_count).map(|_| cluster.try_check_node((leader_id + 1) % 3));
            assert!(futures::future::join_all(barriers).await.into_iter().all(|has_succeeded| has_succeeded));
            cluster.received_bytes.lock()[&(leader_id, "ballot".to_owned())]
        };
        assert!(count_request_bytes(100).await <= 2 * count_request_bytes(1).await);
    });
}

#[test]
fn oversized_commands_and_invalid_requests_are_refused() {
    run_seeds(1, async |simulation| {
        let cluster = Cluster::new(simulation, 2).create(1).await;
        let node = cluster.get_running_node(0).unwrap().service;
        let command = Command::Add { value: 0, padding: vec![0; MAX_COMMAND_BYTES].into() };
        assert!(matches!(node.propose(command).await, Err(ConsensusError::CommandTooLarge { .. })));
        for operation in ["append", "vote", "snapshot", "propose", "unknown"] {
            let request = http::Request::post(format!("https://node-0:1/peer/consensus/{operation}"));
            let request = request.body("not MessagePack".into()).unwrap();
            let response = cluster.network.create_transport("peer").send(request).await.unwrap();
            let expected = if operation == "unknown" { "unknown peer method" } else { "invalid peer message" };
            assert!(!response.status().is_success() && String::from_utf8_lossy(response.body()).contains(expected));
        }
        cluster.check_running_nodes().await;
    });
}

#[test]
fn repetitions_of_a_proposal_share_its_entry() {
    run_seeds(3, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        cluster.refused_operations.lock().push("append");
        let propose = |node_id| {
            let command = Command::Add { value: u64::MAX, padding: vec![1; 100_000].into() };
            cluster.call_node(node_id, |node| async move { node.propose(command).await.unwrap().1 })
        };
        let resume_appends = async {
            sleep(Duration::from_millis(100)).await;
            cluster.refused_operations.lock().clear();
        };
        let (indexes, ()) = tokio::join!(biased; futures::future::join_all((0..3).map(propose)), resume_appends);
        assert_eq!(indexes, [indexes[0]; 3]);
    });
}

#[test]
fn peers_without_the_pipelined_methods_receive_the_log_and_the_snapshot() {
    run_seeds(3, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        cluster.refused_operations.lock().extend(["append-next", "snapshot-next", "ballot"]);
        let (leader_id, wiped_id) = (cluster.get_leader(), (cluster.get_leader() + 1) % 3);
        cluster.crash_node(wiped_id);
        cluster.disks[wiped_id].wipe();
        cluster.pad_snapshot(3 << 20).await;
        futures::future::join_all((0..20).map(|_| cluster.add_values(leader_id, 5))).await;
        sleep(Duration::from_secs(1)).await;
        cluster.start_node(wiped_id).await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn deposed_leader_serves_no_read_from_the_answers_of_its_former_followers() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        let [leader_id, follower_ids @ ..] = [0, 1, 2].map(|offset| (cluster.get_leader() + offset) % 3);
        let old_leader = cluster.get_running_node(leader_id).unwrap().process;
        old_leader.pause();
        cluster.add_values(follower_ids[0], 3).await;
        // Neither a heartbeat nor its response tells the old leader of its successor.
        cluster.refused_operations.lock().push("append");
        follower_ids
            .iter()
            .for_each(|id| cluster.network.block_connections(&format_host(*id), &format_host(leader_id)));
        // A barrier that succeeds is checked against the acknowledged values.
        let resume_leader = async { old_leader.resume() };
        tokio::join!(biased; cluster.try_check_node(leader_id), resume_leader);
    });
}
