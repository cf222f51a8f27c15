//! Finds the broken links of the substitutes and of the nodes that stripes move to. Such a node may answer heartbeats and yet fetch nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use moefed_ledger::Ledger;
use moefed_protocol::{NodeId, NodeSpec};
use tokio::time::sleep;

use super::Controller;
use crate::links::{LINK_TIMEOUT, LIST_LINKS};

pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A link is broken after this many consecutive failed checks, because one check can time out under load.
const BROKEN_LINK_FAILURE_COUNT: u32 = 4;

impl Controller {
    pub(super) async fn run_link_checks(self: Arc<Self>) {
        let list_incoming_nodes = |ledger: &Ledger| {
            let stripes = ledger.get_placement().stripes.iterate_distinct();
            BTreeSet::from_iter(stripes.flat_map(|stripe| stripe.iterate_holders().skip(stripe.replicas.len())))
        };
        loop {
            self.wait_until_leader().await;
            sleep(CHECK_INTERVAL).await;
            let (incoming_nodes, mut nodes) =
                (self.context.ledger.read(list_incoming_nodes), self.context.list_nodes());
            nodes.retain(|node| {
                incoming_nodes.contains(&node.id)
                    || self.health.lock().get(&node.id).is_some_and(|health| !health.link_failure_counts.is_empty())
            });
            join_all(nodes.iter().map(|node| self.check_links(node))).await;
        }
    }

    async fn check_links(&self, node: &NodeSpec) {
        let Ok(links) = self.context.rpc.call_node(node, &LIST_LINKS, &(), 2 * LINK_TIMEOUT).await else { return };
        let unlinked_peers =
            self.map_reports(|_| ()).into_keys().filter(|peer| *peer != node.id && !links.contains(peer));
        let mut health_by_node = self.health.lock();
        let Some(health) = health_by_node.get_mut(&node.id) else { return };
        let previous_counts = std::mem::take(&mut health.link_failure_counts);
        for peer in unlinked_peers {
            let failure_count = previous_counts.get(&peer).map_or(1, |count| count.saturating_add(1));
            if failure_count == BROKEN_LINK_FAILURE_COUNT {
                tracing::warn!(node = node.name, %peer, "the incoming node of a move has no connection with a peer");
            }
            health.link_failure_counts.insert(peer, failure_count);
        }
    }

    /// Returns the nodes that have a broken link, but none that has been broken for `replacement_delay`.
    pub(super) fn list_recently_unlinked_nodes(&self, replacement_delay: Duration) -> BTreeSet<NodeId> {
        let is_recent =
            |count: &u32| *count >= BROKEN_LINK_FAILURE_COUNT && CHECK_INTERVAL * *count < replacement_delay;
        let health_by_node = self.health.lock();
        let nodes = health_by_node
            .iter()
            .filter(|(_, health)| health.link_failure_counts.values().max().is_some_and(is_recent));
        nodes.map(|(node, _)| *node).collect()
    }

    /// Returns the peers from which each node can receive no stripe: all of them if its link with this leader is broken,
    /// which the completion of a move requires.
    pub(super) fn list_unreachable_sources(&self) -> BTreeMap<NodeId, BTreeSet<NodeId>> {
        let (health_by_node, mut sources) = (self.health.lock(), BTreeMap::<_, BTreeSet<_>>::new());
        for (node, health) in health_by_node.iter() {
            for (peer, _) in health.link_failure_counts.iter().filter(|(_, count)| **count >= BROKEN_LINK_FAILURE_COUNT)
            {
                let is_unreachable = |source: &&NodeId| *source == peer || *peer == self.context.config.node_id;
                sources.entry(*node).or_default().extend(health_by_node.keys().filter(is_unreachable).copied());
            }
        }
        sources
    }
}
