//! What a process does before it takes part in Raft. It cannot tell whether its disk was rolled back, so it asks its
//! peers for bounds on the votes and acknowledgements that it may have forgotten, in one of two ways:
//!
//! - **Fence.** The leader commits a new entry without this node. No campaign that holds a forgotten vote can win
//!   after that, and every forgotten acknowledgement that matters precedes the entry.
//! - **Poll.** When no leader can commit, every electable node reports its state (see [`rule`]).
//!
//! If neither answers soon, a process whose log matches the boot record of its predecessor has forgotten nothing, and
//! needs no bounds.
//!
//! Otherwise the node promises the bounding ballot and starts Raft. Until its log reaches the bounding log id, its *floor*,
//! it does not campaign and votes only for logs that reach it. `tests/recovery_model` checks the protocol.

mod rule;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use moefed_platform::process;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use self::rule::{PromiseBounds, Reports};
use crate::local_raft::LocalRaft;
use crate::methods::{COMMIT_FENCE, EmptyRequest, GET_REPORT, TRUST_DISK, TrustDisk};
use crate::raft_types::LogId;
use crate::report::{LogSummary, Report};
use crate::{ConsensusError, StateMachine};

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const FENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A leader may have a quorum for its heartbeats and none for a commit, because a voter's disk is full or stalled.
const FENCE_STALL_TIMEOUT: Duration = Duration::from_millis(1500);
/// Covers the election and the first commit after an operator's resume.
const RESUME_TIMEOUT: Duration = Duration::from_secs(3);
/// The peers go first, because a boot record does not know of a process that has run on another machine meanwhile.
const BOOT_RECORD_DELAY: Duration = Duration::from_millis(300);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Recovery<M: StateMachine> {
    local: Arc<LocalRaft<M>>,
    process_id: u64,
    /// What the directory held at the start.
    stored_log: LogSummary,
    /// `None` before the bounds are known and after the log has reached the floor.
    floor: Mutex<Option<LogId>>,
    /// Set when the node is known to have forgotten nothing.
    is_waived: watch::Sender<bool>,
    awaited_node_ids: Mutex<Vec<u32>>,
    /// A quorum of the voters answered the poll that set `awaited_node_ids`.
    pub has_polled_quorum: AtomicBool,
    /// The latest leader or candidate that contacted this node. It may be none of the seeds.
    sender_address: Mutex<Option<String>>,
    sender_arrival: Notify,
    /// The peers whose failure to report has been logged.
    failed_addresses: Mutex<BTreeSet<String>>,
}

impl<M: StateMachine> Recovery<M> {
    pub fn new(local: &Arc<LocalRaft<M>>, stored_log: LogSummary) -> Arc<Self> {
        let recovery = Arc::new(Self {
            local: local.clone(),
            process_id: process::generate_random_u64(),
            stored_log,
            floor: Mutex::default(),
            is_waived: watch::Sender::new(false),
            awaited_node_ids: Mutex::default(),
            has_polled_quorum: AtomicBool::default(),
            sender_address: Mutex::default(),
            failed_addresses: Mutex::default(),
            sender_arrival: Notify::new(),
        });
        local.register_handler(GET_REPORT, &recovery, async |recovery, _, _| recovery.build_report().await);
        local.register_handler(COMMIT_FENCE, &recovery, async |recovery, _, _| recovery.commit_fence().await);
        local.register_handler(TRUST_DISK, &recovery, async |recovery, request, _| recovery.trust_disk(request));
        recovery
    }

    /// Fails if this node must not vote for a log that ends at `last_log_id`.
    pub fn check_floor(&self, last_log_id: Option<LogId>) -> Result<(), ConsensusError> {
        match *self.floor.lock() {
            Some(floor) if last_log_id < Some(floor) => {
                Err(ConsensusError::Unavailable(format!("the candidate's log ends before {floor}")))
            }
            _ => Ok(()),
        }
    }

    pub fn record_sender(&self, address: &str) {
        *self.sender_address.lock() = Some(address.to_owned());
        self.sender_arrival.notify_one();
    }

    pub fn waive_promises(&self) {
        self.is_waived.send_replace(true);
    }

    pub fn list_awaited_nodes(&self) -> Vec<u32> {
        self.awaited_node_ids.lock().clone()
    }

    async fn wait_for_waiver(&self) {
        self.is_waived.subscribe().wait_for(|is_waived| *is_waived).await.expect("this value owns the sender");
    }

    /// Returns when the node may start Raft.
    pub async fn recover_promises(&self) {
        tokio::select! {
            biased;
            () = self.wait_for_waiver() => {}
            bounds = self.find_bounds() => {
                *self.floor.lock() = Some(bounds.floor);
                self.local.storage.log.set_incarnation_id(bounds.incarnation_id);
                self.local.storage.log.raise_ballot(bounds.ballot).await;
            }
            () = sleep(BOOT_RECORD_DELAY), if self.local.storage.is_log_verified => {
                tracing::info!("the ledger is as the previous process on this machine left it; resuming without a poll");
            }
        }
        self.awaited_node_ids.lock().clear();
    }

