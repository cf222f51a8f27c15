//! Injects faults at random. Any number may overlap, except that only one disk is damaged at a time: the promises hold
//! for damage to a minority of each group, and a group has three members.

use std::sync::Arc;
use std::time::Duration;

use moefed_client::Admin;
use moefed_platform::process::spawn;
use moefed_platform::simulation::{DiskSnapshot, NetworkFaults, ProcessExit};
use moefed_test_cluster::OPERATOR;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::links::{LinkFault, break_links};
use crate::machine::Machine;
use crate::outages::{run_flapping, run_outage};
use crate::scenario::choose_subset;
use crate::world::World;

const MAX_FAULT_DURATION: Duration = Duration::from_secs(4);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(300);
pub const NORMAL_BLOCKING_DELAY: Duration = Duration::from_millis(2);
/// A node deletes released data this long after it has applied a publication.
const RELEASE_DELAY: Duration = Duration::from_millis(200);

/// A part of the protocol, at a random step of which a node crashes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Upload,
    Commit,
    Close,
    Publish,
    Release,
    Move,
    ArchiveFetch,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Crash,
    CrashAll,
    CrashDuring(Phase),
    Pause,
    /// Pauses a node between its poll of the replicas and the commit or publication that rests on it.
    PauseBeforeProposal,
    Partition,
    OneWayPartition,
    /// Breaks some links of the leader.
    PartialPartition,
    /// Connections between the leader or another node and some hosts open in one direction only.
    OneWayConnections,
    LossyNetwork,
    SlowDisk,
    ClockSkew,
    FsyncError,
    FullDisk,
    /// Every disk has space for the ledger only.
    NoChunkSpace,
    Wipe,
    Rollback,
    Corruption,
    /// The node never returns.
    Destruction,
    SiteCrash,
    SiteStateLoss,
    /// Two holders of a stripe fail for seconds, and one may return with an old or empty disk. Not in [`Self::ALL`].
    Outage,
    /// Two holders of a stripe fail and return several times. Not in [`Self::ALL`].
    Flapping,
}

impl Fault {
    pub const ALL: &[Self] = &[
        Self::Crash,
        Self::CrashAll,
        Self::CrashDuring(Phase::Upload),
        Self::CrashDuring(Phase::Commit),
        Self::CrashDuring(Phase::Close),
        Self::CrashDuring(Phase::Publish),
        Self::CrashDuring(Phase::Release),
        Self::CrashDuring(Phase::Move),
        Self::CrashDuring(Phase::ArchiveFetch),
        Self::Pause,
        Self::PauseBeforeProposal,
        Self::Partition,
        Self::OneWayPartition,
        Self::PartialPartition,
        Self::OneWayConnections,
        Self::LossyNetwork,
        Self::SlowDisk,
        Self::ClockSkew,
        Self::FsyncError,
        Self::FullDisk,
        Self::NoChunkSpace,
        Self::Wipe,
        Self::Rollback,
        Self::Corruption,
        Self::Destruction,
        Self::SiteCrash,
        Self::SiteStateLoss,
    ];

    fn damages_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback | Self::Corruption | Self::Destruction)
    }
}

#[derive(Clone, Copy)]
struct Damage {
    node_index: usize,
    /// Destruction lasts, and corruption may stay unnoticed, so neither ever counts as repaired.
    is_permanent: bool,
}

struct Injector {
    world: Arc<World>,
    damage: Mutex<Option<Damage>>,
    /// An earlier image of each node's disk.
    snapshots: Mutex<Vec<DiskSnapshot>>,
}

