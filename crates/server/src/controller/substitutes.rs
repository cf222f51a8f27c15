//! Proposes substitutes for the stripes that have lost their majority. Every submission waits for that, so it runs at
//! each tick and waits for no request to another node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::planner::Planner;
use moefed_ledger::{Ledger, NodeRecord, Operation, Outcome};
use moefed_platform::process::run_compute;
use moefed_protocol::{ApiError, Capacity, FeatureLevel, NodeId};
use tokio::time::sleep;

use super::Controller;
use crate::failure_detector::TICK_INTERVAL;

/// Congestion can make a node miss a few heartbeats, and the copies for a substitute would add to that congestion.
const SUBSTITUTION_DELAY: Duration = Duration::from_secs(1);

/// What a plan depends on. Planning is skipped while it equals the input of the last empty plan.
#[derive(PartialEq)]
struct PlanInput {
    placement_epoch: u64,
    nodes: Vec<NodeRecord>,
    unavailable_nodes: BTreeSet<NodeId>,
    capacities: BTreeMap<NodeId, Capacity>,
    unreachable_sources: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

impl Controller {
    pub(super) async fn run_substitutions(self: Arc<Self>) {
        let mut settled_input = None;
        loop {
            let term = self.wait_for_leader_term().await;
            if let Err(error) = self.update_substitutes(term, &mut settled_input).await {
                tracing::debug!(%error, "cannot change the substitutes yet");
            }
            sleep(TICK_INTERVAL).await;
        }
    }

    fn list_unavailable_nodes(&self) -> BTreeSet<NodeId> {
        let health_by_node = self.health.lock();
        let entries = health_by_node.iter().filter(|(_, health)| {
            health.has_been_down_for(SUBSTITUTION_DELAY)
                || health.has_been_write_blocked_for(SUBSTITUTION_DELAY)
                || health.report.as_ref().is_some_and(|report| report.is_stopping)
        });
        entries.map(|(node, _)| *node).collect()
    }

    async fn update_substitutes(&self, term: u64, settled_input: &mut Option<PlanInput>) -> Result<(), ApiError> {
        let (ledger, unavailable_nodes) = (&self.context.ledger, self.list_unavailable_nodes());
        let is_healthy =
            |ledger: &Ledger| unavailable_nodes.is_empty() && ledger.iterate_nodes().all(NodeRecord::is_eligible);
        if ledger.read(|ledger| ledger.get_feature_level() < FeatureLevel::V5 || is_healthy(ledger)) {
            return Ok(());
        }
        let Some(capacities) = self.list_capacities() else { return Ok(()) };
        let unreachable_sources = self.list_unreachable_sources();
        let (input, planner) = ledger.read(|ledger| {
            let (placement_epoch, nodes) = (ledger.get_placement().epoch, ledger.iterate_nodes().cloned().collect());
            let input = PlanInput { placement_epoch, nodes, unavailable_nodes, capacities, unreachable_sources };
            let is_settled = settled_input.as_ref() == Some(&input);
            let planner = if is_settled { None } else { Planner::new(ledger, input.capacities.clone()) };
            (input, planner)
        });
        let Some(mut planner) = planner else { return Ok(()) };
        planner.set_unreachable_sources(input.unreachable_sources.clone());
        let (plan, input) = run_compute(move || (planner.plan_substitutions(&input.unavailable_nodes), input)).await;
        if plan.changes.is_empty() {
            *settled_input = Some(input);
            return Ok(());
        }
        let stripe_count: usize = plan.changes.iter().map(|(_, stripes)| stripes.len()).sum();
        if ledger.propose_in_term(Operation::ApplySubstitutionPlan(plan), term).await? == Outcome::Applied {
            tracing::warn!(stripe_count, unavailable_nodes = ?input.unavailable_nodes, "changed the substitutes");
        }
        Ok(())
    }
}
