//! openraft's log: reads come from memory, and one task writes all queued changes with one fsync (group commit).
//!
//! Changes become durable in the order in which they were made. Only a new ballot makes Raft's core task wait for the
//! disk, so a slow disk delays no heartbeat.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use moefed_platform::process;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, RaftLogReader};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

use super::boot_record::{BootRecord, Promises};
use super::log_segments::SegmentWriter;
use super::log_state::{Change, LogState};
use crate::config::PAGE_BYTES;
use crate::raft_types::{Ballot, Entry, LogId, Types, Vote, get_entry_bytes};

/// The commit and purge positions are written with the next frame, or after this long without one.
const IDLE_FLUSH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(crate) struct LogStore {
    shared: Arc<Mutex<Shared>>,
    flush_request: Arc<Notify>,
    append_signal: Arc<Notify>,
}

#[derive(Default)]
struct Shared {
    state: LogState,
    /// Whether the ballot's owner is known to have won. Not stored: a restarted node recognizes no leader.
    is_ballot_elected: bool,
    /// When this process last finished saving a ballot. `None` while it saves one.
    ballot_saved_at: Option<Instant>,
    /// The value of `is_complete` in the hard state on the disk.
    is_durably_complete: bool,
    /// The log covers the promises of all earlier processes.
    has_reached_floor: bool,
    /// The directory was incomplete and had no log at the start, so the stored incarnation id binds this node only if
    /// it has a snapshot, which openraft then makes the start of the log.
    is_incarnation_unknown: bool,
    /// The end of the log on the disk.
    flushed_log_id: Option<LogId>,
    queued_changes: Vec<Change>,
    flush_callbacks: Vec<Box<dyn FnOnce() + Send>>,
    appended_bytes: u64,
    flushed_bytes: u64,
    file_bytes: u64,
}

impl Shared {
    fn queue_change(&mut self, change: Change) {
        self.queued_changes.push(change.clone());
        self.state.apply_change(change);
    }

    fn set_incarnation_id(&mut self, incarnation_id: u64) {
        (self.state.hard_state.incarnation_id, self.is_incarnation_unknown) = (incarnation_id, false);
    }

    fn get_resumable_incarnation_id(&self) -> Option<u64> {
        let hard_state = &self.state.hard_state;
        let has_joined_cluster = hard_state.ballot.is_some_and(|ballot| ballot.term > 0);
        (self.state.get_last_log_id().is_some() || (hard_state.incarnation_id != 0 && !has_joined_cluster))
            .then_some(hard_state.incarnation_id)
    }
}

impl LogStore {
    pub(super) fn start(state: LogState, writer: SegmentWriter, boot_record: BootRecord) -> Self {
        let (file_bytes, ballot_saved_at) = (writer.get_file_bytes(), Some(Instant::now()));
        let (is_durably_complete, flushed_log_id) = (state.hard_state.is_complete, state.get_last_log_id());
        let is_incarnation_unknown = !is_durably_complete && flushed_log_id.is_none();
        let shared = Shared {
            state,
            file_bytes,
            ballot_saved_at,
            is_durably_complete,
            has_reached_floor: boot_record.is_valid(),
            is_incarnation_unknown,
            flushed_log_id,
            ..Shared::default()
        };
        let (flush_request, append_signal) = Default::default();
        let store = Self { shared: Arc::new(Mutex::new(shared)), flush_request, append_signal };
        process::spawn_essential(store.clone().run_writer(writer, boot_record));
        store
    }

    async fn run_writer(self, mut writer: SegmentWriter, mut boot_record: BootRecord) {
        let mut durable_hard_state = self.shared.lock().state.hard_state.clone();
        loop {
            let _ = timeout(IDLE_FLUSH_INTERVAL, self.flush_request.notified()).await;
            let (hard_state, changes, callbacks, appended_bytes, last_log_id, promises) = {
                let mut shared = self.shared.lock();
                let changes = std::mem::take(&mut shared.queued_changes);
                let callbacks = std::mem::take(&mut shared.flush_callbacks);
                (
                    shared.state.hard_state.clone(),
                    changes,
                    callbacks,
                    shared.appended_bytes,
                    shared.state.get_last_log_id(),
                    shared.has_reached_floor.then(|| Promises::from_log(&shared.state)),
                )
            };
            if !changes.is_empty() || hard_state != durable_hard_state {
                promises.inspect(|promises| boot_record.add_pending_state(*promises));
                writer.write_frame(hard_state.clone(), changes).await;
                durable_hard_state = hard_state;
                let mut shared = self.shared.lock();
                shared.flushed_bytes = appended_bytes;
                shared.flushed_log_id = last_log_id;
                shared.file_bytes = writer.get_file_bytes();
            }
            promises.inspect(|promises| boot_record.set_durable_state(*promises));
            callbacks.into_iter().for_each(|callback| callback());
        }
    }

    fn request_flush(&self, callback: impl FnOnce() + Send + 'static) {
        self.shared.lock().flush_callbacks.push(Box::new(callback));
        self.flush_request.notify_one();
    }

    /// Returns once all earlier changes are durable.
    pub async fn flush_changes(&self) {
        let (sender, receiver) = oneshot::channel();
        self.request_flush(move || sender.send(()).unwrap_or_default());
        if receiver.await.is_err() {
            // The process is ending and has dropped the writer.
            std::future::pending().await
        }
    }

