//! Declares nodes failed or recovered, raises the feature level, begins the moves that the planner chooses, and
//! completes finished ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use moefed_ledger::planner::Planner;
use moefed_ledger::{Ledger, NodeRecord, Operation};
use moefed_platform::process::run_compute;
use moefed_protocol::{ApiError, Capacity, FeatureLevel, NodeId, NodeSpec, StripeIndex, Version};
use tokio::time::sleep;

use super::Controller;
use super::overload_filter::MAX_SILENCE;
use crate::links::PING_NODE;
use crate::probes::PROBE_TIMEOUT;

/// Completed moves are batched over this time, because each batch makes concurrent commits check again.
const CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// A leader with broken links must transfer its leadership before it replaces the healthy nodes that it cannot reach.
pub(super) const MIN_REPLACEMENT_DELAY: Duration = MAX_SILENCE.saturating_add(Duration::from_secs(2));
/// A stripe whose majority has been down this long blocks submissions, so it does not wait for `replace_node_after`.
const MAJORITY_REPLACEMENT_DELAY: Duration = Duration::from_secs(30);

/// What a plan depends on. Planning is skipped while it equals the input of the last empty plan.
#[derive(PartialEq)]
struct PlanInput {
    placement_epoch: u64,
    storage_revision: Option<StorageRevision>,
    nodes: Vec<NodeRecord>,
    capacities: BTreeMap<NodeId, Capacity>,
    replaceable_nodes: BTreeSet<NodeId>,
    unreachable_sources: BTreeMap<NodeId, BTreeSet<NodeId>>,
    recently_unlinked_nodes: BTreeSet<NodeId>,
}

/// Changes when the contents of the disks may cause or permit a move.
#[derive(PartialEq)]
enum StorageRevision {
    /// While a move is in progress or a node is out of service, any entry counts.
    Entry(u64),
    /// Otherwise the uploads of a round cause no planning, which would cost the leader time at their peak.
    History { latest_version: Version, action_count: u64, evictable_count: usize },
}

fn get_storage_revision(ledger: &Ledger, applied_index: u64, up_node_count: usize) -> Option<StorageRevision> {
    let is_stable = ledger.iterate_nodes().count() == up_node_count
        && ledger.iterate_nodes().all(NodeRecord::is_eligible)
        && ledger.get_placement().stripes.iterate_distinct().all(|stripe| stripe.replica_move.is_none());
    ledger.is_storage_limited().then(|| match is_stable {
        true => StorageRevision::History {
            latest_version: ledger.get_latest_version(),
            action_count: ledger.get_action_count(),
            evictable_count: ledger.iterate_submissions().filter(|(_, record)| record.lacks_lease).count(),
        },
        false => StorageRevision::Entry(applied_index),
    })
}

/// `reports` has the stripes that are complete on each node, with the epochs for which the node found that.
fn list_completed_moves(
    ledger: &Ledger,
    reports: &BTreeMap<NodeId, BTreeSet<(StripeIndex, u64)>>,
) -> Vec<(StripeIndex, u64)> {
    let completed_stripes = ledger.get_placement().iterate_stripes().filter(|(index, stripe)| {
        stripe.can_complete_transition(|node| reports.get(&node).is_some_and(|it| it.contains(&(*index, stripe.epoch))))
    });
    completed_stripes.map(|(index, stripe)| (index, stripe.epoch)).collect()
}

pub(super) fn get_replacement_delay(ledger: &Ledger) -> Duration {
    ledger.get_settings().replace_node_after.max(MIN_REPLACEMENT_DELAY)
}

impl Controller {
    pub(super) async fn run_membership(self: Arc<Self>) {
        loop {
            let term = self.wait_for_leader_term().await;
            let mut settled_input = None;
            sleep(CHECK_INTERVAL).await;
            while self.is_leader_in(term) {
                if let Err(error) = self.update_membership(term, &mut settled_input).await {
                    tracing::debug!(%error, "cannot update the placement yet");
                }
                sleep(CHECK_INTERVAL).await;
            }
        }
    }

    async fn update_membership(&self, term: u64, settled_input: &mut Option<PlanInput>) -> Result<(), ApiError> {
        let ledger = &self.context.ledger;
        if !ledger.read(Ledger::is_open) {
            return Ok(());
        }
        let completed_moves = self.confirm_completed_moves().await;
        for operation in ledger.read(|ledger| self.list_updates(ledger, completed_moves)) {
            if let Operation::SetNodeFailed { node, is_failed } = operation {
                tracing::warn!(%node, is_failed, "a node has been unusable for replace_node_after, or is back");
            }
            ledger.propose_in_term(operation, term).await?;
        }
        let Some(capacities) = self.list_capacities() else { return Ok(()) };
        let (applied_index, replaceable_nodes) = (ledger.get_applied_index(), self.list_replaceable_nodes());
        let unreachable_sources = self.list_unreachable_sources();
        let recently_unlinked_nodes = self.list_recently_unlinked_nodes(ledger.read_cluster(get_replacement_delay));
        let (input, planner) = ledger.read(|ledger| {
            let (placement_epoch, nodes) = (ledger.get_placement().epoch, ledger.iterate_nodes().cloned().collect());
            let input = Some(PlanInput {
                placement_epoch,
                storage_revision: get_storage_revision(ledger, applied_index, capacities.len()),
                nodes,
                capacities: capacities.clone(),
                replaceable_nodes: replaceable_nodes.clone(),
                unreachable_sources: unreachable_sources.clone(),
                recently_unlinked_nodes: recently_unlinked_nodes.clone(),
            });
            // The planner would take the space of a node without a declaration as unlimited.
            let is_undeclared = |node: &NodeRecord| node.storage.is_none() && capacities.contains_key(&node.spec.id);
            let is_waiting =
                ledger.get_feature_level() >= FeatureLevel::V5 && ledger.iterate_nodes().any(is_undeclared);
            let planner = if is_waiting || input == *settled_input { None } else { Planner::new(ledger, capacities) };
            (input, planner)
        });
        let Some(mut planner) = planner else { return Ok(()) };
        planner.set_replaceable_nodes(replaceable_nodes);
        planner.set_unreachable_sources(unreachable_sources);
        planner.set_recently_unlinked_nodes(recently_unlinked_nodes);
        let plan = run_compute(move || planner.plan_moves()).await;
        if plan.changes.is_empty() {
            *settled_input = input;
            return Ok(());
        }
        tracing::info!(stripe_count = plan.changes.len(), "changing the placement");
        ledger.propose_in_term(Operation::ApplyMovePlan(plan), term).await.map(drop)
    }

