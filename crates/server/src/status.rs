//! The cluster's status, from fresh probes of all nodes. It needs no quorum.

use std::collections::{BTreeMap, BTreeSet};

use moefed_ledger::Ledger;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::status::{ClusterStatus, ExpertStatus, NodeStatus};
use moefed_protocol::{Group, NodeId, StripePlacement};

use crate::idle_sites::describe_empty_round;
use crate::node::NodeContext;
use crate::probes::{BUILD_STATUS, NodeProbes, PROBE_TIMEOUT, Probe, StatusRequest};
use crate::problems::list_problems;

/// If this node's ledger may be out of date and another node's is not, that node builds the status.
pub(crate) async fn build_status(context: &NodeContext) -> ClusterStatus {
    let probes = collect_current_probes(context).await;
    if !probes.find_probe(context.config.node_id).is_some_and(|probe| probe.has_quorum)
        && let Some((node, _)) = probes.iterate_probes().find(|(_, probe)| probe.has_quorum)
        && let Ok(status) =
            context.rpc.call_node(node, &BUILD_STATUS, &StatusRequest::BuildStatus, 2 * PROBE_TIMEOUT).await
    {
        return status;
    }
    context.ledger.read(|ledger| assemble_status(context, ledger, &probes))
}

pub(crate) async fn build_local_status(context: &NodeContext) -> ClusterStatus {
    let probes = collect_current_probes(context).await;
    context.ledger.read(|ledger| assemble_status(context, ledger, &probes))
}

/// Probing this node catches its ledger up, which may reveal other nodes than the ones probed.
async fn collect_current_probes(context: &NodeContext) -> NodeProbes {
    let probes = NodeProbes::probe_nodes(context).await;
    let is_current = BTreeSet::from_iter(context.list_nodes().iter().map(|node| node.id)).iter().eq(probes.0.keys());
    if is_current { probes } else { NodeProbes::probe_nodes(context).await }
}

fn assemble_status(context: &NodeContext, ledger: &Ledger, probes: &NodeProbes) -> ClusterStatus {
    let list_stripes = |group| {
        let stripes = ledger.get_layout().into_iter().flat_map(|layout| layout.iterate_group_stripes(group));
        stripes.map(|stripe| probes.build_stripe_status(ledger.get_placement().get_stripe(stripe))).collect()
    };
    let experts = ledger.get_layout().into_iter().flat_map(|layout| layout.iterate_experts());
    let voters = context.ledger.list_voters();
    let mut pinned_versions = ledger.get_pinned_versions().clone();
    pinned_versions.extend(ledger.find_best_version().map(|best| best.version));
    let mut problems = list_problems(ledger, probes, &voters, &context.view.get_current());
    let empty_period_count = probes.find_leader().and_then(|_| context.recent_syncs.count_empty_periods(ledger));
    problems.extend(empty_period_count.map(|count| describe_empty_round(ledger.get_open_round(), count)));
    ClusterStatus {
        version: ledger.get_latest_version(),
        open_round: ledger.get_open_round(),
        closing_round: ledger.get_closing_round(),
        remaining_ms: ledger.get_remaining_ms(get_unix_millis()),
        final_version: ledger.get_final_version(),
        is_paused: ledger.is_paused(),
        acknowledged_count: ledger.get_acknowledged_count(),
        pending_count: ledger.get_pending_count(),
        retained_versions: ledger.iterate_versions().map(|(version, _)| version).collect(),
        pinned_versions: pinned_versions.into_iter().collect(),
        lost_versions: probes.list_lost_versions(),
        settings: ledger.get_settings().clone(),
        feature_level: Some(ledger.get_feature_level().into()),
        ledger_leader: probes.find_leader().map(|node| probes.get_name(node)),
        nodes: list_node_statuses(ledger, probes, &voters),
        gate: list_stripes(Group::Gate),
        experts: experts.map(|index| ExpertStatus { index, stripes: list_stripes(Group::Expert(index)) }).collect(),
        load: context.load.get_state().plan.0,
        problems,
        advice: Vec::new(),
        site_privacy: ledger.get_site_privacy().clone(),
        idle_sites: BTreeSet::new(),
    }
}

fn list_node_statuses(ledger: &Ledger, probes: &NodeProbes, voters: &BTreeSet<NodeId>) -> Vec<NodeStatus> {
    let mut stripe_counts = BTreeMap::<NodeId, usize>::new();
    for node in ledger.get_placement().stripes.iter().flat_map(StripePlacement::iterate_holders) {
        *stripe_counts.entry(node).or_default() += 1;
    }
    let statuses = probes.0.values().map(|(spec, result)| {
        let (probe, record) = (result.as_ref().ok(), ledger.iterate_nodes().find(|record| record.spec.id == spec.id));
        NodeStatus {
            id: spec.id,
            name: spec.name.clone(),
            zone: spec.zone.clone(),
            is_reachable: probe.is_some(),
            ready: probe.is_some_and(Probe::is_ready),
            is_voter: voters.contains(&spec.id),
            is_draining: record.is_none_or(|record| record.state != moefed_ledger::NodeState::Active),
            stripe_count: stripe_counts.get(&spec.id).copied().unwrap_or(0),
            capacity: probe.map(|probe| probe.report.capacity),
            feature_level: probe.map(|probe| probe.report.feature_level.max(1)),
            shard: probe.map(|probe| probe.report.shard.clone()),
        }
    });
    statuses.collect()
}
