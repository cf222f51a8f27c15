//! Transfers the leadership away from a node that is slow, or whose links do not suffice for rounds.
//!
//! Raft keeps any leader that can send to a majority of the voters. A round also needs a majority of each stripe's
//! replicas to receive the ledger, and to forward their sites' requests to the leader. A successor has shown that its
//! links suffice, so the leadership does not alternate between nodes whose links do not. See journal/stuck-states.md.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use moefed_protocol::NodeId;
use tokio::time::sleep;

use super::Controller;
use crate::cluster_view::TICK_INTERVAL;
use crate::links::{LINK_TIMEOUT, list_linked_nodes};
use crate::peer::{NodeRequest, call_node};

/// A leader whose own links are found to suffice within this time causes no check on the other voters.
const SEARCH_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(500);

impl Controller {
    pub(super) async fn run_leadership(self: Arc<Self>) {
        loop {
            self.wait_until_leader().await;
            let own_id = self.context.config.node_id;
            let slow_nodes: BTreeSet<_> = self.context.view.get_current().slow_nodes.iterate_reported().collect();
            let mut successor = None;
            let (is_link_suspected, is_slow) = (self.is_link_suspected(), slow_nodes.contains(&own_id));
            if is_link_suspected {
                successor = self.find_successor_unless_linked().await;
            }
            // No reported node is a successor, so the leadership does not alternate when all nodes are overloaded.
            if is_slow && successor.is_none() {
                successor = self.find_successor(&slow_nodes).await;
            }
            if let Some(successor) = successor {
                tracing::warn!(%successor, is_link_suspected, is_slow, "transferring the ledger's leadership");
                self.context.ledger.consensus.transfer_leadership(successor.0).await;
            }
            sleep(if is_link_suspected || is_slow { RETRY_DELAY } else { TICK_INTERVAL }).await;
        }
    }

    /// Returns whether the heartbeats show a stripe without a majority, or a node whose requests do not arrive here.
    fn is_link_suspected(&self) -> bool {
        let view = self.context.view.get_current();
        self.map_reports(|report| report.consensus.is_forwarding_stalled).into_values().any(|is_stalled| is_stalled)
            || !self.has_stripe_majorities(|node| !view.down_nodes.contains(&node))
    }

    fn are_links_sufficient(&self, linked_nodes: &BTreeSet<NodeId>) -> bool {
        let voters = self.context.ledger.consensus.get_status().voters;
        2 * voters.iter().filter(|voter| linked_nodes.contains(&NodeId(**voter))).count() > voters.len()
            && self.has_stripe_majorities(|node| linked_nodes.contains(&node))
    }

    async fn find_successor_unless_linked(&self) -> Option<NodeId> {
        let check_own_links =
            async { if self.are_links_sufficient(&list_linked_nodes(&self.context).await) { Err(()) } else { Ok(()) } };
        let search = async {
            sleep(SEARCH_DELAY).await;
            self.find_successor(&BTreeSet::new()).await.ok_or(())
        };
        tokio::try_join!(biased; check_own_links, search).ok().map(|((), successor)| successor)
    }

    /// Returns the first voter outside `excluded_nodes` that has caught up and reports sufficient links.
    async fn find_successor(&self, excluded_nodes: &BTreeSet<NodeId>) -> Option<NodeId> {
        let candidate_ids = self.context.ledger.consensus.list_successors();
        let mut candidates = self.context.list_nodes();
        candidates.retain(|node| candidate_ids.contains(&node.id.0) && !excluded_nodes.contains(&node.id));
        let checks = candidates.into_iter().map(|node| async move {
            let linked_nodes = call_node(&self.context, &node, NodeRequest::ListLinks, 2 * LINK_TIMEOUT).await.ok()?;
            self.are_links_sufficient(&linked_nodes).then_some(node.id)
        });
        checks.collect::<FuturesUnordered<_>>().filter_map(std::future::ready).next().await
    }
}
