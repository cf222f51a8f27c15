//! The ledger on top of consensus: proposals, local reads, read barriers and the archive.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use moefed_consensus::{Consensus, ConsensusError, Member, StateMachine};
use moefed_ledger::archive::{ArchiveRecords, SiteHistories, decode_value, format_history_key, format_manifest_key};
use moefed_ledger::{Command, Ledger, Operation, Outcome, ReleaseCounts, Response};
use moefed_platform::process::{get_unix_millis, spawn_essential};
use moefed_protocol::backup::LOST_RECORD;
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, ManifestSummary, NodeId, SubmissionId, Version};
use moefed_record::hash_message;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::digest::{DigestInput, StateDigest, is_digest_due};
use crate::load::BarrierTracker;
use crate::shard::LedgerView;

/// How long a proposer waits to apply its own committed entry before it answers regardless.
const LOCAL_APPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a node waits for an entry that a request presumes before it asks the leader whether that entry exists.
const BARRIER_DELAY: Duration = Duration::from_millis(50);
/// A node serves from its local state for this long after a read barrier, which bounds the delay of a revocation.
const MAX_STATE_AGE: Duration = Duration::from_secs(10);
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(2);
/// Lasts until the next periodic barrier is overdue.
const BARRIER_FAILURE_LIFETIME: Duration = CONFIRMATION_INTERVAL.saturating_add(Duration::from_secs(1));
const CACHED_BASE_COUNT: usize = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct LedgerMachine {
    ledger: Ledger,
    /// Set until the digest is computed.
    #[serde(skip)]
    digest_input: Arc<Mutex<Option<DigestInput>>>,
}

fn log_early_releases(ledger: &Ledger, previous_counts: ReleaseCounts) {
    let counts = ledger.get_release_counts();
    if counts != previous_counts {
        tracing::warn!(
            evicted_upload_count = counts.submission_count - previous_counts.submission_count,
            released_round_count = counts.round_count - previous_counts.round_count,
            released_version_count = counts.version_count - previous_counts.version_count,
            "the disks are full: freed space ahead of retention"
        );
    }
}

impl StateMachine for LedgerMachine {
    type Command = Command;
    type Response = Response;

    const LATEST_FORMAT_VERSION: u32 = FeatureLevel::LATEST as u32;

    fn get_format_version(&self) -> u32 {
        self.ledger.get_feature_level().into()
    }

    fn check_command(&self, command: &Command) -> Result<(), ConsensusError> {
        self.ledger.check_feature_level(&command.operation).map_err(|error| ConsensusError::Unavailable(error.message))
    }

    /// A site repeats these on another node after a timeout, and each repetition has another time.
    fn compute_proposal_key(command: &Command) -> Option<[u8; 32]> {
        use Operation::{BeginSubmission, CheckToken, CommitSubmission, RegisterSubmission};
        let operation =
            if let CheckToken { operation, .. } = &command.operation { operation } else { &command.operation };
        matches!(operation, BeginSubmission(_) | RegisterSubmission { .. } | CommitSubmission { .. })
            .then(|| hash_message(&command.operation).into())
    }

    fn apply(&mut self, log_index: u64, command: Command, archive: &mut ArchiveRecords) -> Response {
        let is_digest_due = is_digest_due(&command.operation);
        let previous_counts = self.ledger.get_release_counts();
        let response = self.ledger.apply(command, archive);
        log_early_releases(&self.ledger, previous_counts);
        if is_digest_due {
            *self.digest_input.lock() = Some((log_index, self.ledger.clone(), archive.clone()));
        }
        response
    }

    fn list_members(&self) -> Vec<Member> {
        let members = self.ledger.iterate_nodes().map(|node| Member {
            node_id: node.spec.id.0,
            peer_address: node.spec.peer_address.clone(),
            is_voter: node.is_voter,
        });
        members.collect()
    }

    fn has_member_failed(&self, node_id: u32) -> bool {
        self.ledger.iterate_nodes().any(|node| node.spec.id.0 == node_id && node.is_failed)
    }
}

