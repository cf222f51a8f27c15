//! The addresses that a client may use, what it knows of their health, and the choice among them.
//!
//! Health affects timing only: when every endpoint seems down, one is still chosen.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use http::uri::Authority;
use moefed_platform::Lane;
use moefed_protocol::api::{ClusterInfo, is_down_report_credible};
use moefed_protocol::config::ConnectionConfig;
use moefed_protocol::{NodeId, StripeIndex, Version};
use tokio::time::Instant;

use crate::transfer::window::LOW_MEMORY_DURATION;
use crate::transfer::zones::ZoneRoundTrips;
use crate::{ClientError, Result};

/// How long another node's report that a node is down is believed.
const REPORT_LIFETIME: Duration = Duration::from_secs(20);
/// A bulk connection that has answered within this time is assumed to be open.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(30);
/// How long a node is avoided after a hedged attempt has overtaken it, or a request has moved on from it.
const SLOW_MARK_LIFETIME: Duration = Duration::from_secs(60);
const ZONE_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(60);
/// Each measured zone takes a connection.
const MAX_MEASURED_ZONE_COUNT: usize = 16;
const HEALTH_LIFETIME: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(700);
const ASSUMED_ROUND_TRIP: Duration = Duration::from_millis(100);

pub(super) type EndpointIndex = usize;

#[derive(Default)]
struct Endpoint {
    address: Arc<str>,
    node: Option<NodeId>,
    /// Empty if it is unknown.
    zone: Arc<str>,
    is_configured: bool,
    /// Counts towards `max_direct_nodes`.
    carries_stripes: bool,
    /// Every transfer in flight holds a clone.
    transfers: Arc<()>,
    /// When a transfer last began with no other in flight.
    queue_began_at: Option<Instant>,
    /// The time of the last failure, unless a response followed it.
    failed_at: Option<Instant>,
    /// When a request last had to move on from here. A node outside the quorum answers probes but serves nothing.
    stalled_at: Option<Instant>,
    marked_slow_at: Option<Instant>,
    low_memory_at: Option<Instant>,
    answered_at: Option<Instant>,
    bulk_used_at: Option<Instant>,
    /// When a transfer last succeeded here.
    delivered_at: Option<Instant>,
    /// When the node, by its own report, last received part of an upload.
    upload_received_at: Option<Instant>,
    is_probing: bool,
    /// The running probe has no answer, although another node has answered its own.
    is_probe_overdue: bool,
    probed_at: Option<Instant>,
}

impl Endpoint {
    /// Returns the number of transfers in flight.
    fn get_queue_length(&self) -> usize {
        Arc::strong_count(&self.transfers) - 1
    }

    fn has_low_memory(&self) -> bool {
        !is_older_than(self.low_memory_at, LOW_MEMORY_DURATION)
    }
}

pub(super) struct Endpoints {
    /// The configured addresses, then those of other nodes. Entries keep their index.
    entries: Vec<Endpoint>,
    node_endpoints: BTreeMap<NodeId, EndpointIndex>,
    stripe_replicas: Vec<Vec<NodeId>>,
    /// The `first_version` and the `placement_epoch` that the nodes were listed with.
    pub placement_key: Option<(Version, u64)>,
    pub connect_to_nodes: bool,
    max_direct_nodes: usize,
    reported_down: Option<(Instant, BTreeSet<NodeId>)>,
    health_checked_at: Option<Instant>,
    slow_nodes: BTreeSet<NodeId>,
    min_latency: Option<Duration>,
    zones: ZoneRoundTrips,
    zones_measured_at: Option<Instant>,
    /// Spreads the clients over the nodes of a zone.
    rotation: usize,
    /// When a probe was last answered much later than the round trip explains.
    pub probe_delayed_at: Option<Instant>,
}

fn is_older_than(time: Option<Instant>, age: Duration) -> bool {
    time.is_none_or(|time| time.elapsed() >= age)
}

