//! Transfers the leadership to a voter that has better links, or that is not slow.
//!
//! Raft keeps any leader that can send to a majority of the voters. A round also needs a majority of each stripe's
//! replicas to receive the ledger, and to forward their sites' requests to the leader. A successor has shown that its
//! links suffice and are no fewer, so the leadership does not alternate. Only a slow leader may skip that check, at
//! long intervals. See journal/stuck-states.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use moefed_protocol::{NodeId, NodeSpec, StripePlacement};
use tokio::time::{Instant, sleep};

use super::Controller;
use super::overload_filter::OverloadFilter;
use crate::failure_detector::TICK_INTERVAL;
use crate::links::{LINK_TIMEOUT, LIST_LINKS, are_nodes_linked, list_linked_nodes};

/// A leader that finds itself linked with every node within this time causes no check on the other voters.
const SEARCH_DELAY: Duration = Duration::from_millis(100);
const MIN_RECHECK_TIMEOUT: Duration = Duration::from_millis(100);
/// A leader that applies none of its pending entries for this long while requests to it are stalled gets no allowance
/// for slow links. Its own link may be full of repeated appends, which only a transfer ends.
const MAX_LEDGER_STALL: Duration = Duration::from_secs(8);
const RETRY_DELAY: Duration = Duration::from_millis(350);
/// Checking the links over a slow one takes most of a second, during which every commit is slow too.
const UNCHECKED_TRANSFER_INTERVAL: Duration = Duration::from_secs(120);

type NodeSet = BTreeSet<NodeId>;