pub async fn inject_faults(world: Arc<World>) {
    let snapshots = Mutex::new(vec![DiskSnapshot::default(); world.nodes.len()]);
    let injector = Arc::new(Injector { world: world.clone(), damage: Mutex::default(), snapshots });
    let (simulation, scenario) = (&world.simulation, &world.scenario);
    while !scenario.faults.is_empty() {
        if scenario.faults.iter().any(|fault| matches!(fault, Fault::Rollback | Fault::Outage)) {
            for (node, snapshot) in world.nodes.iter().zip(&mut *injector.snapshots.lock()) {
                if simulation.choose_bool(0.3) {
                    *snapshot = node.disk.take_snapshot();
                }
            }
        }
        sleep(simulation.choose_duration(scenario.max_fault_interval)).await;
        spawn(injector.clone().inject_fault(world.choose_item(&scenario.faults)));
    }
}

/// One disk is damaged at a time, so a node may call a record lost only while it has given up on another node.
async fn are_all_nodes_ready(world: &World, admin: &Admin) -> bool {
    let Ok(status) = admin.get_status().await else { return false };
    let problem = status.problems.iter().find(|problem| problem.contains("archive records that no reachable node has"));
    if let Some(problem) = problem.filter(|_| !world.studies[0].durability.lock().has_node_failed) {
        world.report_violation(format!("P2: {problem}"));
    }
    status.nodes.iter().all(|node| node.ready)
}

/// Ends every fault except the damage that it has done. The injector's tasks have been cancelled.
pub fn stop_faults(world: &World) {
    tracing::info!("faults stop");
    world.network.heal_partitions();
    world.network.set_faults(NetworkFaults::default());
    for machine in world.nodes.iter().chain(&world.sites) {
        machine.disk.set_capacity_bytes(None);
        machine.disk.set_next_sync_failing(false);
        set_clock_offset(machine, 0);
        for process in machine.list_processes() {
            process.resume();
            process.crash_after_steps(None);
            process.set_max_blocking_delay(NORMAL_BLOCKING_DELAY);
        }
    }
    world.have_faults_stopped.send_replace(true);
}

fn set_clock_offset(machine: &Machine, offset_millis: i64) {
    machine.state.lock().clock_offset_millis = offset_millis;
    machine.list_processes().iter().for_each(|process| process.set_clock_offset_millis(offset_millis));
}

