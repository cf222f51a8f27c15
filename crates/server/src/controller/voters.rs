//! Takes the vote from a node that has been down for seconds, and returns it. A vote moves no stripe, so this does not
//! wait for `replace_node_after`.

use std::collections::BTreeSet;
use std::sync::Arc;

use moefed_ledger::{Ledger, Operation};
use moefed_protocol::{FeatureLevel, NodeId};
use tokio::time::sleep;

use super::Controller;
use super::membership::MIN_REPLACEMENT_DELAY;
use crate::failure_detector::TICK_INTERVAL;

impl Controller {
    pub(super) async fn run_voter_replacement(self: Arc<Self>) {
        loop {
            sleep(TICK_INTERVAL).await;
            let term = self.wait_for_leader_term().await;
            let (ledger, voters) = (&self.context.ledger, self.context.ledger.list_voters());
            let Some(nodes) = ledger.read(|ledger| self.find_changed_silent_nodes(ledger, &voters)) else { continue };
            tracing::info!(?nodes, "changing the nodes that are left out of the voters");
            if let Err(error) = ledger.propose_in_term(Operation::SetSilentNodes(nodes), term).await {
                tracing::debug!(%error, "cannot change the voters yet");
            }
        }
    }

    /// Nodes become silent only while one of `voters` is down, so a learner's failure changes nothing.
    fn find_changed_silent_nodes(&self, ledger: &Ledger, voters: &BTreeSet<NodeId>) -> Option<BTreeSet<NodeId>> {
        let health_by_node = self.health.lock();
        let is_down =
            |node: &NodeId| health_by_node.get(node).is_some_and(|it| it.has_been_down_for(MIN_REPLACEMENT_DELAY));
        let has_caught_up = |node: &NodeId| {
            let report = health_by_node.get(node).and_then(|health| health.get_current_report());
            report.is_some_and(|report| !report.consensus.is_catching_up)
        };
        let (previous_nodes, has_down_voter) = (ledger.get_silent_nodes(), voters.iter().any(is_down));
        let nodes =
            ledger.iterate_nodes().map(|node| node.spec.id).filter(|node| match previous_nodes.contains(node) {
                true => !has_caught_up(node),
                false => has_down_voter && is_down(node),
            });
        Some(nodes.collect()).filter(|nodes| {
            nodes != previous_nodes && ledger.is_open() && ledger.get_feature_level() >= FeatureLevel::V5
        })
    }
}