impl Endpoints {
    pub fn new(config: &ConnectionConfig, rotation: usize, max_direct_nodes: usize) -> Result<Self> {
        let mut entries = Vec::new();
        for address in config.addresses.iter().map(|address| address.trim()) {
            if address.contains('@') || address.parse::<Authority>().is_err() {
                return Err(ClientError::InvalidInput(format!(
                    "connection.addresses contains {address:?}, expected host:port without a scheme or a path"
                )));
            }
            entries.push(Endpoint { address: address.into(), is_configured: true, ..Default::default() });
        }
        let first_index = rotation.checked_rem(entries.len());
        entries.rotate_left(first_index.ok_or(ClientError::InvalidInput("connection.addresses is empty".into()))?);
        Ok(Self {
            entries,
            node_endpoints: BTreeMap::new(),
            stripe_replicas: Vec::new(),
            placement_key: None,
            connect_to_nodes: config.connect_to_nodes,
            max_direct_nodes: max_direct_nodes.max(1),
            reported_down: None,
            health_checked_at: None,
            slow_nodes: BTreeSet::new(),
            min_latency: None,
            zones: ZoneRoundTrips::default(),
            zones_measured_at: None,
            rotation,
            probe_delayed_at: None,
        })
    }

    pub fn set_cluster_info(&mut self, info: &ClusterInfo) {
        self.node_endpoints.clear();
        self.entries.iter_mut().for_each(|entry| entry.node = None);
        for node in &info.nodes {
            let index = match self.entries.iter().position(|entry| *entry.address == node.api_address) {
                Some(index) => index,
                None if self.connect_to_nodes => {
                    self.entries.push(Endpoint { address: node.api_address.as_str().into(), ..Default::default() });
                    self.entries.len() - 1
                }
                None => continue,
            };
            self.entries[index].node = Some(node.id);
            self.entries[index].zone = node.zone.as_deref().unwrap_or_default().into();
            self.node_endpoints.insert(node.id, index);
        }
        self.stripe_replicas = info.stripe_replicas.clone();
        self.placement_key = Some((info.first_version, info.placement_epoch));
    }

    pub fn get_first_replica(&self, stripe: StripeIndex) -> Option<NodeId> {
        let get_rank = |node: &NodeId| self.node_endpoints.get(node).map(|index| self.get_preference(*index));
        self.stripe_replicas.get(stripe.to_usize())?.iter().copied().min_by_key(|node| get_rank(node).ok_or(()))
    }

    /// Returns a key that is lower for a better endpoint, whatever its queue.
    fn get_preference(&self, index: EndpointIndex) -> (bool, bool, u32) {
        (!self.is_up(index), self.is_slow(index), self.get_distance_rank(index))
    }

    /// An endpoint without a zone, such as a load balancer, counts as near.
    fn get_distance_rank(&self, index: EndpointIndex) -> u32 {
        let zone = &self.entries[index].zone;
        if zone.is_empty() { 0 } else { self.zones.get_distance_rank(zone) }
    }

    /// Returns one endpoint of each zone, if there are several zones and the caller should measure them now.
    pub fn claim_zone_measurements(&mut self) -> Vec<EndpointIndex> {
        let mut zones = BTreeSet::from([""]);
        let indexes =
            self.iterate_current().filter(|index| self.is_up(*index) && zones.insert(&self.entries[*index].zone));
        let indexes = Vec::from_iter(indexes.take(MAX_MEASURED_ZONE_COUNT));
        if indexes.len() < 2 || !is_older_than(self.zones_measured_at, ZONE_MEASUREMENT_INTERVAL) {
            return Vec::new();
        }
        self.zones_measured_at = Some(Instant::now());
        indexes
    }

    pub fn can_use_all_nodes(&self) -> bool {
        self.node_endpoints.len() <= self.max_direct_nodes
    }

    pub fn get_address(&self, index: EndpointIndex) -> Arc<str> {
        self.entries[index].address.clone()
    }

    /// Returns the shortest time that any request has taken.
    pub fn get_round_trip(&self) -> Duration {
        self.min_latency.unwrap_or(ASSUMED_ROUND_TRIP)
    }

