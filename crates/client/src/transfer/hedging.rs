//! When a silent node is probed, when a request is repeated on another node, and how long a failed one waits.
//!
//! A probe costs two small requests, so it comes first. A hedge repeats the payload, so it waits for longer than the
//! link explains, unless the link is idle. journal/slow-nodes.md and journal/client-transfers.md have the measurements.

use std::time::Duration;

/// A request moves among this many endpoints, so that an outage does not connect every site to every node.
pub(crate) const MAX_TRIED_ENDPOINTS: usize = 3;
/// The number of failures after which the next node is tried without a delay.
const IMMEDIATE_RETRY_COUNT: u32 = 2;
const MIN_BACKOFF: Duration = Duration::from_millis(40);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
const MAX_RETRY_HINT: Duration = Duration::from_secs(60);
const PROBE_DELAY: Duration = Duration::from_millis(200);
/// Replaces it during a long poll.
const LONG_PROBE_DELAY: Duration = Duration::from_millis(650);
/// After another node has answered a probe, the silent one gets this long, plus the round trips of a new connection.
const PROBE_GRACE_DURATION: Duration = Duration::from_millis(350);
const HANDSHAKE_ROUND_TRIPS: u32 = 3;
/// An attempt without progress for this long, plus the time that the link explains, is hedged.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Multiplies that delay for an upload that waits for a node which every timely majority includes.
const REQUIRED_REPLICA_DELAY_FACTOR: u32 = 4;
/// Replaces it while that node completes no other transfer, because it may be cut off from its peers.
const STALLED_REPLICA_DELAY_FACTOR: u32 = 2;
/// Replaces both for every request to an overloaded cluster, which a repetition would only load further.
const OVERLOAD_DELAY_FACTOR: u32 = 32;
/// The link explains no longer silence. Before a set's first delivery its rate is unknown, and a connection that a
/// firewall has discarded would otherwise hold a window of bytes for many minutes.
const MAX_LINK_DELAY: Duration = Duration::from_secs(45);
/// The first chunks of an upload wait for its begin and for their copies, which take this many round trips between nodes.
const PEER_ROUND_TRIPS: u32 = 5;
/// A probe is overdue this long after another node's answer, plus that answer's latency.
const PROBE_TOLERANCE: Duration = Duration::from_millis(100);
/// An attempt is hedged early once the link has been idle for this long, plus two round trips.
const MAX_IDLE_DURATION: Duration = Duration::from_millis(200);

/// What decides when an attempt without progress is hedged.
#[derive(Clone, Copy, Default)]
pub(crate) struct HedgeInputs {
    pub round_trip: Duration,
    pub peer_round_trip: Duration,
    /// The time that the link needs for the longest queue that the request has been part of.
    pub queue_duration: Duration,
    /// How long the node may hold a long poll.
    pub server_wait: Duration,
    pub request_timeout: Duration,
    pub hedge_count: u32,
    /// A repetition would wait for the same node, or in a queue as long.
    pub is_at_required_replica: bool,
    pub is_overloaded: bool,
    /// Since the attempt's node last completed a transfer.
    pub delivery_age: Option<Duration>,
}

pub(crate) fn compute_hedge_delay(inputs: HedgeInputs) -> Duration {
    let factor = match (inputs.is_at_required_replica, inputs.delivery_age) {
        (false, _) => 1,
        (true, Some(age)) if age < HEDGE_DELAY => REQUIRED_REPLICA_DELAY_FACTOR,
        (true, _) => STALLED_REPLICA_DELAY_FACTOR,
    } << inputs.hedge_count.min(6);
    // Even with a short timeout, a request reaches every replica before it fails.
    let node_factor = if inputs.is_overloaded { OVERLOAD_DELAY_FACTOR.max(factor) } else { factor };
    let node_delay = (HEDGE_DELAY * node_factor).min(inputs.request_timeout / (MAX_TRIED_ENDPOINTS as u32 + 1));
    let link_delay = 4 * inputs.round_trip
        + PEER_ROUND_TRIPS * inputs.peer_round_trip
        + (2 * inputs.queue_duration).min(MAX_LINK_DELAY);
    inputs.server_wait + node_delay + link_delay * factor
}

/// `idle_duration` is the time for which the link has been idle during the attempt.
pub(crate) fn is_early_hedge_due(idle_duration: Duration, round_trip: Duration, peer_round_trip: Duration) -> bool {
    idle_duration >= MAX_IDLE_DURATION + 2 * round_trip + PEER_ROUND_TRIPS * peer_round_trip
}

/// Returns how long after another node's answer a probed node is avoided, although it does not count as down yet.
pub(crate) fn compute_probe_tolerance(reference_latency: Duration) -> Duration {
    PROBE_TOLERANCE + reference_latency
}

/// Returns for how long a node with an outstanding request may send nothing before it is probed.
pub(crate) fn compute_probe_delay(is_long_poll: bool, round_trip: Duration) -> Duration {
    2 * round_trip + if is_long_poll { LONG_PROBE_DELAY } else { PROBE_DELAY }
}

/// Returns how long a probed node gets after another has answered within `reference_latency`.
pub(crate) fn compute_probe_grace(reference_latency: Duration) -> Duration {
    PROBE_GRACE_DURATION + HANDSHAKE_ROUND_TRIPS * reference_latency
}

/// Returns the delay after a request's failure number `failure_count`. `random_value` adds up to a half to it.
pub(crate) fn compute_retry_delay(failure_count: u32, retry_hint: Option<Duration>, random_value: u64) -> Duration {
    let backoff = match failure_count.checked_sub(IMMEDIATE_RETRY_COUNT + 1) {
        Some(exponent) => (MIN_BACKOFF * (1 << exponent.min(10))).min(MAX_BACKOFF),
        None => Duration::ZERO,
    };
    let delay = retry_hint.map_or(backoff, |hint| hint.min(MAX_RETRY_HINT).max(backoff / 4));
    delay + delay * (random_value % 500) as u32 / 1000
}