    /// Durably promises `ballot`, unless the promised ballot is at least as high.
    pub async fn raise_ballot(&self, ballot: Ballot) {
        {
            let mut shared = self.shared.lock();
            if shared.state.hard_state.ballot >= Some(ballot) {
                return;
            }
            shared.state.hard_state.ballot = Some(ballot);
            shared.is_ballot_elected = false;
            shared.ballot_saved_at = None;
        }
        self.flush_changes().await;
        self.shared.lock().ballot_saved_at = Some(Instant::now());
    }

    /// Returns `None` until a node that started without a log has joined or begun an incarnation.
    pub fn get_incarnation_id(&self) -> Option<u64> {
        let Shared { state, is_incarnation_unknown, .. } = &*self.shared.lock();
        let incarnation_id = state.hard_state.incarnation_id;
        let has_joined = !is_incarnation_unknown && (incarnation_id != 0 || state.hard_state.ballot.is_some());
        (has_joined || state.get_last_log_id().is_some()).then_some(incarnation_id)
    }

    /// The id becomes durable with the next change.
    pub fn set_incarnation_id(&self, incarnation_id: u64) {
        self.shared.lock().set_incarnation_id(incarnation_id);
    }

    /// Returns the id that [`Self::begin_incarnation`] keeps.
    pub fn get_resumable_incarnation_id(&self) -> Option<u64> {
        self.shared.lock().get_resumable_incarnation_id()
    }

    /// Gives an empty log a durable, random id. That of an interrupted creation stays, because peers may have it.
    pub async fn begin_incarnation(&self) {
        {
            let mut shared = self.shared.lock();
            let resumable_id = shared.get_resumable_incarnation_id();
            shared.set_incarnation_id(resumable_id.unwrap_or_else(|| process::generate_random_u64().max(1)));
        }
        self.flush_changes().await;
    }

    pub async fn mark_complete(&self) {
        {
            let mut shared = self.shared.lock();
            (shared.state.hard_state.is_complete, shared.has_reached_floor) = (true, true);
        }
        self.flush_changes().await;
        self.shared.lock().is_durably_complete = true;
    }

    /// True only once the mark is durable: the leader relies on it to outlast a power loss.
    pub fn is_complete(&self) -> bool {
        self.shared.lock().is_durably_complete
    }

    pub fn get_ballot(&self) -> Option<Ballot> {
        self.shared.lock().state.hard_state.ballot
    }

    pub fn get_term(&self) -> u64 {
        self.get_ballot().map_or(0, |ballot| ballot.term)
    }

    /// Returns the time since the ballot became durable.
    pub fn get_ballot_age(&self) -> Duration {
        self.shared.lock().ballot_saved_at.map_or(Duration::ZERO, |saved_at| saved_at.elapsed())
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.shared.lock().state.get_last_log_id()
    }

    pub async fn wait_for_entry(&self, log_id: Option<LogId>) {
        loop {
            let append = self.append_signal.notified();
            if self.get_last_log_id() >= log_id {
                return;
            }
            append.await;
        }
    }

    /// Returns an id that covers every entry and snapshot that this node has acknowledged.
    pub fn get_acknowledgement_bound(&self) -> Option<LogId> {
        let shared = self.shared.lock();
        shared.flushed_log_id.max(shared.state.hard_state.purged)
    }

    /// Returns the ballot for whose write Raft's core task waits.
    pub fn get_unflushed_ballot(&self) -> Option<Ballot> {
        let shared = self.shared.lock();
        shared.state.hard_state.ballot.filter(|_| shared.ballot_saved_at.is_none())
    }

    pub fn get_file_bytes(&self) -> u64 {
        self.shared.lock().file_bytes
    }

    pub fn get_unflushed_bytes(&self) -> u64 {
        let shared = self.shared.lock();
        shared.appended_bytes - shared.flushed_bytes
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.shared.lock().state.entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut batch_bytes = 0;
        let shared = self.shared.lock();
        let batch = shared.state.entries.range(start..end).map(|(_, entry)| entry).take_while(|entry| {
            let has_space = batch_bytes < PAGE_BYTES;
            batch_bytes += get_entry_bytes(entry);
            has_space
        });
        Ok(batch.cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        let shared = self.shared.lock();
        Ok(shared.state.hard_state.ballot.map(|leader_id| Vote { leader_id, committed: shared.is_ballot_elected }))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<openraft::LogState<Types>> {
        let state = &self.shared.lock().state;
        Ok(openraft::LogState { last_purged_log_id: state.hard_state.purged, last_log_id: state.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.raise_ballot(vote.leader_id).await;
        self.shared.lock().is_ballot_elected = vote.committed;
        Ok(())
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.shared.lock().state.hard_state.committed = committed;
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.shared.lock().state.hard_state.committed)
    }

    async fn append<I: IntoIterator<Item = Entry> + Send>(
        &mut self,
        entries: I,
        callback: IOFlushed<Types>,
    ) -> io::Result<()> {
        {
            let mut shared = self.shared.lock();
            for entry in entries {
                shared.appended_bytes += get_entry_bytes(&entry) as u64;
                shared.queue_change(Change::Append(entry));
            }
        }
        self.append_signal.notify_waiters();
        self.request_flush(move || callback.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.shared.lock().queue_change(Change::TruncateFrom { index: last_log_id.next_index() });
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let state = &mut self.shared.lock().state;
        state.hard_state.purged = Some(log_id);
        state.remove_purged_entries();
        Ok(())
    }
}
