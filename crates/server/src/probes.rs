//! What a node reports of itself, in reply to the leader's heartbeat or to a probe for the status.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use moefed_blobs::DiskReport;
use moefed_consensus::ConsensusStatus;
use moefed_ledger::Ledger;
use moefed_platform::Lane;
use moefed_protocol::status::{ClusterStatus, ShardReport, StripeStatus};
use moefed_protocol::{Capacity, FeatureLevel, NodeId, NodeSpec, StripePlacement, Version};
use moefed_rpc::Method;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::certificates::{CertificateExpiry, read_expiries};
use crate::cluster_view::ClusterView;
use crate::data_path::DataPathStatus;
use crate::digest::StateDigest;
use crate::fencing::check_not_fenced;
use crate::load::LoadReport;
use crate::node::NodeContext;

// These methods share one path, and their requests differ as the variants of one enum.
pub const HEARTBEAT: Method<HeartbeatRequest, NodeReport> = Method::with_envelope("node/request", Lane::Control);
pub const PROBE: Method<ProbeRequest, Probe> = Method::with_envelope("node/request", Lane::Control);
pub const BUILD_STATUS: Method<StatusRequest, ClusterStatus> = Method::with_envelope("node/request", Lane::Control);
const BARRIER_TIMEOUT: Duration = Duration::from_millis(700);
pub const PROBE_TIMEOUT: Duration = Duration::from_millis(1200);

