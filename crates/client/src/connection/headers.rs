//! What every successful response says about the cluster. All of it affects timing only.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use http::HeaderMap;
use moefed_protocol::NodeId;
use moefed_protocol::api::{DOWN_NODES_HEADER, PLACEMENT_EPOCH_HEADER, SLOW_NODES_HEADER};
use moefed_protocol::schedule::{CONGESTED_HEADER, LOW_MEMORY_HEADER, OVERLOADED_HEADER};
use tokio::time::Instant;

use super::Connection;

pub(super) fn parse_integer(headers: &HeaderMap, name: &str) -> Option<u64> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

fn parse_nodes(headers: &HeaderMap, name: &str) -> BTreeSet<NodeId> {
    let ids = headers.get(name).and_then(|value| value.to_str().ok());
    ids.unwrap_or_default().split(',').filter_map(|id| id.parse().ok()).collect()
}

impl Connection {
    pub(super) fn observe_headers(&self, address: &str, headers: &HeaderMap) {
        if headers.contains_key(OVERLOADED_HEADER) {
            *self.overloaded_at.lock() = Some(Instant::now());
        }
        if headers.contains_key(LOW_MEMORY_HEADER) && self.endpoints.lock().record_low_memory(address) {
            self.uplink.lock().low_memory_at = Some(Instant::now());
        }
        self.is_congested.store(headers.contains_key(CONGESTED_HEADER), Ordering::Relaxed);
        let mut endpoints = self.endpoints.lock();
        endpoints.set_slow_nodes(parse_nodes(headers, SLOW_NODES_HEADER));
        // A node of release 0.3.1 sends neither of the next two headers.
        if let Some(epoch) = parse_integer(headers, PLACEMENT_EPOCH_HEADER) {
            endpoints.set_reported_down(&parse_nodes(headers, DOWN_NODES_HEADER));
            if endpoints.placement_key.is_some_and(|(_, known_epoch)| known_epoch < epoch) {
                self.placement_change.notify_waiters();
            }
        }
    }
}