    /// Yields every endpoint except those of nodes that have left the cluster.
    pub fn iterate_current(&self) -> impl Iterator<Item = EndpointIndex> {
        (0..self.entries.len())
            .filter(|index| self.entries[*index].is_configured || self.entries[*index].node.is_some())
    }

    pub fn is_up(&self, index: EndpointIndex) -> bool {
        self.entries[index].failed_at.is_none() && !self.is_reported_down(index)
    }

    pub fn is_reported_down(&self, index: EndpointIndex) -> bool {
        self.reported_down.as_ref().is_some_and(|(reported_at, nodes)| {
            self.entries[index].node.is_some_and(|node| nodes.contains(&node))
                && reported_at.elapsed() < REPORT_LIFETIME
        })
    }

    /// Returns whether the cluster reports the endpoint's node as slow, or this client has found it so.
    pub fn is_slow(&self, index: EndpointIndex) -> bool {
        let entry = &self.entries[index];
        entry.node.is_some_and(|node| self.slow_nodes.contains(&node))
            || entry.is_probe_overdue
            || !is_older_than(entry.marked_slow_at, SLOW_MARK_LIFETIME)
    }

    /// Returns whether the cluster reports a replica of `stripe` other than the endpoint's node as slow. A
    /// timely majority then includes that node, so an upload that is repeated elsewhere only lengthens its queue.
    pub fn is_needed_for_majority(&self, index: EndpointIndex, stripe: StripeIndex) -> bool {
        let replicas = self.stripe_replicas.get(stripe.to_usize()).map_or(&[][..], Vec::as_slice);
        self.entries[index].node.is_some_and(|node| {
            replicas.contains(&node)
                && !self.slow_nodes.contains(&node)
                && replicas.iter().any(|other| self.slow_nodes.contains(other))
        })
    }

    pub fn mark_slow(&mut self, index: EndpointIndex) {
        self.entries[index].marked_slow_at = Some(Instant::now());
    }

    /// Makes the endpoint count as slow until it answers or its probe, which began at `probed_at`, ends.
    pub fn mark_overdue(&mut self, index: EndpointIndex, probed_at: Instant) {
        self.entries[index].is_probe_overdue = !self.has_answered_since(index, probed_at);
    }

    /// Returns whether most nodes in use are now low on memory. While only a few are, uploads avoid them.
    pub fn record_low_memory(&mut self, address: &str) -> bool {
        let entries = self.entries.iter_mut().filter(|entry| *entry.address == *address);
        entries.for_each(|entry| entry.low_memory_at = Some(Instant::now()));
        self.is_memory_mostly_low()
    }

    fn is_memory_mostly_low(&self) -> bool {
        let used_entries = self.entries.iter().filter(|entry| entry.get_queue_length() > 0 || entry.has_low_memory());
        2 * used_entries.clone().filter(|entry| entry.has_low_memory()).count() > used_entries.count()
    }

    pub fn set_slow_nodes(&mut self, slow_nodes: BTreeSet<NodeId>) {
        self.slow_nodes = slow_nodes;
    }

    /// Returns up to four other endpoints that are up. They are spread so that they lie in several zones, whether the
    /// nodes are listed zone by zone or alternately, and are the same each time, so that they add few connections.
    /// The first is in another zone than `suspect`, if any is.
    pub fn list_references(&self, suspect: EndpointIndex) -> Vec<EndpointIndex> {
        let mut others: Vec<_> =
            self.iterate_current().filter(|index| *index != suspect && self.is_up(*index)).collect();
        others.sort_by_key(|index| self.entries[*index].zone == self.entries[suspect].zone);
        let positions = BTreeSet::from([0, 1, others.len() / 2, others.len().saturating_sub(1)]);
        positions.into_iter().filter_map(|position| others.get(position).copied()).collect()
    }

    /// Returns the endpoint for the next attempt at a request, avoiding those in `tried` and those that are down.
    /// A slow node is chosen only after the others, and a distant one only after the nearer ones.
    pub fn select_endpoint(&mut self, stripe: Option<StripeIndex>, tried: &[EndpointIndex]) -> EndpointIndex {
        self.select_by_queue(stripe, tried, |queue_length| queue_length + 1)
    }