pub(crate) struct ReplicatedLedger {
    pub consensus: Consensus<LedgerMachine>,
    pub latest_digest: Mutex<Option<StateDigest>>,
    /// When the latest successful read barrier of this process began.
    confirmed_at: Mutex<Option<Instant>>,
    barriers: BarrierTracker,
    /// This node has left the ledger and no longer votes, so no leader will contact it again.
    is_removed: watch::Sender<bool>,
    latest_version: watch::Sender<Version>,
    /// The most recently decoded histories. Late sites ask for the same few bases.
    cached_histories: Mutex<VecDeque<(Version, Arc<SiteHistories>)>>,
}

pub(crate) fn convert_consensus_error(error: ConsensusError) -> ApiError {
    let code = match error {
        ConsensusError::CommandTooLarge { .. } => ErrorCode::TooLarge,
        ConsensusError::AlreadyCreated | ConsensusError::OutdatedNodes(_) => ErrorCode::Conflict,
        ConsensusError::RecordLost(_) => ErrorCode::Released,
        _ => ErrorCode::Unavailable,
    };
    ApiError::new(code, error.to_string())
}

fn create_command(operation: Operation) -> Command {
    Command { time_ms: get_unix_millis(), operation }
}

impl ReplicatedLedger {
    pub fn start(consensus: Consensus<LedgerMachine>) -> Arc<Self> {
        let ledger = Arc::new(Self {
            consensus,
            latest_digest: Mutex::default(),
            confirmed_at: Mutex::default(),
            barriers: BarrierTracker::default(),
            is_removed: watch::Sender::default(),
            latest_version: watch::Sender::default(),
            cached_histories: Mutex::default(),
        });
        spawn_essential(ledger.clone().track_applied_state());
        spawn_essential(ledger.clone().confirm_periodically());
        ledger
    }

    async fn confirm_periodically(self: Arc<Self>) {
        loop {
            sleep(CONFIRMATION_INTERVAL).await;
            if self.get_state_age().is_some_and(|age| age >= CONFIRMATION_INTERVAL) {
                // After `MAX_STATE_AGE`, each request reports the cause of a failure itself.
                let _ = self.wait_for_barrier().await;
            }
        }
    }

    fn get_state_age(&self) -> Option<Duration> {
        self.confirmed_at.lock().map(|confirmed_at| confirmed_at.elapsed())
    }

    /// Fails as soon as this node is removed. A wait for a leader would only keep the client from the members.
    async fn call_leader<T>(&self, call: impl Future<Output = Result<T, ConsensusError>>) -> Result<T, ConsensusError> {
        let mut is_removed = self.is_removed.subscribe();
        tokio::select! {
            biased;
            _ = is_removed.wait_for(|is_removed| *is_removed) => {
                Err(ConsensusError::Unavailable(format!("node {} has been removed", self.consensus.get_node_id())))
            }
            result = call => result,
        }
    }

    /// Lets long polls wake on publications alone, not on every entry. The end of the study wakes all of them.
    async fn track_applied_state(self: Arc<Self>) {
        let mut applied = self.consensus.subscribe_applied();
        loop {
            let version = self
                .read(|ledger| ledger.get_final_version().map_or(ledger.get_latest_version(), |_| Version(u64::MAX)));
            self.latest_version.send_if_modified(|latest| std::mem::replace(latest, version) != version);
            let node = NodeId(self.consensus.get_node_id());
            if self.read(|ledger| ledger.get_node(node).is_none() && ledger.is_node_id_used(node))
                && !self.list_voters().contains(&node)
            {
                self.is_removed.send_replace(true);
            }
            if applied.changed().await.is_err() {
                return;
            }
        }
    }

    /// Reads the local state, which can be of any age unless a read barrier precedes the call.
    pub fn read<T>(&self, reader: impl FnOnce(&Ledger) -> T) -> T {
        self.consensus.read(|machine, _| reader(&machine.ledger))
    }

    /// Returns the voters of Raft's committed membership, which can differ from the ledger's desired voters.
    pub fn list_voters(&self) -> BTreeSet<NodeId> {
        let members = self.consensus.list_committed_members().into_iter();
        members.filter(|member| member.is_voter).map(|member| NodeId(member.node_id)).collect()
    }

