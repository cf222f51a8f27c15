//! Random faults under load. Every read barrier is checked against the acknowledgements before it, and the cluster
//! must recover unaided once the faults stop.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use moefed_platform::simulation::{DiskSnapshot, NetworkFaults, Simulation, run_simulation};
use moefed_test_cluster::format_host;
use tokio::time::sleep;

use crate::run_seeds;
use crate::workload::{Cluster, wait_until};

const FAULT_COUNT: usize = 40;
const CLIENT_COUNT: usize = 3;

struct FaultInjector<'a> {
    cluster: &'a Cluster,
    voter_count: usize,
    /// Nodes whose disk was damaged and that have not settled since. They stay a minority of the voters.
    damaged_ids: BTreeSet<usize>,
    images: BTreeMap<usize, DiskSnapshot>,
}

impl FaultInjector<'_> {
    /// Picks the leader half of the time.
    fn choose_node(&self) -> usize {
        let (simulation, node_count) = (&self.cluster.simulation, self.cluster.disks.len());
        let leader_id = (0..node_count).find(|node_id| self.cluster.get_status(*node_id).is_leader);
        leader_id.filter(|_| simulation.choose_bool(0.5)).unwrap_or_else(|| simulation.choose_index(node_count))
    }

    async fn damage_disk(&mut self, node_id: usize) {
        let (cluster, disk) = (self.cluster, &self.cluster.disks[node_id]);
        self.damaged_ids.retain(|node_id| !cluster.get_status(*node_id).has_settled_role);
        if !self.damaged_ids.contains(&node_id) && 2 * (self.damaged_ids.len() + 1) >= self.voter_count {
            return;
        }
        self.damaged_ids.insert(node_id);
        cluster.crash_node(node_id);
        match cluster.simulation.choose_index(4) {
            0 => disk.wipe(),
            // The archive is left out: only its scrub finds damage, so a settled role does not imply its repair.
            1 => drop(disk.corrupt_random_file(|path| !path.to_string_lossy().contains("archive"))),
            _ => disk.restore_snapshot(&self.images[&node_id]),
        }
        cluster.start_node(node_id).await;
    }

    fn propose_random_voters(&self, node_id: usize) {
        let (cluster, mut voter_ids) = (self.cluster, BTreeSet::new());
        while voter_ids.len() < self.voter_count {
            voter_ids.insert(cluster.simulation.choose_index(cluster.disks.len()));
        }
        let command = cluster.build_members_command(0..cluster.disks.len(), &voter_ids);
        if let Some(node) = cluster.get_running_node(node_id) {
            node.process.spawn(async move { node.service.propose(command).await });
        }
    }

    async fn inject_fault(&mut self) {
        let (cluster, simulation) = (self.cluster, &self.cluster.simulation);
        let (node_id, other_id) = (self.choose_node(), self.choose_node());
        let process = cluster.get_running_node(node_id).map(|node| node.process);
        let fault_index = simulation.choose_index(20);
        tracing::info!(fault_index, node_id, other_id, "injecting a fault");
        match (fault_index, process) {
            (0, _) => cluster.crash_node(node_id),
            (1, _) => cluster.cut_power([node_id]),
            (2, _) => cluster.cut_power(0..cluster.disks.len()),
            (3, Some(process)) => process.crash_after_steps(Some(simulation.choose_index(50) as u64)),
            (4, Some(process)) => process.pause(),
            (5, Some(process)) => process.set_max_blocking_delay(Duration::from_millis(300)),
            (6, _) => cluster.isolate_node(node_id),
            (7, _) => cluster.network.block_route(&format_host(node_id), &format_host(other_id)),
            (8, _) => cluster.network.set_faults(NetworkFaults {
                max_delay: Duration::from_millis(30),
                loss_probability: 0.03,
                duplication_probability: 0.03,
                stall_probability: 0.03,
                ..NetworkFaults::default()
            }),
            (9, _) => drop(self.images.insert(node_id, cluster.disks[node_id].take_snapshot())),
            (10..=12, _) => self.damage_disk(node_id).await,
            (13 | 14, _) => self.propose_random_voters(node_id),
            (15 | 16, _) => cluster.start_stopped_nodes().await,
            _ => self.end_faults().await,
        }
    }

    async fn end_faults(&self) {
        let cluster = self.cluster;
        cluster.network.heal_partitions();
        cluster.network.set_faults(NetworkFaults::default());
        for node in cluster.list_running_nodes().into_iter().filter_map(|node_id| cluster.get_running_node(node_id)) {
            node.process.crash_after_steps(None);
            node.process.set_max_blocking_delay(Duration::from_millis(2));
            node.process.resume();
        }
        cluster.start_stopped_nodes().await;
    }
}

async fn run_random_faults(simulation: Simulation, node_count: usize, voter_count: usize) {
    let mut cluster = Cluster::new(simulation.clone(), node_count).create(voter_count).await;
    // A large cluster has entries of a manifest's size.
    if node_count - voter_count > 10 {
        cluster.padding_bytes = 3000;
    }
    let images = cluster.disks.iter().map(|disk| disk.take_snapshot()).enumerate().collect();
    let mut injector = FaultInjector { cluster: &cluster, voter_count, damaged_ids: BTreeSet::new(), images };
    let is_done = Cell::new(false);
    let run_client = async |_| {
        while !is_done.get() {
            cluster.try_add_value(simulation.choose_index(node_count)).await;
            cluster.try_check_node(simulation.choose_index(node_count)).await;
            sleep(simulation.choose_duration(Duration::from_millis(100)) + Duration::from_millis(1)).await;
        }
    };
    let inject_faults = async {
        for _ in 0..FAULT_COUNT {
            injector.inject_fault().await;
            let pause_limit = [20, 300, 3000][simulation.choose_index(3)];
            sleep(simulation.choose_duration(Duration::from_millis(pause_limit))).await;
        }
        injector.end_faults().await;
        is_done.set(true);
    };
    tokio::join!(biased; futures::future::join_all((0..CLIENT_COUNT).map(run_client)), inject_faults);
    wait_until("all nodes have settled roles at once", || {
        (0..node_count).all(|id| cluster.get_status(id).has_settled_role)
    })
    .await;
    cluster.check_running_nodes().await;
}

#[test]
fn three_voters_survive_random_faults() {
    run_seeds(40, async |simulation| run_random_faults(simulation, 3, 3).await);
}

#[test]
fn three_changing_voters_survive_random_faults() {
    run_seeds(30, async |simulation| run_random_faults(simulation, 6, 3).await);
}

#[test]
fn five_changing_voters_survive_random_faults() {
    run_seeds(30, async |simulation| run_random_faults(simulation, 7, 5).await);
}

#[test]
fn sixteen_nodes_survive_random_faults() {
    run_seeds(10, async |simulation| run_random_faults(simulation, 16, 3).await);
}

#[test]
fn a_seed_replays_exactly() {
    let compute_fingerprint = |seed| {
        run_simulation(seed, async |simulation| {
            run_random_faults(simulation.clone(), 4, 3).await;
            simulation.get_fingerprint()
        })
    };
    assert_eq!(compute_fingerprint(1), compute_fingerprint(1));
    assert_ne!(compute_fingerprint(1), compute_fingerprint(2));
}
