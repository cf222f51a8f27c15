//! The site and operator clients. Signatures only: the implementation follows.
#![allow(unused_variables, dead_code)]
mod error;
mod options;
mod stripe_io;
pub use error::{ClientError, Result};
use moefed_platform::{FileSystem, Transport};
use moefed_protocol::{admin::*, api::*, config::*, round::*, status::*, *};
pub use options::{ClientOptions, Event, Observer};
use serde::Serialize;
use std::{collections::BTreeSet, path::Path, sync::Arc};
pub use stripe_io::{StripeSink, StripeSource};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SyncOutcome {
    pub version: Version,
    pub downloaded_experts: Vec<ExpertIndex>,
    pub downloaded_bytes: u64,
}
#[derive(Clone)]
pub struct SubmissionInput {
    pub base_version: Version,
    pub tokens: TokenCounts,
    pub encoding: Encoding,
    pub deltas: Arc<dyn StripeSource>,
}
pub struct PreparedSubmission;
impl PreparedSubmission {
    pub fn get_id(&self) -> SubmissionId {
        todo!()
    }
    pub fn get_encoded_bytes(&self) -> u64 {
        todo!()
    }
}
/// Payload bytes per second of recent transfers; persisted in the state directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct LinkRates {
    pub uplink_bytes_per_second: Option<f64>,
    pub downlink_bytes_per_second: Option<f64>,
}
#[derive(Clone)]
pub struct Site;
impl Site {
    /// Locks the state directory; sends no request. `Site::connect(&Path, ClientOptions, LinkShape)` follows with platform's HTTPS.
    pub async fn open(
        config: SiteConfig,
        options: ClientOptions,
        file_system: Arc<dyn FileSystem>,
        transport: Arc<dyn Transport>,
    ) -> Result<Self> {
        todo!()
    }
    pub fn get_name(&self) -> &str {
        todo!()
    }
    pub async fn get_layout(&self) -> Result<Arc<ModelLayout>> {
        todo!()
    }
    pub async fn get_round(&self) -> Result<RoundInfo> {
        todo!()
    }
    /// Waits for as long as the cluster answers.
    pub async fn wait_for_version(&self, minimum: Version) -> Result<RoundInfo> {
        todo!()
    }
    /// The gate, the frozen stripes and `experts` (None: all) of the latest version.
    pub async fn sync(&self, experts: Option<&BTreeSet<ExpertIndex>>) -> Result<SyncOutcome> {
        todo!()
    }
    /// wait_for_version + sync in ONE long poll: use this in round loops.
    pub async fn wait_and_sync(
        &self,
        minimum: Version,
        experts: Option<&BTreeSet<ExpertIndex>>,
    ) -> Result<SyncOutcome> {
        todo!()
    }
    /// `version` must be the synced version. Api(Released) if retention has released it.
    pub async fn fetch_experts(&self, version: Version, experts: &BTreeSet<ExpertIndex>) -> Result<SyncOutcome> {
        todo!()
    }
    /// Fills the cache from the latest version without switching to it. Drop the future to cancel.
    pub async fn prefetch(&self, experts: &BTreeSet<ExpertIndex>) -> Result<SyncOutcome> {
        todo!()
    }
    pub fn get_synced_version(&self) -> Option<Version> {
        todo!()
    }
    pub async fn read_stripe(&self, version: Version, stripe: StripeIndex) -> Result<Vec<f32>> {
        todo!()
    }
    /// Reads `stripes` of the synced version in parallel; see `list_model_stripes`.
    pub async fn export(&self, version: Version, stripes: Vec<StripeIndex>, sink: Arc<dyn StripeSink>) -> Result<()> {
        todo!()
    }
    /// A refusal is Ok(receipt).
    pub async fn submit(&self, input: SubmissionInput) -> Result<Receipt> {
        todo!()
    }
    pub async fn prepare(&self, input: SubmissionInput) -> Result<PreparedSubmission> {
        todo!()
    }
    pub async fn upload_and_commit(&self, submission: PreparedSubmission) -> Result<Receipt> {
        todo!()
    }
    /// Finishes every spooled submission that has no receipt.
    pub async fn resume_submissions(&self) -> Result<Vec<Receipt>> {
        todo!()
    }
    pub async fn maintain_spool(&self) -> Result<()> {
        todo!()
    }
    pub async fn list_receipts(&self) -> Result<Vec<Receipt>> {
        todo!()
    }
    pub fn get_link_rates(&self) -> LinkRates {
        todo!()
    }
}
/// The stripes of the gate, of `experts` (None: all) and of the frozen tensors.
pub fn list_model_stripes(layout: &ModelLayout, experts: Option<&BTreeSet<ExpertIndex>>) -> Vec<StripeIndex> {
    todo!()
}