    /// Like [`Self::select_endpoint`]. The first replica has encoded the download in advance, and another would repeat that.
    pub fn select_download_endpoint(&mut self, stripe: Option<StripeIndex>, tried: &[EndpointIndex]) -> EndpointIndex {
        self.select_by_queue(stripe, tried, |queue_length| 2 * queue_length + 4)
    }

    /// `get_tolerated_length` maps another replica's queue length to the longest with which the first is still chosen.
    fn select_by_queue(
        &mut self,
        stripe: Option<StripeIndex>,
        tried: &[EndpointIndex],
        get_tolerated_length: fn(usize) -> usize,
    ) -> EndpointIndex {
        let is_eligible = |index: &EndpointIndex| self.is_up(*index) && !tried.contains(index);
        let preferred = stripe.and_then(|stripe| {
            let carriers: Vec<_> = self
                .iterate_current()
                .filter(|index| self.entries[*index].carries_stripes && self.is_up(*index))
                .collect();
            let may_carry = |index: &EndpointIndex| carriers.len() < self.max_direct_nodes || carriers.contains(index);
            let replicas = self.stripe_replicas.get(stripe.to_usize()).into_iter().flatten();
            let replicas = replicas.filter_map(|node| self.node_endpoints.get(node).copied()).filter(may_carry);
            let forwarders = (0..carriers.len()).map(|offset| carriers[(stripe.to_usize() + offset) % carriers.len()]);
            // The leader wins unless its queue is clearly longer, so that a slow node gets only the share that it can take.
            let get_load_rank = |(rank, index): &(usize, EndpointIndex)| {
                let length = self.entries[*index].get_queue_length();
                let is_avoided =
                    self.is_slow(*index) || (self.entries[*index].has_low_memory() && !self.is_memory_mostly_low());
                (
                    is_avoided,
                    self.get_preference(*index),
                    if *rank == 0 { length } else { get_tolerated_length(length) },
                )
            };
            let mut replicas = Vec::from_iter(replicas.filter(is_eligible));
            replicas.sort_by_key(|index| self.get_distance_rank(*index));
            let replica = replicas.into_iter().enumerate().min_by_key(get_load_rank);
            replica
                .map(|(_, index)| index)
                .or_else(|| forwarders.filter(is_eligible).min_by_key(|index| self.get_preference(*index)))
        });
        let index = preferred.or_else(|| self.select_any_node(is_eligible)).unwrap_or_else(|| {
            let get_rank = |index: &EndpointIndex| {
                (tried.iter().rposition(|other| other == index), self.entries[*index].failed_at)
            };
            self.iterate_current().min_by_key(get_rank).expect("at least one address is configured")
        });
        self.entries[index].carries_stripes |= stripe.is_some();
        index
    }

    /// Returns the endpoint for a request that any node serves equally well.
    fn select_any_node(&self, is_eligible: impl Fn(&EndpointIndex) -> bool) -> Option<EndpointIndex> {
        let get_rank = |index: &EndpointIndex| {
            let stalled_at = self.entries[*index].stalled_at;
            let recently_stalled_at = stalled_at.filter(|time| time.elapsed() < SLOW_MARK_LIFETIME);
            (self.is_slow(*index), recently_stalled_at, self.get_distance_rank(*index), stalled_at)
        };
        let best_rank = self.iterate_current().filter(&is_eligible).map(|index| get_rank(&index)).min()?;
        let best =
            Vec::from_iter(self.iterate_current().filter(|index| is_eligible(index) && get_rank(index) == best_rank));
        // The rotation of all addresses would favor the first of a zone whose addresses are adjacent.
        let has_distant_node = self.iterate_current().any(|index| self.get_distance_rank(index) > 0);
        Some(best[if has_distant_node { self.rotation / self.entries.len() % best.len() } else { 0 }])
    }