impl Controller {
    pub(super) async fn run_leadership(self: Arc<Self>) {
        // A node that stays down causes one check in each term, unless rounds need it.
        let mut checked_state = (0, NodeSet::new());
        let mut next_unchecked_transfer_at = Instant::now();
        let mut overload = OverloadFilter::default();
        let (mut applied_index, mut progressed_at) = (0, Instant::now());
        loop {
            sleep(TICK_INTERVAL).await;
            self.wait_until_leader().await;
            let view = self.context.view.get_current();
            let is_stalled = !self.list_stalled_nodes().is_empty();
            if std::mem::replace(&mut applied_index, self.context.ledger.get_applied_index()) != applied_index
                || !is_stalled
                || !self.context.ledger.consensus.has_unapplied_entries()
            {
                progressed_at = Instant::now();
            }
            let is_blocked = !self.has_stripe_majorities(|node| !view.down_nodes.contains(&node));
            // An earlier check excuses a node only while it stays down, and while no stripe needs it.
            checked_state.1.retain(|node| view.down_nodes.contains(node) && !is_blocked);
            if overload.should_keep_leadership(&self.context, &view.down_nodes - &checked_state.1, is_stalled) {
                continue;
            }
            let term = self.context.ledger.consensus.get_status().term;
            let state = (term, view.down_nodes.clone());
            // The check of a new leader overlaps with the time that its heartbeats need to show a broken link.
            let is_new_term = checked_state.0 != term;
            let is_new_failure =
                std::mem::replace(&mut checked_state, state) != checked_state && !view.down_nodes.is_empty();
            let views = Vec::from_iter(self.context.list_study_contexts().iter().map(|it| it.view.get_current()));
            let slow_nodes: NodeSet = views.iter().flat_map(|view| view.slow_nodes.iterate_reported()).collect();
            let is_slow = slow_nodes.contains(&self.context.config.node_id);
            if is_new_term || is_new_failure || is_slow || is_blocked || is_stalled {
                let is_only_slow = is_slow && view.down_nodes.is_empty() && !is_stalled;
                let successor = if is_only_slow && Instant::now() >= next_unchecked_transfer_at {
                    let voters = self.context.ledger.consensus.list_successors();
                    let successor = voters.into_iter().map(NodeId).find(|node| !slow_nodes.contains(node));
                    successor.inspect(|_| next_unchecked_transfer_at = Instant::now() + UNCHECKED_TRANSFER_INTERVAL)
                } else {
                    self.find_successor(&slow_nodes, progressed_at.elapsed() >= MAX_LEDGER_STALL).await
                };
                if let Some(successor) = successor {
                    tracing::warn!(%successor, is_slow, "transferring the leadership to a faster or better linked voter");
                    self.context.ledger.consensus.transfer_leadership(successor.0).await;
                }
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Returns the nodes that hear this leader, but whose requests to it get no response.
    fn list_stalled_nodes(&self) -> NodeSet {
        let flags = self.map_reports(|report| report.consensus.is_forwarding_stalled);
        flags.into_iter().filter_map(|(node, is_stalled)| is_stalled.then_some(node)).collect()
    }

    /// A stripe's move does not count, because the leader aborts one whose incoming node it cannot reach.
    fn are_links_sufficient(&self, links: &NodeSet) -> bool {
        let has_majority = |stripe: &StripePlacement| {
            StripePlacement { replica_move: None, ..stripe.clone() }.has_majority(|node| links.contains(&node))
        };
        let voters = self.context.ledger.consensus.get_status().voters;
        2 * voters.iter().filter(|voter| links.contains(&NodeId(**voter))).count() > voters.len()
            && self.context.ledger.read(|ledger| ledger.iterate_distinct_placements().all(has_majority))
    }

    /// Returns whether each stripe has a replica in `leader_links` that can copy a chunk to a majority in
    /// `leader_links`. Two nodes that both have no entry in `links_by_node` count as linked.
    fn are_replicas_linked(&self, leader_links: &NodeSet, links_by_node: &BTreeMap<NodeId, NodeSet>) -> bool {
        let has_link = |from, to| links_by_node.get(&from).is_none_or(|links| links.contains(&to));
        let can_copy = |from, to| leader_links.contains(&to) && has_link(from, to) && has_link(to, from);
        self.context.ledger.read(|ledger| {
            ledger.iterate_distinct_placements().all(|stripe| {
                let mut replicas = stripe.replicas.iter().filter(|replica| leader_links.contains(replica));
                replicas.any(|replica| stripe.has_majority(|node| can_copy(*replica, node)))
            })
        })
    }

    async fn find_successor(&self, slow_nodes: &NodeSet, is_ledger_stalled: bool) -> Option<NodeId> {
        let is_slow = slow_nodes.contains(&self.context.config.node_id);
        let measure_own_links = async {
            let links = list_linked_nodes(&self.context).await;
            if is_slow || links.len() < self.context.list_nodes().len() { Ok(links) } else { Err(()) }
        };
        let measure_other_links = async {
            sleep(SEARCH_DELAY).await;
            if self.list_candidates().is_empty() {
                // A new leader has no reports before its first heartbeats.
                sleep(TICK_INTERVAL).await;
            }
            Ok(self.measure_candidate_links().await)
        };
        let (own_links, candidates) = tokio::try_join!(biased; measure_own_links, measure_other_links).ok()?;
        // A link counts as broken only if the heartbeats agree, because one check can time out under load.
        let broken_links = &(&self.context.view.get_current().down_nodes | &self.list_stalled_nodes()) - &own_links;
        let must_transfer = !broken_links.is_empty() && !self.are_links_sufficient(&own_links);
        let links_by_node =
            candidates.iter().cloned().chain([(self.context.config.node_id, own_links.clone())]).collect();
        let are_replicas_linked = |links: &NodeSet| self.are_replicas_linked(links, &links_by_node);
        let is_better = |(node, links): &(NodeId, NodeSet)| {
            let has_more_links = links.len() > own_links.len() && !links.is_disjoint(&broken_links);
            let is_faster = is_slow && !slow_nodes.contains(node) && links.len() >= own_links.len();
            let is_preferred = match (are_replicas_linked(&own_links), are_replicas_linked(links)) {
                (true, false) => false,
                (false, true) => !links.is_disjoint(&broken_links) || is_faster,
                _ => has_more_links || is_faster,
            };
            self.are_links_sufficient(links) && (must_transfer || is_preferred)
        };
        let get_rank =
            |(node, links): &(NodeId, NodeSet)| (are_replicas_linked(links), links.len(), !slow_nodes.contains(node));
        let (successor, successor_links) = candidates.into_iter().filter(is_better).max_by_key(get_rank)?;
        // In a congestion of all links, each voter's check succeeds or times out by chance.
        let missing_links = &successor_links - &own_links;
        let timeout = if is_ledger_stalled { MIN_RECHECK_TIMEOUT } else { self.compute_recheck_timeout() };
        let has_recovered = !is_slow && are_nodes_linked(&self.context, &missing_links, timeout).await;
        (!has_recovered).then_some(successor)
    }

    /// Allows for a new connection and a request in each direction, at the median round trip of the other nodes.
    fn compute_recheck_timeout(&self) -> Duration {
        let health_by_node = self.health.lock();
        let peers = health_by_node.iter().filter(|(node, _)| **node != self.context.config.node_id);
        let mut round_trips =
            Vec::from_iter(peers.filter_map(|(_, health)| health.get_current_report().map(|_| health.peak_round_trip)));
        round_trips.sort_unstable();
        let median = round_trips.get(round_trips.len() / 2).copied().unwrap_or_default();
        (MIN_RECHECK_TIMEOUT + 4 * median).min(2 * LINK_TIMEOUT)
    }

    /// Returns the other voters that have caught up and answer heartbeats.
    fn list_candidates(&self) -> Vec<NodeSpec> {
        // A new leader's view is its predecessor's, which may list every healthy node as down.
        let (voter_ids, up_nodes) = (self.context.ledger.consensus.list_successors(), self.map_reports(|_| ()));
        let mut candidates = self.context.list_nodes();
        candidates.retain(|node| voter_ids.contains(&node.id.0) && up_nodes.contains_key(&node.id));
        candidates
    }

    async fn measure_candidate_links(&self) -> Vec<(NodeId, NodeSet)> {
        let checks = self.list_candidates().into_iter().map(|node| async move {
            Some((node.id, self.context.rpc.call_node(&node, &LIST_LINKS, &(), 2 * LINK_TIMEOUT).await.ok()?))
        });
        join_all(checks).await.into_iter().flatten().collect()
    }
}
