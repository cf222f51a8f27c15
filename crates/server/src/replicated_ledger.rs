//! One study's part of the replicated ledger: proposals, local reads and the archive.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use moefed_consensus::{Consensus, ConsensusError};
use moefed_ledger::archive::{
    SiteHistories, decode_value, format_history_key, format_manifest_key, format_study_key, parse_study_key,
};
use moefed_ledger::{Command, Ledger, Operation, Outcome, Response};
use moefed_platform::process::{get_unix_millis, spawn_essential};
use moefed_protocol::backup::LOST_RECORD;
use moefed_protocol::{ApiError, FeatureLevel, Hash, ManifestSummary, StudyIndex, SubmissionId, Version};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

pub(crate) use crate::cluster_ledger::convert_consensus_error;
use crate::cluster_ledger::{BARRIER_DELAY, ClusterLedger, LedgerMachine};
use crate::shard::LedgerView;

/// How long a proposer waits to apply its own committed entry before it answers regardless.
const LOCAL_APPLY_TIMEOUT: Duration = Duration::from_secs(1);
const CACHED_BASE_COUNT: usize = 4;

pub(crate) struct ReplicatedLedger {
    cluster: Arc<ClusterLedger>,
    pub study: StudyIndex,
    /// What is read once the study has been deleted.
    tombstone: Ledger,
    is_deleted: watch::Sender<bool>,
    latest_version: watch::Sender<Version>,
    /// The most recently decoded histories. Late sites ask for the same few bases.
    cached_histories: Mutex<VecDeque<(Version, Arc<SiteHistories>)>>,
}

impl Deref for ReplicatedLedger {
    type Target = ClusterLedger;

    fn deref(&self) -> &ClusterLedger {
        &self.cluster
    }
}

impl ReplicatedLedger {
    /// Returns the default study's.
    pub fn start(consensus: Consensus<LedgerMachine>) -> Arc<Self> {
        Self::start_tracking(ClusterLedger::start(consensus), StudyIndex::DEFAULT, Ledger::default())
    }

    /// Returns `None` if the local state lacks `study`.
    pub fn start_study(&self, study: StudyIndex) -> Option<Arc<Self>> {
        let tombstone = self.read_cluster(|cluster| cluster.get_study(study).map(Ledger::create_tombstone))?;
        Some(Self::start_tracking(self.cluster.clone(), study, tombstone))
    }

    fn start_tracking(cluster: Arc<ClusterLedger>, study: StudyIndex, tombstone: Ledger) -> Arc<Self> {
        let (is_deleted, latest_version, cached_histories) = Default::default();
        let ledger = Arc::new(Self { cluster, study, tombstone, is_deleted, latest_version, cached_histories });
        spawn_essential(ledger.clone().track_applied_state());
        ledger
    }

    /// Lets long polls wake on publications alone, not on every entry. The end of the study wakes all of them.
    async fn track_applied_state(self: Arc<Self>) {
        let mut applied = self.consensus.subscribe_applied();
        let get_version =
            |ledger: &Ledger| ledger.get_final_version().map_or(ledger.get_latest_version(), |_| Version(u64::MAX));
        while let Some(version) = self.read_cluster(|cluster| cluster.get_study(self.study).map(get_version)) {
            self.latest_version.send_if_modified(|latest| std::mem::replace(latest, version) != version);
            if self.study == StudyIndex::DEFAULT {
                self.detect_removal();
            }
            if applied.changed().await.is_err() {
                return;
            }
        }
        self.latest_version.send_replace(Version(u64::MAX));
        self.is_deleted.send_replace(true);
    }