    /// Counts a transfer in the endpoint's queue until the result is dropped.
    pub fn begin_transfer(&mut self, index: EndpointIndex) -> Arc<()> {
        let entry = &mut self.entries[index];
        if entry.get_queue_length() == 0 {
            entry.queue_began_at = Some(Instant::now());
        }
        entry.transfers.clone()
    }

    /// Returns whether the endpoint's queue has been empty at some moment after `time`.
    pub fn has_drained_since(&self, index: EndpointIndex, time: Instant) -> bool {
        let entry = &self.entries[index];
        entry.get_queue_length() == 0 || entry.queue_began_at > Some(time)
    }

    pub fn record_response(&mut self, index: EndpointIndex, lane: Lane, latency: Duration) {
        let entry = &mut self.entries[index];
        (entry.failed_at, entry.answered_at, entry.is_probe_overdue) = (None, Some(Instant::now()), false);
        if lane == Lane::Bulk {
            entry.bulk_used_at = entry.answered_at;
        }
        // A longer latency is that of a long poll or a payload.
        if latency < Duration::from_secs(1) {
            self.min_latency = Some(self.min_latency.map_or(latency, |minimum| minimum.min(latency)));
            if !entry.zone.is_empty() {
                self.zones.record_latency(&entry.zone, latency);
            }
        }
    }

    /// Records that part of a response has arrived.
    pub fn record_received_bytes(&mut self, index: EndpointIndex) {
        self.entries[index].answered_at = Some(Instant::now());
    }

    /// Returns whether the caller should ask which nodes are down, because no response has recently said so.
    pub fn claim_health_check(&mut self) -> bool {
        let mut times = self.entries.iter().map(|entry| entry.answered_at).chain([self.health_checked_at]);
        let is_due = times.all(|time| is_older_than(time, HEALTH_LIFETIME));
        self.health_checked_at = is_due.then(Instant::now).or(self.health_checked_at);
        is_due
    }

    pub fn has_answered_since(&self, index: EndpointIndex, time: Instant) -> bool {
        self.entries[index].answered_at >= Some(time)
    }

    pub fn record_upload_progress(&mut self, index: EndpointIndex, received_at: Option<Instant>) {
        let entry = &mut self.entries[index];
        entry.upload_received_at = entry.upload_received_at.max(received_at);
    }

    pub fn get_upload_progress_time(&self, index: EndpointIndex) -> Option<Instant> {
        self.entries[index].upload_received_at
    }

    pub fn record_delivery(&mut self, index: EndpointIndex) {
        self.entries[index].delivered_at = Some(Instant::now());
    }

    pub fn get_delivery_age(&self, index: EndpointIndex) -> Option<Duration> {
        self.entries[index].delivered_at.map(|time| time.elapsed())
    }

    /// Makes the endpoint the last choice for requests that any node can serve.
    pub fn mark_stalled(&mut self, index: EndpointIndex) {
        self.entries[index].stalled_at = Some(Instant::now());
    }

    pub fn mark_unreachable(&mut self, index: EndpointIndex) {
        self.entries[index].failed_at = Some(Instant::now());
    }

    pub fn set_reported_down(&mut self, nodes: &BTreeSet<NodeId>) {
        if is_down_report_credible(nodes.len(), self.node_endpoints.len()) {
            self.reported_down = Some((Instant::now(), nodes.clone()));
            // They stay down after the report expires, until they answer a probe.
            for index in nodes.iter().filter_map(|node| self.node_endpoints.get(node)) {
                self.entries[*index].failed_at.get_or_insert_with(Instant::now);
            }
        }
    }

    /// Returns whether the caller should probe the endpoint, and must then call [`Self::end_probe`].
    pub fn begin_probe(&mut self, index: EndpointIndex) -> bool {
        let entry = &mut self.entries[index];
        let is_due = !entry.is_probing && is_older_than(entry.probed_at, PROBE_INTERVAL);
        entry.is_probing |= is_due;
        is_due
    }

    pub fn end_probe(&mut self, index: EndpointIndex) {
        let entry = &mut self.entries[index];
        (entry.is_probing, entry.is_probe_overdue, entry.probed_at) = (false, false, Some(Instant::now()));
    }

