//! Faults that take two replicas of a stripe away at once, so that the ledger substitutes them.

use std::sync::Arc;
use std::time::Duration;

use moefed_platform::process::spawn;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::{NodeId, StripePlacement};
use tokio::time::{sleep, timeout};

use crate::machine::Machine;
use crate::world::World;

/// Longer than most values of `replace_node_after` in the scenarios.
const MAX_OUTAGE_DURATION: Duration = Duration::from_secs(8);
/// About twice the silence that causes a substitution.
const MAX_FLAP_DURATION: Duration = Duration::from_millis(2500);
const FLAP_COUNT: usize = 5;

#[derive(Clone, Copy, Debug)]
enum Failure {
    Kill,
    Pause,
    Isolate,
    /// The node answers heartbeats, and stores chunks late.
    SlowDisk,
}

/// Returns two holders of some stripe, or a zone and one further node.
fn choose_victims(world: &World) -> Vec<usize> {
    let zone_count = world.scenario.zone_count as usize;
    if zone_count > 0 && world.simulation.choose_bool(0.15) {
        let zone = (world.simulation.choose_index(zone_count)..world.count_started_nodes()).step_by(zone_count);
        return zone.chain([world.choose_node()]).collect();
    }
    let stripes = world.studies[0].durability.lock().placement.stripes.clone();
    if stripes.is_empty() {
        return Vec::new();
    }
    let mut holders = Vec::from_iter(
        world.choose_item(&Vec::from_iter(stripes.iter().cloned())).iterate_holders().map(|node| node.0 as usize),
    );
    while holders.len() > 2 {
        holders.swap_remove(world.simulation.choose_index(holders.len()));
    }
    holders
}

async fn fail_node(world: &World, node: &Machine, failure: Failure, duration: Duration) {
    let Some(process) = node.get_process() else { return };
    tracing::info!(host = node.host, ?failure, ?duration, "outage");
    match failure {
        Failure::Kill => {
            node.state.lock().restart_at = Some(tokio::time::Instant::now() + duration);
            process.crash();
        }
        Failure::Pause => process.pause(),
        Failure::Isolate => {
            let others = world.nodes.iter().chain(&world.sites).filter(|other| other.host != node.host);
            others.for_each(|other| world.network.partition_hosts(&node.host, &other.host));
        }
        Failure::SlowDisk => process.set_max_blocking_delay(duration),
    }
    sleep(duration).await;
    match failure {
        Failure::Kill => {}
        Failure::Pause => process.resume(),
        Failure::Isolate => world.network.heal_partitions(),
        Failure::SlowDisk => process.set_max_blocking_delay(crate::faults::NORMAL_BLOCKING_DELAY),
    }
}

async fn fail_nodes(world: &World, victims: &[usize], failures: &[Failure], max_duration: Duration) {
    let duration = world.simulation.choose_duration(max_duration);
    let fail = |index: &usize| {
        let duration = if world.simulation.choose_bool(0.7) { duration } else { duration / 2 };
        fail_node(world, &world.nodes[*index], world.choose_item(failures), duration)
    };
    futures::future::join_all(victims.iter().map(fail)).await;
}

/// Leaves the `victims`, which have returned, no space for chunks at about the time that their substitutes leave. They
/// still answer and report. Meanwhile another replica of one of their stripes may be drained.
async fn refuse_chunks(world: &Arc<World>, victims: &[usize]) {
    let is_victim = |node: &NodeId| victims.contains(&(node.0 as usize));
    let find_stripe = |predicate: fn(&StripePlacement) -> bool| {
        let state = world.studies[0].durability.lock();
        state.placement.stripes.iter().find(|it| predicate(it) && it.replicas.iter().any(is_victim)).cloned()
    };
    let Some(stripe) = find_stripe(StripePlacement::has_any_substitutes) else { return };
    let has_reached_step = async {
        match world.simulation.choose_index(3) {
            0 => {}
            1 => sleep(world.simulation.choose_duration(Duration::from_secs(1))).await,
            _ => {
                while find_stripe(|stripe| !stripe.former_substitutes.is_empty()).is_none() {
                    sleep(Duration::from_millis(10)).await;
                }
            }
        }
    };
    let _ = timeout(MAX_OUTAGE_DURATION, has_reached_step).await;
    world.count_event("returned nodes without space");
    let disks = victims.iter().map(|index| &world.nodes[*index].disk);
    let free_bytes = world.scenario.resources.reserved_disk_bytes;
    disks.clone().for_each(|disk| disk.set_capacity_bytes(Some(disk.count_used_bytes() + free_bytes)));
    if let Some(node) =
        stripe.replicas.iter().find(|node| !is_victim(node)).filter(|_| world.simulation.choose_bool(0.5))
    {
        let (admin, name) = (world.open_admin(), world.nodes[node.0 as usize].host.clone());
        spawn(async move { drop(admin.execute(AdminAction::DrainNode { name }).await) });
    }
    sleep(world.simulation.choose_duration(MAX_OUTAGE_DURATION)).await;
    disks.for_each(|disk| disk.set_capacity_bytes(None));
}

/// Fails some nodes at a random step of a round or a move. May return the index of one whose outage has just ended.
pub async fn run_outage(world: &Arc<World>) -> Option<usize> {
    let patterns = ["/chunks/", "/commit", "CheckDeadline", "Publish", "ApplyMovePlan", "/peer/consensus/append"];
    world.request_monitor.wait_for_request(world.choose_item(&patterns)).await;
    sleep(world.simulation.choose_duration(Duration::from_millis(20))).await;
    let victims = choose_victims(world);
    fail_nodes(world, &victims, &[Failure::Kill, Failure::Pause, Failure::Isolate], MAX_OUTAGE_DURATION).await;
    if !victims.is_empty() && world.simulation.choose_bool(0.5) {
        refuse_chunks(world, &victims).await;
        return None;
    }
    victims.first().copied()
}

/// Fails the same nodes repeatedly, at about the time that their substitutes need to come and to leave.
pub async fn run_flapping(world: &World) {
    let victims = choose_victims(world);
    for _ in 0..FLAP_COUNT {
        let failures = [world.choose_item(&[Failure::Pause, Failure::Pause, Failure::Isolate, Failure::SlowDisk])];
        fail_nodes(world, &victims, &failures, MAX_FLAP_DURATION).await;
        sleep(world.simulation.choose_duration(MAX_FLAP_DURATION / 2)).await;
    }
}