    pub fn has_reached_floor(&self) -> bool {
        self.check_floor(self.local.storage.log.get_last_log_id()).is_ok()
    }

    /// Returns when the log has durably reached the floor. A polled floor can be an entry that its only holder never
    /// flushed, so the floor is computed again for as long as there is no leader.
    pub async fn wait_for_floor(&self) {
        let wait_for_log = async {
            while !self.has_reached_floor() {
                sleep(MIN_POLL_INTERVAL).await;
            }
        };
        let lower_floor = async {
            loop {
                sleep(self.local.config.tuning.election_timeout).await;
                if self.local.leader.get_leader().is_none()
                    && let Some(bounds) = self.try_find_bounds().await
                {
                    let mut floor = self.floor.lock();
                    *floor = floor.min(Some(bounds.floor));
                }
            }
        };
        tokio::select! {
            biased;
            () = wait_for_log => {}
            () = self.wait_for_waiver() => {}
            () = lower_floor => {}
        }
        *self.floor.lock() = None;
        self.awaited_node_ids.lock().clear();
        self.local.storage.log.mark_complete().await;
    }

    async fn find_bounds(&self) -> PromiseBounds {
        let started_at = Instant::now();
        loop {
            if let Some(bounds) = self.try_find_bounds().await {
                return bounds;
            }
            sleep(MIN_POLL_INTERVAL).await;
            let backoff = (started_at.elapsed() / 8).min(MAX_POLL_INTERVAL);
            let _ = timeout(backoff, self.sender_arrival.notified()).await;
        }
    }

    async fn try_find_bounds(&self) -> Option<PromiseBounds> {
        let reports = self.collect_reports(true).await;
        if !reports.values().any(|report| report.is_leader) {
            return self.complete_poll(reports).await;
        }
        let poll = async {
            loop {
                sleep(FENCE_STALL_TIMEOUT).await;
                if let Some(bounds) = self.complete_poll(self.collect_reports(false).await).await {
                    return bounds;
                }
            }
        };
        tokio::select! {
            biased;
            bounds = self.request_fence(&reports, FENCE_TIMEOUT) => bounds,
            bounds = poll => Some(bounds),
        }
    }

    /// Returns `None` unless one of `reports` is from a leader, and that commits an entry.
    async fn request_fence(&self, reports: &Reports, timeout: Duration) -> Option<PromiseBounds> {
        let leader = reports.values().find(|report| report.is_leader)?;
        let fence = self.local.call_peer(&leader.address, Some(leader.node_id), &COMMIT_FENCE, &EmptyRequest, timeout);
        let floor = fence.await.ok()?;
        Some(PromiseBounds { incarnation_id: leader.incarnation_id, ballot: floor.leader_id, floor })
    }

    async fn complete_poll(&self, first_reports: Reports) -> Option<PromiseBounds> {
        if rule::compute_bounds(&first_reports).is_none() {
            *self.awaited_node_ids.lock() = rule::list_missing_nodes(&first_reports);
            self.has_polled_quorum.store(rule::has_reporting_quorum(&first_reports, |_| true), Ordering::Relaxed);
            if self.local.config.assume_no_disk_rollback && self.local.storage.log.is_complete() {
                self.waive_promises();
            }
            return None;
        }
        // A process that answers both polls was running between them, as the rule requires.
        let second_polls = first_reports.values().map(|first| async {
            self.fetch_report(&first.address, Some(first.node_id))
                .await
                .ok()
                .filter(|second| second.process_id == first.process_id)
        });
        let second_reports = futures::future::join_all(second_polls).await.into_iter().flatten();
        rule::compute_bounds(&second_reports.map(|report| (report.node_id, report)).collect())
    }

    /// Asks the seeds and every electable node that a report names. `stops_at_leader` returns as soon as a leader has
    /// answered, so that a paused node does not delay a fence.
    async fn collect_reports(&self, stops_at_leader: bool) -> Reports {
        let mut addresses = self.local.config.seed_addresses.clone();
        addresses.push(self.local.config.peer_address.clone());
        addresses.extend(self.sender_address.lock().clone());
        let mut asked_addresses = BTreeSet::new();
        let mut requests = FuturesUnordered::new();
        let mut reports = Reports::new();
        loop {
            for address in addresses.drain(..).filter(|address| asked_addresses.insert(address.clone())) {
                requests.push(async move { self.fetch_report(&address, None).await.map_err(|error| (address, error)) });
            }
            match requests.next().await {
                None => return reports,
                Some(Err((address, error))) => {
                    if self.failed_addresses.lock().insert(address.clone()) {
                        tracing::info!(address, %error, "a peer does not answer yet");
                    }
                }
                Some(Ok(report)) => {
                    let is_leader = report.is_leader;
                    addresses.extend(report.log.electable_nodes.values().cloned());
                    reports.insert(report.node_id, report);
                    if is_leader && stops_at_leader {
                        return reports;
                    }
                }
            }
        }
    }

