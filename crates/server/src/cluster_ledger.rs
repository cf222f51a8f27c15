//! The replicated state of all studies, and this node's read barriers. Components use it through their study's
//! [`crate::replicated_ledger::ReplicatedLedger`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use moefed_consensus::{Consensus, ConsensusError, Member, StateMachine};
use moefed_ledger::archive::ArchiveRecords;
use moefed_ledger::{Command, Ledger, Operation, ReleaseCounts, Response};
use moefed_platform::process::spawn_essential;
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, NodeId};
use moefed_record::hash_message;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::digest::{DigestInput, StateDigest, is_digest_due};
use crate::load::BarrierTracker;

/// How long a node waits for an entry that a request presumes before it asks the leader whether that entry exists.
pub(crate) const BARRIER_DELAY: Duration = Duration::from_millis(50);
/// A node serves from its local state for this long after a read barrier, which bounds the delay of a revocation.
const MAX_STATE_AGE: Duration = Duration::from_secs(10);
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(2);
/// Lasts until the next periodic barrier is overdue.
const BARRIER_FAILURE_LIFETIME: Duration = CONFIRMATION_INTERVAL.saturating_add(Duration::from_secs(1));

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct LedgerMachine {
    ledger: Ledger,
    /// Set until the digest is computed.
    #[serde(skip)]
    digest_input: Arc<Mutex<Option<DigestInput>>>,
}

fn sum_release_counts(cluster: &Ledger) -> ReleaseCounts {
    let counts = cluster.iterate_studies().map(|(_, study)| study.get_release_counts());
    counts.fold(ReleaseCounts::default(), |total, counts| ReleaseCounts {
        submission_count: total.submission_count + counts.submission_count,
        round_count: total.round_count + counts.round_count,
        version_count: total.version_count + counts.version_count,
    })
}

/// A deleted study lowers the counts.
fn log_early_releases(ledger: &Ledger, previous_counts: ReleaseCounts) {
    let counts = sum_release_counts(ledger);
    let evicted_upload_count = counts.submission_count.saturating_sub(previous_counts.submission_count);
    let released_round_count = counts.round_count.saturating_sub(previous_counts.round_count);
    let released_version_count = counts.version_count.saturating_sub(previous_counts.version_count);
    if evicted_upload_count + released_round_count + released_version_count > 0 {
        tracing::warn!(
            evicted_upload_count,
            released_round_count,
            released_version_count,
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
        use Operation::{BeginSubmission, CommitSubmission, RegisterSubmission};
        let (_, operation) = command.operation.unwrap_study();
        matches!(operation, BeginSubmission(_) | RegisterSubmission { .. } | CommitSubmission { .. })
            .then(|| hash_message(&command.operation).into())
    }

    fn apply(&mut self, log_index: u64, command: Command, archive: &mut ArchiveRecords) -> Response {
        let (study, operation) = command.operation.unwrap_study();
        let is_digest_due = is_digest_due(operation);
        let previous_counts = sum_release_counts(&self.ledger);
        let response = self.ledger.apply(command, archive);
        log_early_releases(&self.ledger, previous_counts);
        if let Some(ledger) = self.ledger.get_study(study).filter(|_| is_digest_due) {
            *self.digest_input.lock() = Some((log_index, ledger.clone(), archive.clone()));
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

pub(crate) struct ClusterLedger {
    pub consensus: Consensus<LedgerMachine>,
    pub latest_digest: Mutex<Option<StateDigest>>,
    /// When the latest successful read barrier of this process began.
    confirmed_at: Mutex<Option<Instant>>,
    barriers: BarrierTracker,
    /// This node has left the ledger and no longer votes, so no leader will contact it again.
    is_removed: watch::Sender<bool>,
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

impl ClusterLedger {
    pub fn start(consensus: Consensus<LedgerMachine>) -> Arc<Self> {
        let (latest_digest, confirmed_at, barriers, is_removed) = Default::default();
        let ledger = Arc::new(Self { consensus, latest_digest, confirmed_at, barriers, is_removed });
        spawn_essential(ledger.clone().confirm_periodically());
        ledger
    }

    /// Follows each applied entry.
    pub fn detect_removal(&self) {
        let node = NodeId(self.consensus.get_node_id());
        if self.read_cluster(|ledger| ledger.get_node(node).is_none() && ledger.is_node_id_used(node))
            && !self.list_voters().contains(&node)
        {
            self.is_removed.send_replace(true);
        }
    }

    /// Reads the default study, which has the cluster's state and contains the other studies.
    pub fn read_cluster<T>(&self, reader: impl FnOnce(&Ledger) -> T) -> T {
        self.consensus.read(|machine, _| reader(&machine.ledger))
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
    pub async fn call_leader<T>(
        &self,
        call: impl Future<Output = Result<T, ConsensusError>>,
    ) -> Result<T, ConsensusError> {
        let mut is_removed = self.is_removed.subscribe();
        tokio::select! {
            biased;
            _ = is_removed.wait_for(|is_removed| *is_removed) => {
                Err(ConsensusError::Unavailable(format!("node {} has been removed", self.consensus.get_node_id())))
            }
            result = call => result,
        }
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
    pub async fn wait_for_condition_or_barrier(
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
}