impl Injector {
    async fn inject_fault(self: Arc<Self>, fault: Fault) {
        let (world, simulation) = (&self.world, &self.world.simulation);
        let node_index = world.choose_node();
        let (node, site) = (&world.nodes[node_index], &world.sites[simulation.choose_index(world.sites.len())]);
        let Some(process) = node.get_process() else { return };
        let duration = simulation.choose_duration(MAX_FAULT_DURATION);
        let is_immediate =
            !matches!(fault, Fault::CrashDuring(_) | Fault::PauseBeforeProposal) && !fault.damages_disk();
        if is_immediate {
            let is_site_fault = matches!(fault, Fault::SiteCrash | Fault::SiteStateLoss);
            self.record_fault(fault, if is_site_fault { &site.host } else { &node.host });
        }
        match fault {
            Fault::CrashDuring(phase) => self.crash_during(phase, node).await,
            Fault::PauseBeforeProposal => self.pause_before_proposal(duration).await,
            Fault::Wipe | Fault::Rollback | Fault::Corruption | Fault::Destruction => {
                self.damage_disk(fault, node_index).await;
            }
            Fault::Outage => {
                let damages = [Fault::Wipe, Fault::Rollback];
                let damage = world.choose_item(&damages[..if world.scenario.assume_no_disk_rollback { 1 } else { 2 }]);
                if let Some(index) = run_outage(world).await.filter(|_| simulation.choose_bool(0.5)) {
                    self.damage_disk(damage, index).await;
                }
            }
            Fault::Flapping => run_flapping(world).await,
            Fault::Crash => process.crash(),
            Fault::CrashAll => world.nodes.iter().for_each(Machine::crash_process),
            Fault::Pause => {
                process.pause();
                sleep(duration).await;
                process.resume();
            }
            Fault::Partition | Fault::OneWayPartition => {
                self.partition_network(node, fault == Fault::OneWayPartition);
                sleep(duration).await;
                world.network.heal_partitions();
            }
            Fault::PartialPartition | Fault::OneWayConnections => {
                let [leader, _] = world.request_monitor.wait_for_request("/peer/consensus/append").await;
                match fault {
                    Fault::PartialPartition => break_links(world, &leader, LinkFault::PACKETS),
                    _ => break_links(world, world.choose_item(&[&leader, &node.host]), LinkFault::CONNECTIONS),
                }
                sleep(duration).await;
                world.network.heal_partitions();
            }
            Fault::LossyNetwork => {
                world.network.set_faults(NetworkFaults {
                    max_delay: Duration::from_millis(world.choose_item(&[2, 20, 150])),
                    loss_probability: world.choose_item(&[0.0, 0.02, 0.2]),
                    duplication_probability: world.choose_item(&[0.0, 0.1]),
                    stall_probability: world.choose_item(&[0.0, 0.05]),
                    ..NetworkFaults::default()
                });
                sleep(duration).await;
                world.network.set_faults(NetworkFaults::default());
            }
            Fault::SlowDisk => {
                process.set_max_blocking_delay(Duration::from_millis(world.choose_item(&[30, 300, 1500])));
                sleep(duration).await;
                process.set_max_blocking_delay(NORMAL_BLOCKING_DELAY);
            }
            Fault::ClockSkew => {
                let offset_millis = world.choose_item(&[700, 5000, 86_400_000]) * world.choose_item(&[-1, 1]);
                set_clock_offset(world.choose_item(&[node, node, site]), offset_millis);
            }
            Fault::FsyncError => {
                node.state.lock().is_sync_error_injected = true;
                node.disk.set_next_sync_failing(true);
            }
            Fault::FullDisk => {
                let free_bytes = world.choose_item(&[0, 100, 10_000, 40_000]);
                node.disk.set_capacity_bytes(Some(node.disk.count_used_bytes() + free_bytes));
                sleep(duration).await;
                node.disk.set_capacity_bytes(None);
            }
            Fault::NoChunkSpace => {
                let disks = world.nodes.iter().map(|node| &node.disk);
                let free_bytes = world.scenario.resources.reserved_disk_bytes;
                disks.for_each(|disk| disk.set_capacity_bytes(Some(disk.count_used_bytes() + free_bytes)));
                sleep(2 * duration).await;
                world.nodes.iter().for_each(|node| node.disk.set_capacity_bytes(None));
            }
            Fault::SiteCrash => {
                site.get_study_process(world.choose_study().index)
                    .inspect(|process| process.crash_after_steps(Some(simulation.choose_index(60) as u64)));
            }
            Fault::SiteStateLoss => {
                site.crash_process();
                site.disk.wipe();
                site.state.lock().data_loss_count += 1;
            }
        }
    }

    fn record_fault(&self, fault: Fault, host: &str) {
        tracing::info!(?fault, host, "injecting");
        self.world.count_event(&format!("fault {fault:?}"));
    }

    /// Separates `node` and some other hosts from a random part of the rest.
    fn partition_network(&self, node: &Machine, is_one_way: bool) {
        let (world, simulation) = (&self.world, &self.world.simulation);
        let hosts: Vec<&str> = world.nodes.iter().chain(&world.sites).map(|machine| &*machine.host).collect();
        let mut first_side = choose_subset(simulation, &hosts, world.choose_item(&[0.0, 0.3]));
        first_side.push(&node.host);
        let mut second_side = choose_subset(simulation, &hosts, world.choose_item(&[0.5, 1.0]));
        second_side.retain(|host| !first_side.contains(host));
        second_side.extend(simulation.choose_bool(0.5).then_some(OPERATOR));
        if simulation.choose_bool(0.5) {
            std::mem::swap(&mut first_side, &mut second_side);
        }
        tracing::info!(?first_side, ?second_side, is_one_way, "partition");
        for (source, destination) in
            first_side.iter().flat_map(|first| second_side.iter().map(move |host| (first, host)))
        {
            world.network.block_route(source, destination);
            if !is_one_way {
                world.network.block_route(destination, source);
            }
        }
    }

