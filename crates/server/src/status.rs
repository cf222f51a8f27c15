//! The cluster's status, from fresh probes of all nodes. It needs no quorum.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use moefed_ledger::Ledger;
use moefed_platform::process::{get_unix_millis, run_sized_compute};
use moefed_protocol::status::{ClusterStatus, ExpertStatus, NodeStatus, StripeStatus};
use moefed_protocol::{ExpertIndex, Group, NodeId};

use crate::idle_sites::describe_empty_round;
use crate::node::NodeContext;
use crate::probes::{BUILD_STATUS, NodeProbes, PROBE_TIMEOUT, Probe, StatusRequest};
use crate::problems::{format_list, list_problems};

/// If this node's ledger may be out of date and another node's is not, that node builds the status. It lists the stripes
/// of `experts`, or of all.
pub(crate) async fn build_status(context: &NodeContext, experts: Option<&BTreeSet<ExpertIndex>>) -> ClusterStatus {
    let probes = collect_current_probes(context).await;
    if !probes.find_probe(context.config.node_id).is_some_and(|probe| probe.has_quorum)
        && let Some((node, _)) = probes.iterate_probes().find(|(_, probe)| probe.has_quorum)
        && let Ok(mut status) =
            context.rpc.call_node(node, &BUILD_STATUS, &StatusRequest::BuildStatus, 2 * PROBE_TIMEOUT).await
    {
        status.experts.retain(|expert| experts.is_none_or(|experts| experts.contains(&expert.index)));
        return status;
    }
    assemble_status(context, probes, experts).await
}

pub(crate) async fn build_local_status(context: &NodeContext) -> ClusterStatus {
    assemble_status(context, collect_current_probes(context).await, None).await
}

/// What takes time in the number of stripes is computed outside the ledger's lock.
async fn assemble_status(
    context: &NodeContext,
    probes: NodeProbes,
    experts: Option<&BTreeSet<ExpertIndex>>,
) -> ClusterStatus {
    let (mut status, layout, placement) = context.ledger.read(|ledger| {
        (summarize_ledger(context, ledger, &probes), ledger.get_layout().cloned(), ledger.get_placement().clone())
    });
    let Some(layout) = layout else { return status };
    let placements = context
        .ledger
        .read(|ledger| Vec::from_iter(ledger.iterate_studies().map(|(_, study)| study.get_placement().clone())));
    let experts = Vec::from_iter(layout.iterate_experts().filter(|it| experts.is_none_or(|set| set.contains(it))));
    let stripe_count: usize = experts.iter().map(|expert| layout.get_group_range(Group::Expert(*expert)).len()).sum();
    run_sized_compute(stripe_count * size_of::<StripeStatus>(), move || {
        let list_stripes = |group| {
            let stripes = layout.iterate_group_stripes(group);
            stripes.map(|stripe| probes.build_stripe_status(placement.get_stripe(stripe))).collect()
        };
        status.gate = list_stripes(Group::Gate);
        let build_expert = |index| ExpertStatus { index, stripes: list_stripes(Group::Expert(index)) };
        status.experts = experts.into_iter().map(build_expert).collect();
        let mut nodes = BTreeMap::from_iter(status.nodes.iter_mut().map(|node| (node.id, node)));
        for (stripe, count) in placements.iter().flat_map(|placement| placement.stripes.iterate_counts()) {
            let leader = probes.find_stripe_leader(stripe);
            for holder in stripe.iterate_holders() {
                let Some(node) = nodes.get_mut(&holder) else { continue };
                node.stripe_count += count;
                node.led_stripe_count += count * usize::from(leader == Some(holder));
            }
        }
        status
    })
    .await
}

/// Adds the problems of the named studies to the default study's. One that several studies have is listed once.
pub(crate) async fn add_study_problems(context: &NodeContext, problems: &mut Vec<String>) {
    let (mut studies, no_experts) = (context.list_study_contexts(), BTreeSet::new());
    studies.retain(|study| context.is_default_study() && !study.is_default_study());
    let statuses = join_all(studies.iter().map(|study| build_status(study, Some(&no_experts)))).await;
    let (own_count, mut names) = (problems.len(), BTreeMap::<String, Vec<String>>::new());
    for (study, mut status) in studies.iter().zip(statuses) {
        crate::site_states::SiteStates::collect(study, &BTreeSet::new()).add_to_status(&mut status);
        for problem in status.problems {
            problems.extend((!problems.contains(&problem)).then(|| problem.clone()));
            names.entry(problem).or_default().push(study.ledger.read(|ledger| ledger.get_study_name().to_owned()));
        }
    }
    for (index, problem) in problems.iter_mut().enumerate() {
        match names.remove(problem).map(format_list) {
            Some(names) if index < own_count => *problem += &format!(" Also in: {names}."),
            Some(names) => *problem = format!("In study {names}: {problem}"),
            None => {}
        }
    }
}

/// Probing this node catches its ledger up, which may reveal other nodes than the ones probed.
async fn collect_current_probes(context: &NodeContext) -> NodeProbes {
    let probes = NodeProbes::probe_nodes(context).await;
    let is_current = BTreeSet::from_iter(context.list_nodes().iter().map(|node| node.id)).iter().eq(probes.0.keys());
    if is_current { probes } else { NodeProbes::probe_nodes(context).await }
}

/// Returns the status without what depends on the placement.
fn summarize_ledger(context: &NodeContext, ledger: &Ledger, probes: &NodeProbes) -> ClusterStatus {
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
        gate: Vec::new(),
        experts: Vec::new(),
        load: context.load.get_state().plan.0,
        problems,
        advice: Vec::new(),
        site_privacy: ledger.list_latest_charges(),
        idle_sites: BTreeSet::new(),
        site_states: BTreeMap::new(),
    }
}

fn list_node_statuses(ledger: &Ledger, probes: &NodeProbes, voters: &BTreeSet<NodeId>) -> Vec<NodeStatus> {
    let has_members = ledger.iterate_nodes().next().is_some();
    let statuses = probes.0.values().map(|(spec, result)| {
        let (probe, record) = (result.as_ref().ok(), ledger.iterate_nodes().find(|record| record.spec.id == spec.id));
        NodeStatus {
            id: spec.id,
            name: spec.name.clone(),
            zone: spec.zone.clone(),
            is_reachable: probe.is_some(),
            ready: probe.is_some_and(Probe::is_ready),
            is_voter: voters.contains(&spec.id),
            is_draining: record.map_or(has_members, |record| record.state != moefed_ledger::NodeState::Active),
            stripe_count: 0,
            led_stripe_count: 0,
            capacity: probe.map(|probe| probe.report.capacity),
            feature_level: probe.map(|probe| probe.report.feature_level.max(1)),
            shard: probe.map(|probe| probe.report.shard.clone()),
        }
    });
    statuses.collect()
}
