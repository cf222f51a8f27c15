//! The zones of a run on one machine. Node `i` and site `i` are in zone `i` modulo the number of zones.

use std::collections::BTreeSet;
use std::time::Duration;

use moefed_protocol::NodeSpec;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default)]
pub struct Zones {
    /// 0 gives no zones.
    pub count: usize,
    /// Added between two nodes, or a site and a node, of different zones.
    pub round_trip: Duration,
}

/// The nodes outside a site's zone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RemoteNodes {
    pub api_addresses: BTreeSet<String>,
    pub extra_round_trip: Duration,
}

impl Zones {
    pub(crate) fn are_different(&self, first_index: usize, second_index: usize) -> bool {
        first_index.checked_rem(self.count) != second_index.checked_rem(self.count)
    }

    pub(crate) fn list_remote_nodes(&self, site: usize, nodes: &[NodeSpec]) -> RemoteNodes {
        let remote_nodes = nodes.iter().enumerate().filter(|(index, _)| self.are_different(site, *index));
        let api_addresses = remote_nodes.map(|(_, node)| node.api_address.clone()).collect();
        RemoteNodes { api_addresses, extra_round_trip: self.round_trip }
    }
}

/// Returns the names of the zones of `nodes`, in the order of their first nodes. `zone:<index>` indexes them.
pub(crate) fn list_zone_names(nodes: &[NodeSpec]) -> Vec<&str> {
    let mut known_names = BTreeSet::new();
    nodes.iter().filter_map(|node| node.zone.as_deref()).filter(|name| known_names.insert(*name)).collect()
}
