//! The cluster's status, from fresh probes of all nodes. It needs no quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use moefed_consensus::ConsensusStatus;
use moefed_ledger::Ledger;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::status::{ClusterStatus, ExpertStatus, NodeStatus, ShardReport, StripeStatus};
use moefed_protocol::{Capacity, FeatureLevel, Group, NodeId, NodeSpec, StripePlacement, Version};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::certificates::{CertificateExpiry, read_expiries};
use crate::divergence::StateDigest;
use crate::node::NodeContext;
use crate::peer::{NodeRequest, call_node};
use crate::problems::list_problems;

const BARRIER_TIMEOUT: Duration = Duration::from_millis(700);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1200);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    pub shard: ShardReport,
    pub consensus: ConsensusStatus,
    /// The node has refused a submission for lack of disk space within the last `round_duration`.
    #[serde(default)]
    pub has_refused_for_space: bool,
    /// The time since the last such refusal.
    #[serde(default)]
    pub space_refusal_age: Option<Duration>,
    /// The writes that have failed for lack of disk space since the node started.
    #[serde(default)]
    pub disk_full_count: u64,
    /// The versions that clients have recently asked this node to retain.
    #[serde(default)]
    pub requested_holds: Vec<Version>,
    #[serde(default)]
    pub capacity: Capacity,
    /// The highest feature level that the node supports. Release 0.1.0 reports none.
    #[serde(default)]
    pub feature_level: u32,
    pub digest: Option<StateDigest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// A read barrier succeeded during the probe.
    pub has_quorum: bool,
    pub report: NodeReport,
    pub certificates: Vec<CertificateExpiry>,
    #[serde(default)]
    pub exceeded_connection_limit: Option<usize>,
}

impl Probe {
    pub fn is_ready(&self) -> bool {
        let consensus = &self.report.consensus;
        self.has_quorum && consensus.has_settled_role && !consensus.is_disk_full && self.report.shard.is_reconciled
    }
}

/// The nodes that were probed, each with its answer or the reason why there is none.
pub(crate) struct NodeProbes(pub BTreeMap<NodeId, (NodeSpec, Result<Probe, String>)>);

impl NodeProbes {
    pub async fn probe_nodes(context: &NodeContext) -> Self {
        let probe_node = |node: NodeSpec| async move {
            let result = call_node(context, &node, NodeRequest::Probe, PROBE_TIMEOUT).await;
            (node.id, (node, result.map_err(|error| error.to_string())))
        };
        Self(join_all(context.list_nodes().into_iter().map(probe_node)).await.into_iter().collect())
    }

    pub fn find_probe(&self, node: NodeId) -> Option<&Probe> {
        self.0.get(&node)?.1.as_ref().ok()
    }

    pub fn iterate_probes(&self) -> impl Iterator<Item = (&NodeSpec, &Probe)> {
        self.0.values().filter_map(|(node, result)| Some((node, result.as_ref().ok()?)))
    }

    pub fn get_name(&self, node: NodeId) -> String {
        self.0.get(&node).map_or_else(|| format!("node {node}"), |(spec, _)| spec.name.clone())
    }

    /// Returns `None` if no node has a quorum.
    pub fn find_leader(&self) -> Option<NodeId> {
        let statuses =
            self.iterate_probes().filter(|(_, probe)| probe.has_quorum).map(|(_, probe)| &probe.report.consensus);
        statuses.filter(|status| status.leader.is_some()).max_by_key(|status| status.term)?.leader.map(NodeId)
    }

    fn build_stripe_status(&self, placement: &StripePlacement) -> StripeStatus {
        let leader = placement.replicas.iter().find(|node| self.find_probe(**node).is_some());
        StripeStatus {
            leader: leader.map(|node| self.get_name(*node)),
            replicas: placement.replicas.iter().map(|node| self.get_name(*node)).collect(),
        }
    }
}

pub(crate) fn build_report(context: &NodeContext) -> NodeReport {
    let round_duration = context.ledger.read(|ledger| ledger.get_settings().round_duration);
    let last_disk_refusal = *context.admission.last_disk_refusal.lock();
    let (mut shard, consensus) = (context.shard.get_report(), context.ledger.consensus.get_status());
    if consensus.archive.missing_count > 0 {
        // The end of a drain tells the operator that the old node can go, and it may have the last copy of the archive.
        shard.completed_moves.clear();
    }
    NodeReport {
        space_refusal_age: last_disk_refusal.map(|instant| instant.elapsed()),
        disk_full_count: context.shard.replica.store.get_usage().disk_full_count,
        requested_holds: context.hold_requests.list_recent_versions(),
        shard,
        consensus,
        has_refused_for_space: last_disk_refusal.is_some_and(|instant| instant.elapsed() < round_duration),
        capacity: context.config.capacity.unwrap_or_default(),
        feature_level: FeatureLevel::LATEST.into(),
        digest: *context.ledger.latest_digest.lock(),
    }
}

pub(crate) async fn check_quorum(context: &NodeContext) -> bool {
    matches!(timeout(BARRIER_TIMEOUT, context.ledger.wait_for_barrier()).await, Ok(Ok(_)))
}

pub(crate) async fn build_probe(context: &NodeContext) -> Probe {
    let has_quorum = check_quorum(context).await;
    Probe {
        has_quorum,
        exceeded_connection_limit: context.admission.connection_limit.get_exceeded_limit(),
        certificates: read_expiries(context).await,
        report: build_report(context),
    }
}

/// If this node's ledger may be out of date and another node's is not, that node builds the status.
pub(crate) async fn build_status(context: &NodeContext) -> ClusterStatus {
    let probes = collect_current_probes(context).await;
    if !probes.find_probe(context.config.node_id).is_some_and(|probe| probe.has_quorum)
        && let Some((node, _)) = probes.iterate_probes().find(|(_, probe)| probe.has_quorum)
        && let Ok(status) = call_node(context, node, NodeRequest::BuildStatus, 2 * PROBE_TIMEOUT).await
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
    ClusterStatus {
        version: ledger.get_latest_version(),
        open_round: ledger.get_open_round(),
        closing_round: ledger.get_closing_round(),
        remaining_ms: ledger.get_remaining_ms(get_unix_millis()),
        is_paused: ledger.is_paused(),
        acknowledged_count: ledger.get_acknowledged_count(),
        pending_count: ledger.get_pending_count(),
        retained_versions: ledger.iterate_versions().map(|(version, _)| version).collect(),
        pinned_versions: ledger.get_pinned_versions().iter().copied().collect(),
        settings: ledger.get_settings().clone(),
        feature_level: Some(ledger.get_feature_level().into()),
        ledger_leader: probes.find_leader().map(|node| probes.get_name(node)),
        nodes: list_node_statuses(ledger, probes),
        gate: list_stripes(Group::Gate),
        experts: experts.map(|index| ExpertStatus { index, stripes: list_stripes(Group::Expert(index)) }).collect(),
        problems: list_problems(ledger, probes, &context.view.get_current()),
    }
}

fn list_node_statuses(ledger: &Ledger, probes: &NodeProbes) -> Vec<NodeStatus> {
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
            is_voter: record.is_some_and(|record| record.is_voter),
            is_draining: record.is_some_and(|record| record.state != moefed_ledger::NodeState::Active),
            stripe_count: stripe_counts.get(&spec.id).copied().unwrap_or(0),
            capacity: probe.map(|probe| probe.report.capacity),
            feature_level: probe.map(|probe| probe.report.feature_level.max(1)),
            shard: probe.map(|probe| probe.report.shard.clone()),
        }
    });
    statuses.collect()
}