    /// Returns the capacity of each node that is up and can write, or `None` until every node has either
    /// answered this leader or been found down.
    pub(super) fn list_capacities(&self) -> Option<BTreeMap<NodeId, Capacity>> {
        let (nodes, health_by_node) = (self.context.list_nodes(), self.health.lock());
        let mut capacities = BTreeMap::new();
        for node in nodes {
            let health =
                health_by_node.get(&node.id).filter(|health| health.detector.is_down() || health.report.is_some())?;
            // A node that answers but never catches up, as without outbound links, can store nothing.
            let is_available = health.get_unavailable_duration() < MIN_REPLACEMENT_DELAY;
            let report = health.get_current_report().filter(|report| is_available && report.can_write());
            capacities.extend(report.map(|report| (node.id, report.capacity)));
        }
        Some(capacities)
    }

    fn list_replaceable_nodes(&self) -> BTreeSet<NodeId> {
        let health_by_node = self.health.lock();
        let entries = health_by_node.iter().filter(|(_, health)| health.has_been_down_for(MAJORITY_REPLACEMENT_DELAY));
        entries.map(|(node, _)| *node).collect()
    }

    /// Returns the stripes whose transitions the reports of their holders allow, each with its epoch. A report can be
    /// older than a failure that is not detected yet, and the transition would remove a live holder, so the node must
    /// still be linked.
    async fn confirm_completed_moves(&self) -> Vec<(StripeIndex, u64)> {
        let mut reports = self.map_reports(|report| BTreeSet::from_iter(report.shard.completed_moves.iter().copied()));
        reports.retain(|_, stripes| !stripes.is_empty());
        if reports.is_empty() || self.context.ledger.read(|it| list_completed_moves(it, &reports)).is_empty() {
            return Vec::new();
        }
        let confirm = async |(node, stripes)| self.is_node_linked(node).await.then_some((node, stripes));
        let reports = join_all(reports.into_iter().map(confirm)).await.into_iter().flatten().collect();
        self.context.ledger.read(|ledger| list_completed_moves(ledger, &reports))
    }

    /// This leader always reaches itself, so it must be linked with another node.
    async fn is_node_linked(&self, node: NodeId) -> bool {
        let own_id = self.context.config.node_id;
        let mut peers = self.context.list_nodes();
        peers.retain(|peer| if node == own_id { peer.id != own_id } else { peer.id == node });
        let checks = peers.into_iter().map(|peer| async move {
            let result = self.context.rpc.call_node(&peer, &PING_NODE, &own_id, PROBE_TIMEOUT).await;
            matches!(result, Ok(true))
        });
        FuturesUnordered::from_iter(checks).any(std::future::ready).await
    }

    fn list_updates(&self, ledger: &Ledger, completed_moves: Vec<(StripeIndex, u64)>) -> Vec<Operation> {
        if !ledger.is_default_study() {
            return Vec::from_iter((!completed_moves.is_empty()).then_some(Operation::CompleteMoves(completed_moves)));
        }
        let health_by_node = self.health.lock();
        let mut operations = Vec::new();
        for node in ledger.iterate_nodes() {
            let Some(health) = health_by_node.get(&node.spec.id) else { continue };
            let delay = get_replacement_delay(ledger);
            let is_failed = match node.is_failed {
                true => !health.has_recovered(delay),
                false => health.has_failed(delay, self.context.view.get_down_duration(node.spec.id)),
            };
            if is_failed != node.is_failed {
                operations.push(Operation::SetNodeFailed { node: node.spec.id, is_failed });
            }
        }
        if !completed_moves.is_empty() {
            operations.push(Operation::CompleteMoves(completed_moves));
        }
        // A node that is down may return with any release.
        let get_reported_level =
            |node: &NodeSpec| Some(health_by_node.get(&node.id)?.get_current_report()?.feature_level);
        let lowest_level = self.context.list_nodes().iter().map(get_reported_level).min().flatten();
        let feature_level = FeatureLevel::negotiate_level(lowest_level.unwrap_or(0));
        if feature_level > ledger.get_feature_level() {
            tracing::info!(%feature_level, "every node supports a higher feature level");
            operations.push(Operation::RaiseFeatureLevel { feature_level });
        }
        operations
    }
}