#[derive(Serialize, Deserialize)]
pub(crate) enum HeartbeatRequest {
    Heartbeat(Arc<ClusterView>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ProbeRequest {
    Probe,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum StatusRequest {
    BuildStatus,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    pub shard: ShardReport,
    pub consensus: ConsensusStatus,
    /// The node has refused a submission for lack of disk space within the last `round_duration`.
    #[serde(default)]
    pub has_refused_for_space: bool,
    #[serde(default)]
    pub disk: DiskReport,
    /// For how long every report of this process has had a failed or a stalled write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub write_blocked_duration: Option<Duration>,
    #[serde(default)]
    pub data_path: DataPathStatus,
    /// The versions that accounts have recently asked this node to retain.
    #[serde(default)]
    pub account_holds: Vec<crate::hold_requests::Hold>,
    #[serde(default)]
    pub capacity: Capacity,
    /// The highest feature level that the node supports.
    #[serde(default)]
    pub feature_level: u32,
    pub digest: Option<StateDigest>,
    #[serde(default)]
    pub load: LoadReport,
    /// In the default study, the sum of the named studies' [`LoadReport::stored_bytes`].
    #[serde(default)]
    pub other_stored_bytes: u64,
    /// The replicas for which most majorities of this node's chunks wait, although another replica is timely.
    #[serde(default)]
    pub blocking_replicas: BTreeSet<NodeId>,
    /// The process has been told to stop, and ends within seconds.
    #[serde(default)]
    pub is_stopping: bool,
}

impl NodeReport {
    /// Returns whether the node can write its ledger and, as far as it has space, its store.
    pub fn can_write(&self) -> bool {
        !self.has_write_error() && !self.has_stalled_write()
    }

    pub fn has_write_error(&self) -> bool {
        self.consensus.is_disk_full || self.disk.write_error.is_some()
    }

    pub fn has_stalled_write(&self) -> bool {
        self.consensus.has_stalled_write || self.disk.has_stalled_write
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// A read barrier succeeded during the probe.
    pub has_quorum: bool,
    pub report: NodeReport,
    pub certificates: Vec<CertificateExpiry>,
    #[serde(default)]
    pub exceeded_connection_limit: Option<usize>,
    /// `None` on a node that has just started.
    #[serde(default)]
    pub uploading_sites: Option<BTreeSet<String>>,
    /// Why the node refuses every client.
    #[serde(default)]
    pub fencing_error: Option<String>,
    /// The other open studies of which the node has yet to fetch or verify blobs.
    #[serde(default)]
    pub incomplete_study_count: usize,
}

fn has_all_blobs(shard: &ShardReport, disk: &DiskReport) -> bool {
    (shard.is_reconciled || (disk.lost_blob_count > 0 && shard.missing_blob_count == disk.lost_blob_count))
        && disk.unverified_blob_count <= disk.unverified_history_count
}

fn count_incomplete_studies(context: &NodeContext) -> usize {
    let studies = context.ledger.read_cluster(|cluster| {
        let studies = cluster.iterate_studies().filter(|(index, it)| *index != context.ledger.study && it.is_open());
        Vec::from_iter(studies.map(|(index, _)| index))
    });
    let is_complete = |it: NodeContext| has_all_blobs(&it.shard.get_report(), &it.shard.get_disk_report());
    studies.into_iter().filter(|study| !context.find_study_context(*study).is_some_and(is_complete)).count()
}

impl Probe {
    pub fn is_ready(&self) -> bool {
        let NodeReport { consensus, shard, disk, .. } = &self.report;
        self.has_quorum
            && self.fencing_error.is_none()
            && consensus.has_settled_role
            && self.report.can_write()
            && has_all_blobs(shard, disk)
            && self.incomplete_study_count == 0
    }
}

/// The nodes that were probed, each with its answer or the reason why there is none.
pub(crate) struct NodeProbes(pub BTreeMap<NodeId, (NodeSpec, Result<Probe, String>)>);

impl NodeProbes {
    pub async fn probe_nodes(context: &NodeContext) -> Self {
        let probe_node = |node: NodeSpec| async move {
            let result = context.rpc.call_node(&node, &PROBE, &ProbeRequest::Probe, PROBE_TIMEOUT).await;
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

    /// Returns the retained versions of which some weights are lost on every replica.
    pub fn list_lost_versions(&self) -> BTreeSet<Version> {
        self.iterate_probes().flat_map(|(_, probe)| probe.report.disk.lost_versions.clone()).collect()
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

    pub fn find_stripe_leader(&self, placement: &StripePlacement) -> Option<NodeId> {
        placement.replicas.iter().copied().find(|node| self.find_probe(*node).is_some())
    }

    pub fn build_stripe_status(&self, placement: &StripePlacement) -> StripeStatus {
        StripeStatus {
            leader: self.find_stripe_leader(placement).map(|node| self.get_name(node)),
            replicas: placement.replicas.iter().map(|node| self.get_name(*node)).collect(),
            substitutes: placement.substitutes.iter().map(|node| self.get_name(*node)).collect(),
        }
    }
}

pub(crate) fn build_report(context: &NodeContext) -> NodeReport {
    context.ledger.read(|ledger| context.recent_syncs.observe_schedule(ledger));
    let period = context.ledger.read(|ledger| ledger.get_max_period());
    let (mut shard, consensus) = (context.shard.get_report(), context.ledger.consensus.get_status());
    if consensus.archive.missing_count > 0 {
        // The end of a drain tells the operator that the old node can go, and it may have the last copy of the archive.
        shard.completed_moves.clear();
    }
    let mut disk = context.shard.get_disk_report();
    if consensus.is_disk_full || consensus.has_stalled_write {
        // This node's ledger is stale, so it may expect blobs that the other nodes have released.
        (shard.lost_chunks, disk.lost_blob_count, disk.lost_versions) = Default::default();
        (disk.unreadable_blob_count, disk.unreadable_versions) = Default::default();
    }
    if !context.ledger.read(Ledger::is_open) {
        // The weights that no replica has are yet to be imported.
        (disk.lost_blob_count, disk.lost_versions) = Default::default();
    }
    let round_trip = context.rpc.round_trips.get_max_round_trip();
    let has_stalled_barrier = context.ledger.has_stalled_barrier(round_trip);
    let studies = if context.is_default_study() { context.list_study_contexts() } else { Vec::new() };
    let mut report = NodeReport {
        disk,
        write_blocked_duration: None,
        data_path: context.ledger.read_cluster(|ledger| context.data_path.get_status(ledger)),
        account_holds: context.hold_requests.list_recent_holds(),
        shard,
        consensus,
        has_refused_for_space: context.admission.disk_refused_at.lock().is_some_and(|time| time.elapsed() < period),
        capacity: context.config.capacity.unwrap_or_default(),
        feature_level: FeatureLevel::LATEST.into(),
        digest: *context.ledger.latest_digest.lock(),
        load: context.api_lag.amend_report(
            context.ledger.read(|ledger| context.load.build_report(ledger, has_stalled_barrier, round_trip)),
        ),
        other_stored_bytes: studies.iter().skip(1).map(|study| study.load.queue.get_stored_bytes()).sum(),
        is_stopping: context.shutdown.has_begun(),
        blocking_replicas: context.shard.list_blocking_replicas(),
    };
    let mut write_blocked_since = context.write_blocked_since.lock();
    *write_blocked_since = (!report.can_write()).then(|| write_blocked_since.unwrap_or_else(Instant::now));
    report.write_blocked_duration = write_blocked_since.map(|time| time.elapsed());
    report
}

pub(crate) async fn check_quorum(context: &NodeContext) -> bool {
    matches!(timeout(BARRIER_TIMEOUT, context.ledger.wait_for_barrier()).await, Ok(Ok(_)))
}

pub(crate) async fn build_probe(context: &NodeContext) -> Probe {
    let has_quorum = check_quorum(context).await;
    Probe {
        has_quorum,
        exceeded_connection_limit: context.admission.connection_limit.get_exceeded_limit(),
        uploading_sites: context.load.uploads.list_sites(),
        fencing_error: check_not_fenced(context).err().map(|error| error.message),
        incomplete_study_count: count_incomplete_studies(context),
        certificates: read_expiries(context).await,
        report: build_report(context),
    }
}
