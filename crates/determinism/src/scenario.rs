//! What a seed varies besides timing. Each run enables a random subset of the faults and actions, because a run with all
//! of them rarely gets far enough to reach the states that one of them needs.

use std::time::Duration;

use moefed_consensus::Tuning;
use moefed_platform::simulation::Simulation;
use moefed_protocol::config::NodeResources;
use moefed_protocol::{GateWeighting, MergePolicy, Settings};
use moefed_server::NodeTuning;
use moefed_store::StoreOptions;

use crate::faults::Fault;
use crate::operator::Action;

pub fn choose_item<T: Clone>(simulation: &Simulation, items: &[T]) -> T {
    items[simulation.choose_index(items.len())].clone()
}

pub fn choose_subset<T: Clone>(simulation: &Simulation, items: &[T], probability: f64) -> Vec<T> {
    items.iter().filter(|_| simulation.choose_bool(probability)).cloned().collect()
}

fn choose_resources(simulation: &Simulation) -> NodeResources {
    // The small sizes hold a few stripes, so that the others are summed at the close, or evicted from the cache.
    let sizes = [(0, 1 << 30), (1000, 2000), (1 << 30, 1 << 30), (1 << 30, 2000)];
    let (sum_memory_bytes, buffer_memory_bytes) = choose_item(simulation, &sizes);
    NodeResources {
        sum_memory_bytes: Some(sum_memory_bytes),
        buffer_memory_bytes,
        reserved_disk_bytes: 32 << 10,
        repair_bytes_per_second: choose_item(simulation, &[2000, 200 << 20]),
        ..NodeResources::default()
    }
}

pub fn choose_policy(simulation: &Simulation) -> MergePolicy {
    MergePolicy {
        gate_weighting: choose_item(simulation, &[GateWeighting::PerRow, GateWeighting::PerRow, GateWeighting::Total]),
        site_token_cap: choose_item(simulation, &[None, None, Some(100_000)]),
    }
}

#[derive(Debug)]
pub struct Scenario {
    pub initial_node_count: usize,
    /// Nodes that start only when the operator adds them.
    pub spare_node_count: usize,
    /// With 0 the nodes have no zones.
    pub zone_count: u32,
    /// Each start of a node draws its capacity anew.
    pub has_uneven_capacities: bool,
    pub site_count: usize,
    pub settings: Settings,
    pub resources: NodeResources,
    pub tuning: NodeTuning,
    pub assume_no_disk_rollback: bool,
    pub has_faults_during_creation: bool,
    pub fault_duration: Duration,
    pub max_fault_interval: Duration,
    pub faults: Vec<Fault>,
    pub actions: Vec<Action>,
}

impl Scenario {
    /// Makes outages of two holders the most frequent fault, on enough nodes to substitute them.
    pub fn add_outages(&mut self, simulation: &Simulation) {
        self.initial_node_count = choose_item(simulation, &[5, 6, 6, 7]);
        self.zone_count = choose_item(simulation, &[0, 3, 3]);
        self.faults = choose_subset(simulation, &self.faults, 0.3);
        let outages =
            choose_item(simulation, &[[Fault::Outage; 2], [Fault::Flapping; 2], [Fault::Outage, Fault::Flapping]]);
        self.faults.extend(outages);
        self.fault_duration = Duration::from_secs(choose_item(simulation, &[10, 20]));
        self.max_fault_interval = Duration::from_secs(choose_item(simulation, &[2, 5, 8]));
    }

    pub fn choose(simulation: &Simulation) -> Self {
        let choose_millis = |values: &[u64]| Duration::from_millis(choose_item(simulation, values));
        let assume_no_disk_rollback = simulation.choose_bool(0.1);
        let mut faults = choose_subset(simulation, Fault::ALL, 0.4);
        faults.retain(|fault| !(assume_no_disk_rollback && *fault == Fault::Rollback));
        Self {
            initial_node_count: choose_item(simulation, &[3, 3, 4, 4, 5, 5, 6]),
            spare_node_count: simulation.choose_index(3),
            zone_count: if simulation.choose_bool(0.3) { 3 } else { 0 },
            site_count: 2 + simulation.choose_index(3),
            settings: Settings {
                round_duration: choose_millis(&[500, 1000, 2000]),
                policy: choose_policy(simulation),
                max_staleness: choose_item(simulation, &[0, 1, 1, 2]),
                retained_rounds: choose_item(simulation, &[1, 1, 2]),
                replace_node_after: choose_millis(&[500, 2000, 10_000]),
                ..Settings::default()
            },
            resources: choose_resources(simulation),
            tuning: NodeTuning {
                checks_invariants: true,
                consensus: Tuning {
                    // Heartbeats at the default interval are half of all messages.
                    heartbeat_interval: choose_millis(&[100, 200, 200]),
                    snapshot_entry_count: choose_item(simulation, &[8, 30, 2048]),
                    retained_entry_count: choose_item(simulation, &[1, 10]),
                    segment_bytes: choose_item(simulation, &[4 << 10, 4 << 20]),
                    archive_scrub_interval: Duration::from_secs(10),
                    ..Tuning::default()
                },
                store: StoreOptions { segment_bytes: choose_item(simulation, &[16 << 10, 64 << 10]), writer_count: 2 },
            },
            assume_no_disk_rollback,
            has_faults_during_creation: simulation.choose_bool(0.1),
            fault_duration: choose_millis(&[3000, 5000, 8000, 15_000]),
            max_fault_interval: choose_millis(&[400, 1200, 3000]),
            faults,
            actions: choose_subset(simulation, Action::ALL, 0.4),
            has_uneven_capacities: simulation.choose_bool(0.2),
        }
    }
}
