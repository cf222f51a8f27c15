use std::collections::BTreeSet;
use std::time::Duration;

use moefed_consensus::{ConsensusConfig, ConsensusError};
use moefed_test_cluster::format_host;
use tokio::time::sleep;

use crate::run_seeds;
use crate::workload::{Cluster, Command, wait_until};

async fn try_create_cluster(cluster: &Cluster, node_id: usize, command: Command) -> Result<u64, ConsensusError> {
    Ok(cluster.call_node(node_id, |node| async move { node.create_cluster(command).await }).await.unwrap()?.1)
}

fn build_creation_command(cluster: &Cluster) -> Command {
    cluster.build_members_command(0..cluster.disks.len(), &BTreeSet::from([0, 1, 2]))
}

#[test]
fn creation_is_explicit_and_needs_every_seed() {
    run_seeds(5, async |simulation| {
        let cluster = Cluster::new(simulation, 4);
        cluster.start_stopped_nodes().await;
        assert!(!cluster.try_add_value(0).await);
        let command_without_voters = cluster.build_members_command(0..4, &BTreeSet::new());
        assert_eq!(try_create_cluster(&cluster, 0, command_without_voters).await.unwrap(), 0);
        cluster.crash_node(3);
        let error = try_create_cluster(&cluster, 0, build_creation_command(&cluster)).await.unwrap_err();
        assert!(error.is_retryable() && error.to_string().contains(&format_host(3)), "{error}");
        // The creator is not one of the desired voters.
        cluster.start_node(3).await;
        try_create_cluster(&cluster, 3, build_creation_command(&cluster)).await.unwrap();
        cluster.check_running_nodes().await;
        assert_eq!(cluster.get_status(3).voters, [0, 1, 2]);
    });
}

#[test]
fn an_emptied_node_cannot_create_a_second_cluster() {
    run_seeds(5, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        cluster.add_values(0, 3).await;
        cluster.crash_node(0);
        cluster.disks[0].wipe();
        cluster.start_node(0).await;
        let result = try_create_cluster(&cluster, 0, build_creation_command(&cluster)).await;
        assert!(matches!(result, Err(ConsensusError::AlreadyCreated)), "{result:?}");
        cluster.check_running_nodes().await;
    });
}

#[test]
fn concurrent_and_interrupted_creations_give_one_cluster() {
    run_seeds(60, async |simulation| {
        let cluster = Cluster::new(simulation.clone(), 3);
        cluster.start_stopped_nodes().await;
        for node_id in 0..1 + simulation.choose_index(3) {
            let (node, command) = (cluster.get_running_node(node_id).unwrap(), build_creation_command(&cluster));
            node.process.spawn(async move { node.service.create_cluster(command).await });
        }
        let delay_limit = Duration::from_millis([20, 500][simulation.choose_index(2)]);
        sleep(simulation.choose_duration(delay_limit)).await;
        cluster.cut_power(0..simulation.choose_index(4));
        cluster.start_stopped_nodes().await;
        let result = try_create_cluster(&cluster, 1, build_creation_command(&cluster)).await;
        assert!(matches!(result, Ok(_) | Err(ConsensusError::AlreadyCreated)), "{result:?}");
        cluster.check_running_nodes().await;
    });
}

#[test]
fn voters_without_a_log_leave_the_incarnation_of_a_first_voter_that_lost_its_disk() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 3);
        cluster.start_stopped_nodes().await;
        let get_incarnation =
            |node_id| cluster.get_running_node(node_id).unwrap().service.create_incarnation_reader()();
        cluster.refused_operations.lock().extend(["append", "snapshot"]);
        try_create_cluster(&cluster, 0, build_creation_command(&cluster)).await.unwrap_err();
        let lost_incarnation = get_incarnation(1).unwrap();
        cluster.crash_node(0);
        cluster.disks[0].wipe();
        sleep(Duration::from_secs(1)).await;
        cluster.refused_operations.lock().clear();
        cluster.start_node(0).await;
        if let Err(error) = try_create_cluster(&cluster, 0, build_creation_command(&cluster)).await {
            assert!(error.is_retryable(), "{error}");
            // A simulated process that restarts itself remains stopped.
            cluster.start_stopped_nodes().await;
            try_create_cluster(&cluster, 0, build_creation_command(&cluster)).await.unwrap();
        }
        assert_ne!(get_incarnation(0), Some(lost_incarnation));
        assert_eq!([1, 2].map(get_incarnation), [get_incarnation(0); 2]);
        cluster.check_running_nodes().await;
    });
}

#[test]
fn all_voters_are_replaced_and_the_old_ones_are_never_waited_for() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 6).create(3).await;
        cluster.add_values(0, 100).await;
        cluster.set_members(&[3, 4, 5], &[3, 4, 5]).await;
        wait_until("a new voter leads", || (3..6).any(|node_id| cluster.get_status(node_id).is_leader)).await;
        cluster.cut_power(0..3);
        cluster.check_running_nodes().await;
        sleep(Duration::from_secs(2)).await;
        cluster.cut_power(3..6);
        for node_id in 3..6 {
            cluster.start_node(node_id).await;
        }
        cluster.check_running_nodes().await;
    });
}

#[test]
fn a_dead_voter_is_replaced_once_the_spare_has_caught_up() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation, 4).create(3).await;
        cluster.crash_node(3);
        cluster.disks[3].wipe();
        cluster.crash_node(0);
        cluster.add_values(1, 100).await;
        cluster.set_members(&[1, 2, 3], &[1, 2, 3]).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(cluster.get_status(1).voters, [0, 1, 2]);
        // The spare knows no running seed, and learns of the cluster from the leader's messages.
        cluster.try_start_node(3, ConsensusConfig { seed_addresses: vec![], ..cluster.build_config(3) }).await.unwrap();
        cluster.check_running_nodes().await;
        assert_eq!(cluster.get_status(3).voters, [1, 2, 3]);
    });
}