    pub fn take_digest_input(&self) -> Option<DigestInput> {
        self.consensus.read(|machine, _| machine.digest_input.lock().take())
    }

    pub fn get_applied_index(&self) -> u64 {
        self.consensus.read(|_, applied_index| applied_index)
    }

    fn get_leader(&self) -> Option<u32> {
        *self.consensus.subscribe_leader().borrow()
    }

    pub fn has_stalled_barrier(&self, round_trip: Duration) -> bool {
        self.barriers.is_stalled(self.get_leader(), BARRIER_FAILURE_LIFETIME, round_trip)
    }

    pub async fn wait_for_barrier(&self) -> Result<u64, ApiError> {
        // Boxed, so that the future of every handler does not embed the state of a rarely taken path.
        let (started_at, barrier) = (Instant::now(), self.consensus.wait_for_read_barrier().boxed());
        let _queue_entry = self.barriers.add_barrier();
        let result = self.call_leader(barrier).await;
        self.barriers.record_result(result.is_err(), self.get_leader());
        let index = result.map_err(convert_consensus_error)?;
        let mut confirmed_at = self.confirmed_at.lock();
        *confirmed_at = confirmed_at.max(Some(started_at));
        Ok(index)
    }

    /// Returns once `is_satisfied` holds for the local state, or after a read barrier. The barrier covers every entry up
    /// to the newest, so on a node that lags it can take much longer than the one entry that the caller needs.
    async fn wait_for_condition_or_barrier(
        &self,
        barrier_delay: Duration,
        is_satisfied: impl Fn() -> bool,
    ) -> Result<(), ApiError> {
        let mut applied = self.consensus.subscribe_applied();
        let barrier = async {
            sleep(barrier_delay).await;
            self.wait_for_barrier().await.map(drop)
        };
        let mut barrier = std::pin::pin!(barrier);
        while !is_satisfied() {
            tokio::select! {
                biased;
                Ok(()) = applied.changed() => {}
                result = &mut barrier => return result,
            }
        }
        Ok(())
    }

    /// Runs `reader` on the local state. A failure is final only after a read barrier.
    pub async fn read_or_catch_up<T>(&self, reader: impl Fn(&Ledger) -> Result<T, ApiError>) -> Result<T, ApiError> {
        self.read_or_wait(BARRIER_DELAY, reader).await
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

    /// Returns whether [`Self::wait_for_client_index`] would return without waiting.
    pub fn has_applied(&self, index: u64) -> bool {
        self.get_state_age().is_some() && self.get_applied_index() >= index
    }

    /// Returns whether the local state has every entry that was committed more than `MAX_STATE_AGE` ago, and gets more.
    pub fn is_state_recent(&self) -> bool {
        self.get_state_age().is_some_and(|age| age < MAX_STATE_AGE) && !*self.is_removed.borrow()
    }

    /// Returns once this node has applied what a client has seen. An index that does not exist, such as one from before
    /// a restore, costs a read barrier.
    pub async fn wait_for_client_index(&self, index: u64) -> Result<(), ApiError> {
        self.wait_for_condition_or_barrier(BARRIER_DELAY, || self.has_applied(index)).await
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
        self.finish_proposal(self.call_leader(self.consensus.propose(create_command(operation)).boxed()).await).await
    }

    /// Like [`Self::propose`], for a decision that is valid only while this node is the leader of `term`.
    pub async fn propose_in_term(&self, operation: Operation, term: u64) -> Result<Outcome, ApiError> {
        self.finish_proposal(self.consensus.propose_in_term(create_command(operation), term).boxed().await).await
    }

    /// Proposes the first entry of a new cluster, or repeats it in an existing one.
    pub async fn propose_first(&self, operation: Operation) -> Result<Outcome, ApiError> {
        let first_entry = operation.clone().wrap_first_entry(FeatureLevel::LATEST);
        match self.consensus.create_cluster(create_command(first_entry)).boxed().await {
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

    pub async fn read_archive<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, ApiError> {
        let encoded = self.consensus.read_archive(key).await.map_err(convert_consensus_error)?;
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
