//! What the sites, the observer and the node supervisors record. Times are Unix seconds on the recording machine.
//!
//! Events contain hashes and never weights, so a submission takes about 2 KB at any model size.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{SystemTime, UNIX_EPOCH};

use moefed_protocol::api::Roundings;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::{Encoding, ExpertIndex, Hash, Receipt, Settings, StripeIndex, SubmissionId, Version};
use serde::{Deserialize, Serialize};

use crate::workload::{FaultAction, Workload};

pub fn get_unix_seconds() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0.0, |elapsed| elapsed.as_secs_f64())
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The first event of every file.
    Header(Header),
    Started(Box<RunStart>),
    Site(SubmissionKey, SiteEvent),
    Published(Publication),
    /// The observer downloaded the whole model. `weights_digest` is the hash of its stripes' hashes.
    Exported {
        version: Version,
        weights_digest: Hash,
    },
    Fault(InjectedFault),
    NodeSample(NodeSample),
    /// The socket bytes between nodes of different zones during the rounds.
    CrossZonePeerBytes(u64),
    /// The run stopped before it completed.
    Aborted {
        message: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub format: u32,
    pub cluster_id: String,
    pub workload_hash: Hash,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunStart {
    pub workload: Workload,
    pub settings: Settings,
    pub node_count: usize,
    pub time: f64,
}

/// Identifies a submission of the workload. The round that counts it may be a later one than `round`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubmissionKey {
    pub round: Version,
    pub site: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SiteEvent {
    /// Present only if the planner left out some of the workload's experts.
    Planned(PlanRecord),
    Synced(SyncRecord),
    Prepared(PrepareRecord),
    /// A private site's download of the experts that it does not train, when its submission is decided.
    BackgroundDownloaded(BackgroundRecord),
    /// A receipt that arrived on the site's connection, whether or not the client saw it.
    Replied(Receipt),
    /// The client returned a receipt.
    Decided(Decision),
    /// The bytes on the site's sockets since its previous `Transferred` event.
    Transferred {
        sent_bytes: u64,
        received_bytes: u64,
        #[serde(default)]
        payloads: PayloadBytes,
    },
    /// For each kind of request since the previous such event, how many took each duration. The keys are milliseconds,
    /// rounded up to two significant digits.
    Requested(BTreeMap<String, BTreeMap<u64, u32>>),
    /// The process is about to send itself SIGKILL.
    Crashed {
        loses_state: bool,
    },
    Failed {
        message: String,
    },
}

/// The bodies of all attempts, including the repeated and the cancelled ones. Remote nodes are those of other zones.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PayloadBytes {
    pub chunk_bytes: u64,
    pub remote_chunk_bytes: u64,
    pub weights_bytes: u64,
    pub remote_weights_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlanRecord {
    pub experts: BTreeSet<ExpertIndex>,
    /// How many the site would have sent without the cluster's byte budget.
    pub offered_expert_count: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SyncRecord {
    pub version: Version,
    /// The hash of the hashes of the stripes that the site trained from, computed from their values.
    pub weights_digest: Hash,
    #[serde(default, skip_serializing_if = "Roundings::is_empty")]
    pub roundings: Roundings,
    /// The stripes for which weights arrived on the site's connection.
    pub downloaded_stripes: Vec<StripeIndex>,
    /// The encoded size of `downloaded_stripes`, each counted once.
    pub downloaded_bytes: u64,
    /// When the site began to wait for its round.
    pub requested_at: f64,
    pub version_seen_at: f64,
    pub finished_at: f64,
    /// The time to generate the deltas, which is part of training.
    pub generation_seconds: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackgroundRecord {
    pub downloaded_bytes: u64,
    /// Absent unless the site holds the whole version.
    pub finished_at: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareRecord {
    pub submission_id: SubmissionId,
    pub base_version: Version,
    pub encoding: Encoding,
    pub encoded_bytes: u64,
}

/// The first four durations span the client's whole submit call. A private site waits between the first two.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decision {
    pub receipt: Receipt,
    pub encode_seconds: f64,
    pub begin_seconds: f64,
    pub upload_seconds: f64,
    pub commit_seconds: f64,
    /// How long the site's main thread waited for a processor during the call.
    #[serde(default)]
    pub cpu_wait_seconds: f64,
    /// How much earlier the call began because of the cluster's schedule. For a private site, the time from its
    /// acknowledgement to the deadline, which its release time reserved.
    #[serde(default)]
    pub schedule_advance_seconds: f64,
    #[serde(default)]
    pub decided_at: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publication {
    pub record: RoundRecord,
    /// Absent if retention released the version before the observer read it.
    pub stripe_hashes: Option<Vec<Hash>>,
    pub observed_at: f64,
    /// The round's chunk bytes on each node that answered.
    pub node_chunk_bytes: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InjectedFault {
    pub round: Version,
    /// The index among the round's faults. A fault on several nodes has one event for each.
    pub index: usize,
    pub action: FaultAction,
    pub node: String,
    pub time: f64,
}

/// A node's resource usage just after `version` was published.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeSample {
    pub node: String,
    pub version: Version,
    /// Since the first round began, over all of the node's processes.
    pub cpu_seconds: f64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    pub disk_bytes: u64,
    /// The part of `disk_bytes` that holds the Raft log and snapshot.
    pub ledger_log_bytes: u64,
}