    /// Returns the endpoints that have been unreachable for at least `duration` since their last failure.
    pub fn list_unreachable(&self, duration: Duration) -> Vec<EndpointIndex> {
        let has_failed = |index: &usize| self.entries[*index].failed_at.is_some_and(|time| time.elapsed() >= duration);
        self.iterate_current().filter(has_failed).collect()
    }

    /// Returns whether the caller should open the endpoint's bulk connection.
    pub fn claim_bulk_connection(&mut self, index: EndpointIndex) -> bool {
        let is_due = is_older_than(self.entries[index].bulk_used_at, CONNECTION_LIFETIME);
        if is_due {
            self.entries[index].bulk_used_at = Some(Instant::now());
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use moefed_protocol::api::NodeEndpoint;

    use super::*;

    /// Stripe `s` is on nodes `s`, `s + 1` and `s + 2`. Only node 0 is configured.
    fn create_endpoints(node_count: u32, connect_to_nodes: bool) -> Endpoints {
        let config = ConnectionConfig { addresses: vec!["host-0:1".into()], ca_file: None, connect_to_nodes };
        create_rotated_endpoints(&config, node_count, 0)
    }

    /// Node `n` is in zone `n / 2`.
    fn create_rotated_endpoints(config: &ConnectionConfig, node_count: u32, rotation: usize) -> Endpoints {
        let mut endpoints = Endpoints::new(config, rotation, 16).unwrap();
        endpoints.set_cluster_info(&ClusterInfo {
            first_version: Default::default(),
            cluster_id: "test".into(),
            nodes: (0..node_count)
                .map(|id| NodeEndpoint {
                    id: NodeId(id),
                    name: format!("node{id}"),
                    api_address: format!("host-{id}:1"),
                    zone: Some(format!("zone-{}", id / 2)),
                })
                .collect(),
            placement_epoch: 0,
            stripe_replicas: (0..node_count)
                .map(|stripe| (0..3).map(|offset| NodeId((stripe + offset) % node_count)).collect())
                .collect(),
        });
        endpoints
    }

    fn select_for_all_stripes(endpoints: &mut Endpoints) -> BTreeSet<EndpointIndex> {
        (0..100).map(|stripe| endpoints.select_endpoint(Some(StripeIndex(stripe)), &[])).collect()
    }

    #[test]
    fn stripe_goes_to_its_first_replica_that_is_up_and_untried() {
        let mut endpoints = create_endpoints(5, true);
        let stripe = Some(StripeIndex(2));
        assert_eq!(endpoints.select_endpoint(stripe, &[]), 2);
        assert_eq!(endpoints.select_endpoint(stripe, &[2]), 3);
        endpoints.mark_unreachable(2);
        endpoints.set_reported_down(&[NodeId(3)].into());
        assert_eq!(endpoints.select_endpoint(stripe, &[]), 4);
        endpoints.record_response(2, Lane::Control, Duration::ZERO);
        assert_eq!(endpoints.select_endpoint(stripe, &[]), 2);
    }

    #[test]
    fn stripe_goes_to_another_replica_while_its_leader_has_a_queue() {
        let mut endpoints = create_endpoints(5, true);
        let stripe = Some(StripeIndex(2));
        let mut transfers = vec![endpoints.begin_transfer(2)];
        assert_eq!(endpoints.select_endpoint(stripe, &[]), 2);
        transfers.extend([2, 3].map(|index| endpoints.begin_transfer(index)));
        assert_eq!(endpoints.select_endpoint(stripe, &[]), 4);
        assert_eq!(endpoints.select_download_endpoint(stripe, &[]), 2);
        transfers.extend([2; 3].map(|index| endpoints.begin_transfer(index)));
        assert_eq!(endpoints.select_download_endpoint(stripe, &[]), 4);
        transfers.clear();
        assert_eq!(endpoints.select_endpoint(stripe, &[]), 2);
    }

    #[test]
    fn nearest_replica_is_chosen_whatever_its_queue_unless_it_is_slow_or_down() {
        let (mut endpoints, stripe) = (create_endpoints(6, true), Some(StripeIndex(3)));
        for (index, millis) in [(0, 60), (2, 100), (4, 30)] {
            endpoints.record_response(index, Lane::Control, Duration::from_millis(millis));
        }
        assert_eq!(endpoints.get_first_replica(StripeIndex(3)), Some(NodeId(4)));
        let mut transfers = Vec::from([4; 9].map(|index| endpoints.begin_transfer(index)));
        assert_eq!(endpoints.select_endpoint(stripe, &[]), 5);
        transfers.extend([5; 9].map(|index| endpoints.begin_transfer(index)));
        assert_eq!(endpoints.select_download_endpoint(stripe, &[]), 4);
        endpoints.mark_slow(4);
        endpoints.mark_unreachable(5);
        assert_eq!([stripe, None].map(|stripe| endpoints.select_endpoint(stripe, &[])), [3, 0]);
    }

    #[test]
    fn clients_spread_their_other_requests_evenly_over_the_nearest_zone() {
        let addresses = Vec::from_iter((0..6).map(|id| format!("host-{id}:1")));
        let config = ConnectionConfig { addresses, ca_file: None, connect_to_nodes: true };
        let mut request_counts = BTreeMap::<_, usize>::new();
        for rotation in 0..120 {
            let mut endpoints = create_rotated_endpoints(&config, 6, rotation);
            endpoints.record_response(endpoints.node_endpoints[&NodeId(2)], Lane::Control, Duration::from_millis(30));
            let index = endpoints.select_endpoint(None, &[]);
            *request_counts.entry(endpoints.entries[index].node.unwrap().0).or_default() += 1;
        }
        assert_eq!(request_counts, [(2, 60), (3, 60)].into());
    }

    #[test]
    fn node_with_low_memory_is_avoided_unless_most_nodes_in_use_have_that() {
        let (mut endpoints, stripe) = (create_endpoints(5, true), Some(StripeIndex(2)));
        let _transfers = [2, 3].map(|index| endpoints.begin_transfer(index));
        assert!(!endpoints.record_low_memory("host-2:1"));
        assert_eq!(endpoints.select_endpoint(stripe, &[]), 4);
        assert!(endpoints.record_low_memory("host-3:1"));
        assert_eq!(endpoints.select_endpoint(stripe, &[]), 2);
    }

    #[test]
    fn slow_node_is_the_last_choice() {
        let mut endpoints = create_endpoints(3, true);
        endpoints.set_slow_nodes([NodeId(0)].into());
        for stripe in [Some(StripeIndex(0)), None] {
            assert_eq!(endpoints.select_endpoint(stripe, &[]), 1);
            assert_eq!(endpoints.select_endpoint(stripe, &[1, 2]), 0);
        }
    }

    #[test]
    fn node_that_stalled_a_request_is_not_the_first_choice_of_the_next() {
        let mut endpoints = create_endpoints(3, true);
        endpoints.mark_stalled(0);
        endpoints.mark_stalled(1);
        assert_eq!(endpoints.select_endpoint(None, &[]), 2);
    }

    #[test]
    fn report_of_an_isolated_node_is_ignored() {
        let mut endpoints = create_endpoints(5, true);
        endpoints.set_reported_down(&(1..5).map(NodeId).collect());
        assert_eq!(endpoints.select_endpoint(Some(StripeIndex(2)), &[]), 2);
    }

    #[test]
    fn number_of_connected_nodes_is_bounded() {
        assert_eq!(select_for_all_stripes(&mut create_endpoints(100, true)).len(), 16);
        assert_eq!(select_for_all_stripes(&mut create_endpoints(100, false)), [0].into());
    }

    #[test]
    fn address_with_a_scheme_is_named() {
        let config =
            ConnectionConfig { addresses: vec!["https://host/".into()], ca_file: None, connect_to_nodes: false };
        assert!(Endpoints::new(&config, 0, 1).err().unwrap().to_string().contains("\"https://host/\""));
    }
}
