//! Faults of single links, and the check that rounds go on during a lasting one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_all, try_join_all};
use moefed_client::{Admin, ClientError};
use moefed_protocol::status::ClusterStatus;
use tokio::time::{Instant, sleep, timeout_at};

use crate::scenario::choose_subset;
use crate::site::start_sites;
use crate::study::Study;
use crate::world::World;

/// From the fault to the first acknowledgement, and from a round's deadline to its publication.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// From the fault to the last site's acknowledgement. A site finds out by itself which nodes it cannot reach.
const ALL_SITES_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub enum LinkFault {
    /// The other host cannot connect to the node. The node's own connections work.
    InboundConnections,
    OutboundConnections,
    InboundPackets,
    OutboundPackets,
    AllPackets,
}

impl LinkFault {
    pub const CONNECTIONS: &[Self] = &[Self::InboundConnections, Self::OutboundConnections];
    pub const PACKETS: &[Self] = &[Self::InboundPackets, Self::OutboundPackets, Self::AllPackets];
}

/// Applies one of `faults` to the links between `node` and all other hosts, or a random half of them.
pub fn break_links(world: &World, node: &str, faults: &[LinkFault]) {
    let (network, fault) = (&world.network, world.choose_item(faults));
    let mut hosts: Vec<&str> = world.nodes.iter().chain(&world.sites).map(|machine| &*machine.host).collect();
    hosts.retain(|host| *host != node);
    let hosts = choose_subset(&world.simulation, &hosts, world.choose_item(&[0.5, 0.5, 1.0]));
    tracing::info!(node, ?fault, ?hosts, "breaking links");
    for host in hosts {
        match fault {
            LinkFault::InboundConnections => network.block_connections(host, node),
            LinkFault::OutboundConnections => network.block_connections(node, host),
            LinkFault::InboundPackets => network.block_route(host, node),
            LinkFault::OutboundPackets => network.block_route(node, host),
            LinkFault::AllPackets => network.partition_hosts(node, host),
        }
    }
}

/// Returns whether the ready nodes outside `excluded` are a majority of the voters and of each stripe's replicas.
fn has_majorities(status: &ClusterStatus, excluded: &BTreeSet<String>) -> bool {
    let is_available =
        |name: &&String| !excluded.contains(*name) && status.nodes.iter().any(|node| node.name == **name && node.ready);
    let has_majority = |names: &[String]| 2 * names.iter().filter(is_available).count() > names.len();
    let voters: Vec<_> = status.nodes.iter().filter(|node| node.is_voter).map(|node| node.name.clone()).collect();
    let mut stripes = status.gate.iter().chain(status.experts.iter().flat_map(|expert| &expert.stripes));
    has_majority(&voters) && stripes.all(|stripe| has_majority(&stripe.replicas))
}

/// Breaks links of the leader, of another node or of both, such that the other nodes remain a connected majority. The
/// links stay broken until every site has contributed to a published round of each study. `admins` has one for each.
pub async fn check_progress(world: &Arc<World>, admins: &[Admin]) -> Result<(), ClientError> {
    let statuses = try_join_all(admins.iter().map(Admin::get_status)).await?;
    let status = &statuses[0];
    let leader = status.ledger_leader.clone().filter(|_| world.simulation.choose_bool(0.8));
    let mut nodes = BTreeSet::new();
    for node in leader.into_iter().chain([world.choose_item(&status.nodes).name]) {
        if nodes.insert(node.clone()) && !statuses.iter().all(|status| has_majorities(status, &nodes)) {
            nodes.remove(&node);
        }
    }
    if nodes.is_empty() {
        return Ok(());
    }
    world.count_event("progress check");
    nodes.iter().for_each(|node| {
        break_links(world, node, world.choose_item(&[LinkFault::CONNECTIONS, LinkFault::PACKETS]));
    });
    let request = format!("a round with broken links of {nodes:?}");
    world.sites.iter().for_each(|site| site.crash_process());
    try_join_all(world.studies.iter().map(|study| run_round(world, study)))
        .await
        .map_err(|cause| ClientError::Unavailable { request, timeout: PROGRESS_TIMEOUT, cause })?;
    world.network.heal_partitions();
    Ok(())
}

async fn run_round(world: &Arc<World>, study: &Arc<Study>) -> Result<(), String> {
    let started_at = Instant::now();
    let sites = start_sites(world, study);
    let (.., other_sites) = timeout_at(started_at + PROGRESS_TIMEOUT, select_all(sites))
        .await
        .map_err(|_| format!("no acknowledgement within {PROGRESS_TIMEOUT:?}"))?;
    world.count_event(&format!("progress within {} s", started_at.elapsed().as_secs() + 1));
    wait_for_publication(study).await?;
    timeout_at(started_at + ALL_SITES_TIMEOUT, join_all(other_sites))
        .await
        .map_err(|_| format!("a site has no acknowledgement after {ALL_SITES_TIMEOUT:?}"))?;
    wait_for_publication(study).await
}

async fn wait_for_publication(study: &Study) -> Result<(), String> {
    let round = study.get_last_acknowledged_round();
    let deadline = Instant::now() + study.settings.round_duration + PROGRESS_TIMEOUT;
    while study.durability.lock().latest_version < round {
        if Instant::now() >= deadline {
            return Err(format!(
                "round {round} of study {} is not published {PROGRESS_TIMEOUT:?} after its deadline",
                study.name
            ));
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