    /// A seed is known only by its address, and has no `node_id`.
    pub async fn fetch_report(&self, address: &str, node_id: Option<u32>) -> Result<Report, ConsensusError> {
        let report = self.local.call_peer(address, node_id, &GET_REPORT, &EmptyRequest, REPORT_TIMEOUT).await?;
        Ok(Report { address: address.to_owned(), ..report })
    }

    /// A node that has only begun to acknowledge entries still regards its directory as empty. As a voter it would not
    /// count toward an operator's resume, and the loss of one other voter would leave no way to a quorum. Voters
    /// without the archive could replace the last nodes that have it.
    pub async fn is_peer_complete(&self, address: &str, node_id: u32) -> bool {
        self.fetch_report(address, Some(node_id))
            .await
            .is_ok_and(|report| report.is_complete && !report.is_archive_partial)
    }

    async fn build_report(&self) -> Result<Report, ConsensusError> {
        let node_id = self.local.config.node_id;
        let log = match self.local.raft.get() {
            Some(raft) => self.local.summarize_log(raft).await?,
            None => self.stored_log.clone(),
        };
        Ok(Report {
            node_id,
            address: self.local.config.peer_address.clone(),
            process_id: self.process_id,
            incarnation_id: self.local.storage.log.get_incarnation_id().unwrap_or(0),
            is_leader: self.local.leader.get_leader() == Some(node_id),
            is_complete: self.local.storage.log.is_complete(),
            is_archive_partial: !self.local.storage.archive.get_status().is_complete(),
            is_disk_full: self.local.storage.is_disk_full(),
            is_stopping: self.local.is_stopping.load(Ordering::Relaxed),
            format_version: M::LATEST_FORMAT_VERSION,
            log,
        })
    }

    /// Fails as soon as the quorum is lost, so that the recovering node turns to the poll.
    async fn commit_fence(&self) -> Result<LogId, ConsensusError> {
        let mut leader = self.local.leader.leader_id.subscribe();
        tokio::select! {
            biased;
            response = self.local.get_raft()?.write_blank() => Ok(response.map_err(ConsensusError::from_cause)?.log_id),
            _ = leader.wait_for(Option::is_none) => Err(ConsensusError::from_cause("the leader has lost its quorum")),
        }
    }

    /// Succeeds only once the ledger has committed an entry.
    pub async fn resume_on_majority(&self) -> Result<(), ConsensusError> {
        let can_commit = async |timeout| self.request_fence(&self.collect_reports(true).await, timeout).await.is_some();
        if can_commit(FENCE_STALL_TIMEOUT).await {
            return Ok(());
        }
        let reports = self.collect_reports(false).await;
        let full_ids = Vec::from_iter(reports.values().filter(|it| it.is_disk_full).map(|it| it.node_id));
        self.trust_complete_disks(reports).await?;
        let deadline = Instant::now() + RESUME_TIMEOUT;
        while Instant::now() < deadline {
            if can_commit(RESUME_TIMEOUT).await {
                return Ok(());
            }
            sleep(MIN_POLL_INTERVAL).await;
        }
        Err(ConsensusError::Unavailable(match full_ids.is_empty() {
            true => format!("the voters have committed nothing within {RESUME_TIMEOUT:?}: check their disks and links"),
            false => format!("the voters cannot commit, because nodes {full_ids:?} have full disks"),
        }))
    }

    /// Tells every reachable node with a complete directory to trust it.
    async fn trust_complete_disks(&self, reports: Reports) -> Result<(), ConsensusError> {
        if !rule::has_reporting_quorum(&reports, |report| report.is_complete) {
            let complete_ids: Vec<_> =
                reports.values().filter(|report| report.is_complete).map(|report| report.node_id).collect();
            return Err(ConsensusError::Unavailable(format!(
                "nodes {complete_ids:?} have their ledger, which is no majority of the voters; nodes {:?} are missing",
                rule::list_missing_nodes(&reports)
            )));
        }
        let requests = reports.values().filter(|report| report.is_complete).map(|report| async move {
            let request = TrustDisk { process_id: report.process_id };
            self.local.call_peer(&report.address, Some(report.node_id), &TRUST_DISK, &request, REPORT_TIMEOUT).await
        });
        futures::future::join_all(requests).await.into_iter().collect()
    }

    fn trust_disk(&self, request: TrustDisk) -> Result<(), ConsensusError> {
        if request.process_id != self.process_id {
            return Err(ConsensusError::Unavailable(format!(
                "node {} has restarted meanwhile",
                self.local.config.node_id
            )));
        }
        tracing::warn!("an operator confirmed that no disk was rolled back; resuming without the missing voters");
        self.waive_promises();
        Ok(())
    }
}
