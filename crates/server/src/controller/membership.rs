//! Declares nodes failed or recovered, raises the feature level, begins the moves that the planner chooses, and
//! completes finished ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::planner::Planner;
use moefed_ledger::{Ledger, NodeRecord, Operation};
use moefed_platform::process::run_compute;
use moefed_protocol::{ApiError, Capacity, FeatureLevel, NodeId};
use tokio::time::sleep;

use super::Controller;
use crate::failure_detector::TICK_INTERVAL;

/// Completed moves are batched over this time, because each batch makes concurrent commits check again.
const CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// A leader with broken links must transfer its leadership before it replaces the healthy nodes that it cannot reach.
const MIN_REPLACEMENT_DELAY: Duration = Duration::from_secs(2);

/// What a plan depends on. Planning is skipped while it equals the input of the last empty plan.
#[derive(PartialEq)]
struct PlanInput {
    placement_epoch: u64,
    nodes: Vec<NodeRecord>,
    capacities: BTreeMap<NodeId, Capacity>,
}

impl Controller {
    pub(super) async fn run_membership(self: Arc<Self>) {
        let mut settled_input = None;
        loop {
            self.wait_until_leader().await;
            sleep(CHECK_INTERVAL).await;
            if let Err(error) = self.update_membership(&mut settled_input).await {
                tracing::debug!(%error, "cannot update the placement yet");
            }
        }
    }

    async fn update_membership(&self, settled_input: &mut Option<PlanInput>) -> Result<(), ApiError> {
        let ledger = &self.context.ledger;
        if !ledger.read(Ledger::is_open) {
            return Ok(());
        }
        for operation in ledger.read(|ledger| self.list_updates(ledger)) {
            if let Operation::SetNodeFailed { node, is_failed } = operation {
                tracing::warn!(%node, is_failed, "a node has been down for replace_node_after, or is back");
            }
            ledger.propose(operation).await?;
        }
        let Some(capacities) = self.list_capacities() else { return Ok(()) };
        let (input, planner) = ledger.read(|ledger| {
            let (placement_epoch, nodes) = (ledger.get_placement().epoch, ledger.iterate_nodes().cloned().collect());
            let input = Some(PlanInput { placement_epoch, nodes, capacities: capacities.clone() });
            let planner = if input == *settled_input { None } else { Planner::new(ledger, capacities) };
            (input, planner)
        });
        let Some(planner) = planner else { return Ok(()) };
        let plan = run_compute(move || planner.plan_moves()).await;
        if plan.changes.is_empty() {
            *settled_input = input;
            return Ok(());
        }
        tracing::info!(stripe_count = plan.changes.len(), "changing the placement");
        ledger.propose(Operation::ApplyMovePlan(plan)).await.map(drop)
    }

    /// Returns the capacity of each node that is up, or `None` until every node has either answered this leader or been
    /// found down.
    fn list_capacities(&self) -> Option<BTreeMap<NodeId, Capacity>> {
        let (nodes, health_by_node) = (self.context.list_nodes(), self.health.lock());
        let mut capacities = BTreeMap::new();
        for node in nodes {
            let health =
                health_by_node.get(&node.id).filter(|health| health.detector.is_down() || health.report.is_some())?;
            capacities.extend(health.get_current_report().map(|report| (node.id, report.capacity)));
        }
        Some(capacities)
    }

    fn list_updates(&self, ledger: &Ledger) -> Vec<Operation> {
        let health_by_node = self.health.lock();
        let (mut operations, mut completed_moves) = (Vec::new(), Vec::new());
        for node in ledger.iterate_nodes() {
            let Some(health) = health_by_node.get(&node.spec.id) else { continue };
            let report = health.get_current_report();
            let is_failed = if node.is_failed {
                report.is_none()
            } else {
                health.detector.is_down()
                    && TICK_INTERVAL * health.detector.silent_tick_count
                        >= ledger.get_settings().replace_node_after.max(MIN_REPLACEMENT_DELAY)
            };
            if is_failed != node.is_failed {
                operations.push(Operation::SetNodeFailed { node: node.spec.id, is_failed });
            }
            let reported_moves = report.into_iter().flat_map(|report| &report.shard.completed_moves);
            completed_moves.extend(
                reported_moves.filter(|(stripe, epoch)| ledger.get_placement().get_stripe(*stripe).epoch == *epoch),
            );
        }
        if !completed_moves.is_empty() {
            operations.push(Operation::CompleteMoves(completed_moves));
        }
        // A node that is down may return with any release.
        let get_reported_level =
            |node: &NodeRecord| Some(health_by_node.get(&node.spec.id)?.get_current_report()?.feature_level);
        let lowest_level = ledger.iterate_nodes().map(get_reported_level).min().flatten();
        let feature_level = FeatureLevel::negotiate_level(lowest_level.unwrap_or(0));
        if feature_level > ledger.get_feature_level() {
            tracing::info!(%feature_level, "every node supports a higher feature level");
            operations.push(Operation::RaiseFeatureLevel { feature_level });
        }
        operations
    }
}