    /// Spawns an essential task that ends when the study is deleted.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        if self.study == StudyIndex::DEFAULT {
            return spawn_essential(task);
        }
        let mut is_deleted = self.is_deleted.subscribe();
        spawn_essential(async move {
            tokio::select! {
                biased;
                () = is_deleted.wait_for(|is_deleted| *is_deleted).map(drop) => {}
                () = task => {}
            }
        });
    }

    /// Reads the local state, which can be of any age unless a read barrier precedes the call.
    pub fn read<T>(&self, reader: impl FnOnce(&Ledger) -> T) -> T {
        self.read_cluster(|cluster| reader(cluster.get_study(self.study).unwrap_or(&self.tombstone)))
    }

    /// Runs `reader` on the local state. A failure is final only after a read barrier.
    pub async fn read_or_catch_up<T>(&self, reader: impl Fn(&Ledger) -> Result<T, ApiError>) -> Result<T, ApiError> {
        self.read_or_wait(BARRIER_DELAY, reader).await
    }

    fn create_command(&self, operation: Operation) -> Command {
        Command { time_ms: get_unix_millis(), operation: operation.wrap_in_study(self.study) }
    }

    /// Like [`Self::read_or_catch_up`], for an entry that may be committed up to `barrier_delay` from now.
    pub async fn read_or_wait<T>(
        &self,
        barrier_delay: Duration,
        reader: impl Fn(&Ledger) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        if let Ok(output) = self.read(&reader) {
            return Ok(output);
        }
        self.wait_for_condition_or_barrier(barrier_delay, || self.read(&reader).is_ok()).await?;
        self.read(reader)
    }

    /// Waits for a read barrier, and then until `min_version` is published, the study is finished or `max_wait` has
    /// passed. Every state after the barrier is recent enough for this call, so a publication costs no round trip.
    /// Fails early if this node loses the quorum, so that the client can wait elsewhere.
    pub async fn wait_for_version(&self, min_version: Version, max_wait: Duration) -> Result<(), ApiError> {
        let deadline = Instant::now() + max_wait;
        self.wait_for_barrier().await?;
        let (mut latest_version, mut leader) = (self.latest_version.subscribe(), self.consensus.subscribe_leader());
        let wait = async {
            loop {
                if leader.borrow_and_update().is_none() {
                    self.wait_for_barrier().await?;
                }
                tokio::select! {
                    biased;
                    _ = latest_version.wait_for(|version| *version >= min_version) => return Ok::<_, ApiError>(()),
                    _ = leader.changed() => {}
                }
            }
        };
        timeout_at(deadline, wait).await.unwrap_or(Ok(()))
    }

    /// After an error with a retryable code the operation may still take effect.
    pub async fn propose(&self, operation: Operation) -> Result<Outcome, ApiError> {
        self.read_or_catch_up(|ledger| ledger.check_feature_level(&operation)).await?;
        self.finish_proposal(self.call_leader(self.consensus.propose(self.create_command(operation)).boxed()).await)
            .await
    }

    /// Like [`Self::propose`], for a decision that is valid only while this node is the leader of `term`.
    pub async fn propose_in_term(&self, operation: Operation, term: u64) -> Result<Outcome, ApiError> {
        self.finish_proposal(self.consensus.propose_in_term(self.create_command(operation), term).boxed().await).await
    }

    /// Proposes the first entry of a new cluster, or repeats it in an existing one.
    pub async fn propose_first(&self, operation: Operation) -> Result<Outcome, ApiError> {
        let first_entry = operation.clone().wrap_first_entry(FeatureLevel::LATEST);
        match self.consensus.create_cluster(self.create_command(first_entry)).boxed().await {
            Err(ConsensusError::AlreadyCreated) => {
                self.wait_for_barrier().await?;
                let existing_level = self.read(|ledger| ledger.get_layout().map(|_| ledger.get_feature_level()));
                self.propose(operation.wrap_first_entry(existing_level.unwrap_or(FeatureLevel::LATEST))).await
            }
            result => self.finish_proposal(result).await,
        }
    }

    async fn finish_proposal(&self, result: Result<(Response, u64), ConsensusError>) -> Response {
        let (response, index) = result.map_err(convert_consensus_error)?;
        let _ = timeout(LOCAL_APPLY_TIMEOUT, self.consensus.wait_for_applied(index)).await;
        response
    }

    pub async fn read_encoded_record(&self, key: &str) -> Result<Option<Vec<u8>>, ConsensusError> {
        let value = self.consensus.read_archive(&format_study_key(self.study, key)).await?;
        // The absence of a deleted study's record would turn an acknowledgement into a refusal.
        match value.is_none() && self.read_cluster(|cluster| cluster.is_study_deleted(self.study)) {
            true => Err(ConsensusError::Unavailable("the study has been deleted".into())),
            false => Ok(value),
        }
    }

    pub fn get_record_hash(&self, key: &str) -> Option<Hash> {
        self.consensus.get_archive_hash(&format_study_key(self.study, key)).map(Hash)
    }

    /// Returns the keys of the study's records that no reachable node has.
    pub fn list_lost_keys(&self) -> Vec<Arc<str>> {
        let keys = self.consensus.list_lost_archive_keys();
        let keys = keys.iter().map(|key| parse_study_key(key)).filter(|(study, _)| *study == self.study);
        keys.map(|(_, key)| key.into()).collect()
    }

    pub async fn read_archive<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, ApiError> {
        let encoded = self.read_encoded_record(key).await.map_err(convert_consensus_error)?;
        if encoded.as_deref() == Some(LOST_RECORD) {
            return Err(convert_consensus_error(ConsensusError::RecordLost(key.to_owned())));
        }
        let value = encoded.map(|encoded| decode_value(&encoded)).transpose();
        value.map_err(|error| ApiError::unavailable(format!("cannot read archive record {key}: {error}")))
    }

    /// Returns the final histories of a base that some node has found stale.
    pub async fn read_histories(&self, base_version: Version) -> Result<Arc<SiteHistories>, ApiError> {
        if let Some((_, histories)) = self.cached_histories.lock().iter().find(|(base, _)| *base == base_version) {
            return Ok(histories.clone());
        }
        // On a node that lags, or during a restore, an absent record would turn an acknowledgement into a refusal.
        let check_archived = |ledger: &Ledger| match ledger.check_open() {
            Ok(()) if base_version < ledger.get_first_version() => Err(ApiError::invalid_input(format!(
                "base version {base_version} is of an earlier study: this one begins at version {}",
                ledger.get_first_version()
            ))),
            Ok(()) if base_version >= ledger.get_min_base() => {
                Err(ApiError::unavailable(format!("the receipts of base {base_version} are not archived yet")))
            }
            result => result,
        };
        self.read_or_catch_up(check_archived).await?;
        let histories: Arc<SiteHistories> =
            self.read_archive(&format_history_key(base_version)).await?.unwrap_or_default();
        let mut cache = self.cached_histories.lock();
        cache.truncate(CACHED_BASE_COUNT - 1);
        cache.push_front((base_version, histories.clone()));
        Ok(histories)
    }
}

#[async_trait::async_trait]
impl LedgerView for ReplicatedLedger {
    fn read(&self, reader: &mut dyn FnMut(&Ledger)) {
        Self::read(self, reader);
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        Self::spawn_task(self, task);
    }

    fn subscribe_applied(&self) -> watch::Receiver<u64> {
        self.consensus.subscribe_applied()
    }

    async fn read_archived_manifest(&self, id: SubmissionId) -> Result<Option<Arc<ManifestSummary>>, ApiError> {
        self.read_archive(&format_manifest_key(id)).await
    }

    async fn wait_for_read_barrier(&self) -> Result<u64, ApiError> {
        self.wait_for_barrier().await
    }
}