    /// Waits for a message of `phase`, and crashes its sender, its receiver or `other_node` a few steps later.
    async fn crash_during(&self, phase: Phase, other_node: &Machine) {
        let world = &self.world;
        // Paths of the API, and names of ledger operations as they appear in replicated entries.
        let patterns: &[&str] = match phase {
            Phase::Upload => &["/chunks/", "Begin"],
            Phase::Commit => &["/commit", "Commit"],
            Phase::Close => &["CheckDeadline"],
            Phase::Publish | Phase::Release => &["Publish"],
            Phase::Move => &["ApplyMovePlan", "CompleteMoves"],
            Phase::ArchiveFetch => &["consensus/archive"],
        };
        let hosts = world.request_monitor.wait_for_request(world.choose_item(patterns)).await;
        if phase == Phase::Release {
            sleep(RELEASE_DELAY).await;
        }
        let host = world.choose_item(&[&hosts[0], &hosts[1], &other_node.host]);
        let node = world.nodes.iter().find(|node| node.host == *host).unwrap_or(other_node);
        let Some(process) = node.get_process().filter(|process| process.is_alive()) else { return };
        process.crash_after_steps(Some(world.simulation.choose_index(world.choose_item(&[4, 12, 40])) as u64));
        if process.wait_for_exit().await == ProcessExit::Crashed {
            self.record_fault(Fault::CrashDuring(phase), &node.host);
            if world.simulation.choose_bool(0.1) {
                world.nodes.iter().for_each(Machine::crash_process);
            }
        }
    }

    async fn pause_before_proposal(&self, duration: Duration) {
        let world = &self.world;
        let [host, _] =
            world.request_monitor.wait_for_request(world.choose_item(&["report-chunks", "report-hashes"])).await;
        let Some(process) = world.nodes.iter().find(|node| node.host == host).and_then(Machine::get_process) else {
            return;
        };
        self.record_fault(Fault::PauseBeforeProposal, &host);
        process.pause();
        sleep(duration).await;
        process.resume();
    }

    async fn damage_disk(&self, fault: Fault, preferred_index: usize) {
        let world = &self.world;
        let previous_damage = *self.damage.lock();
        let node_index = previous_damage.map_or(preferred_index, |damage| damage.node_index);
        let node = &world.nodes[node_index];
        if !*world.studies[0].is_created.borrow() || node.state.lock().is_destroyed {
            return;
        }
        let is_permanent = matches!(fault, Fault::Corruption | Fault::Destruction)
            || previous_damage.is_some_and(|damage| damage.is_permanent);
        *self.damage.lock() = Some(Damage { node_index, is_permanent });
        self.record_fault(fault, &node.host);
        if fault != Fault::Corruption || world.simulation.choose_bool(0.5) {
            node.crash_process();
        }
        match fault {
            Fault::Rollback => node.disk.restore_snapshot(&self.snapshots.lock()[node_index]),
            Fault::Corruption => {
                for _ in 0..world.choose_item(&[1, 3, 10]) {
                    let path = node.disk.corrupt_random_file(|_| true);
                    tracing::info!(?path, "corrupted");
                }
            }
            _ => node.disk.wipe(),
        }
        let damage_count = {
            let mut state = node.state.lock();
            state.is_destroyed = fault == Fault::Destruction;
            state.damage_count += 1;
            state.damage_count
        };
        if is_permanent {
            return;
        }
        // An operator may damage the next disk once the status calls every node ready.
        let admin = world.open_admin();
        while node.state.lock().damage_count == damage_count {
            if are_all_nodes_ready(world, &admin).await && node.state.lock().damage_count == damage_count {
                world.count_event("damaged disk repaired during the faults");
                *self.damage.lock() = None;
                return;
            }
            sleep(STATUS_POLL_INTERVAL).await;
        }
    }
}