pub struct ClusterSpec {
    pub layout: ModelLayout,
    pub nodes: Vec<NodeSpec>,
    pub accounts: Vec<AccountSpec>,
    pub settings: Settings,
}
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SiteShare {
    pub site: String,
    pub submission_id: SubmissionId,
    pub token_count: u32,
    pub share: f64,
}
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ExpertShares {
    pub expert: ExpertIndex,
    pub contributors: Vec<SiteShare>,
}
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AuditReport {
    pub version: Version,
    pub matches: bool,
    pub submission_ids: Vec<SubmissionId>,
    pub reverted_to: Option<Version>,
    pub mismatches: Vec<String>,
    pub experts: Vec<ExpertShares>,
}
#[derive(Clone)]
pub struct Admin;
impl Admin {
    /// Sends no request. `Admin::connect(&Path, ClientOptions) -> Result<Admin>` (synchronous) follows with platform's HTTPS.
    pub fn open(config: AdminConfig, options: ClientOptions, transport: Arc<dyn Transport>) -> Result<Self> {
        todo!()
    }
    /// Idempotent. The operator token is also the bootstrap token.
    pub async fn create_cluster(&self, spec: ClusterSpec, model: Arc<dyn StripeSource>) -> Result<()> {
        todo!()
    }
    pub async fn get_layout(&self) -> Result<Arc<ModelLayout>> {
        todo!()
    }
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        todo!()
    }
    pub async fn get_round(&self) -> Result<RoundInfo> {
        todo!()
    }
    pub async fn wait_for_version(&self, minimum: Version) -> Result<RoundInfo> {
        todo!()
    }
    /// Closes the open round and waits for its publication.
    pub async fn close_round(&self) -> Result<Version> {
        todo!()
    }
    pub async fn execute(&self, action: AdminAction) -> Result<ActionRecord> {
        todo!()
    }
    pub async fn resume_consensus(&self) -> Result<()> {
        todo!()
    }
    pub async fn list_actions(&self) -> Result<Vec<ActionRecord>> {
        todo!()
    }
    pub async fn list_accounts(&self) -> Result<Vec<AccountInfo>> {
        todo!()
    }
    pub async fn list_receipts(
        &self,
        site: &str,
        from_version: Option<Version>,
        to_version: Option<Version>,
    ) -> Result<Vec<Receipt>> {
        todo!()
    }
    pub async fn get_round_record(&self, round: Version) -> Result<RoundRecord> {
        todo!()
    }
    /// The hash of every stripe of a retained version.
    pub async fn get_stripe_hashes(&self, version: Version) -> Result<Vec<Hash>> {
        todo!()
    }
    /// Writes every stripe.
    pub async fn export_model(&self, version: Version, sink: Arc<dyn StripeSink>) -> Result<()> {
        todo!()
    }
    pub async fn audit(&self, version: Version) -> Result<AuditReport> {
        todo!()
    }
    /// Writes round.json and raw f32 files for docs/audit.md's script.
    pub async fn export_round(
        &self,
        version: Version,
        file_system: Arc<dyn FileSystem>,
        output_directory: &Path,
    ) -> Result<()> {
        todo!()
    }
}
