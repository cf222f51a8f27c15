//! The applied state, in memory, and its latest snapshot, on disk and in memory.
//!
//! A snapshot is written only after the log changes and archive records that precede it are durable. The snapshot
//! file therefore never contradicts the log, and purging the log loses no archive record.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use moefed_platform::process;
use moefed_record::{MAX_LENGTH, RecordError, decode_exact, decode_record, encode_message, encode_record};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::archive::Archive;
use super::archive_files::RecordHash;
use super::disk::Directory;
use super::log_store::LogStore;
use crate::raft_types::{Entry, LogId, Snapshot, SnapshotMeta, Types, get_entry_bytes};
use crate::{ConsensusError, Member, StateMachine, Tuning};

const SNAPSHOT_FILE: &str = "snapshot";

#[derive(Clone, Default)]
struct AppliedState<M> {
    meta: SnapshotMeta,
    archive_index: BTreeMap<Arc<str>, RecordHash>,
    machine: M,
}

/// The contents of a snapshot, with the machine in its encoded form.
#[derive(Serialize, Deserialize)]
struct SnapshotRecord {
    meta: SnapshotMeta,
    archive_index: BTreeMap<Arc<str>, RecordHash>,
    machine: Bytes,
    /// The rest of a machine that exceeds the limit of one byte string.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    further_parts: Vec<Bytes>,
}

impl<M: StateMachine> AppliedState<M> {
    fn encode_snapshot(self, max_part_bytes: usize) -> Snapshot {
        let Self { meta, archive_index, machine } = self;
        let encoded = Bytes::from(encode_message(&machine));
        let mut parts = encoded.chunks(max_part_bytes).map(|part| encoded.slice_ref(part));
        let first_part = parts.next().expect("a message has at least one byte");
        let record = SnapshotRecord { meta, archive_index, machine: first_part, further_parts: parts.collect() };
        Snapshot { snapshot: encode_record(machine.get_format_version(), &record).into(), meta: record.meta }
    }
}

pub(crate) fn decode_snapshot_meta<M: StateMachine>(encoded: &[u8]) -> Result<SnapshotMeta, RecordError> {
    #[derive(Deserialize)]
    struct SnapshotHeader {
        meta: SnapshotMeta,
    }
    decode_record(M::LATEST_FORMAT_VERSION, encoded).map(|SnapshotHeader { meta }| meta)
}

pub(super) struct LoadedSnapshot<M> {
    state: AppliedState<M>,
    encoded: Bytes,
}

impl<M: StateMachine> LoadedSnapshot<M> {
    pub fn load(directory: &Directory) -> Result<Option<Self>, ConsensusError> {
        if !directory.list_names()?.iter().any(|name| name == SNAPSHOT_FILE) {
            return Ok(None);
        }
        let snapshot = Self::decode(directory.read_raft_file(SNAPSHOT_FILE)?.into());
        snapshot.map(Some).map_err(|source| directory.describe_format_error(SNAPSHOT_FILE, source))
    }

    fn decode(encoded: Bytes) -> Result<Self, RecordError> {
        let SnapshotRecord { meta, archive_index, machine, further_parts } =
            decode_record(M::LATEST_FORMAT_VERSION, &encoded)?;
        let mut machine = Vec::from(machine);
        further_parts.into_iter().for_each(|part| machine.extend_from_slice(&part));
        Ok(Self { state: AppliedState { machine: decode_exact(&machine)?, meta, archive_index }, encoded })
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.state.meta.last_log_id
    }
}

pub(crate) struct StateStore<M>(Arc<Shared<M>>);

impl<M> Clone for StateStore<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

struct Shared<M> {
    directory: Directory,
    log: LogStore,
    archive: Archive,
    state: RwLock<AppliedState<M>>,
    applied_index: watch::Sender<u64>,
    snapshot: Mutex<Option<Snapshot>>,
    snapshot_file_lock: tokio::sync::Mutex<()>,
    growth: Mutex<LogGrowth>,
}

/// What has been applied since the state was last serialized or replaced.
#[derive(Default)]
struct LogGrowth {
    entry_count: u64,
    entry_bytes: u64,
}

impl<M: StateMachine> StateStore<M> {
    pub(super) fn new(
        directory: Directory,
        loaded: Option<LoadedSnapshot<M>>,
        log: LogStore,
        archive: Archive,
    ) -> Self {
        let store = Self(Arc::new(Shared {
            directory,
            log,
            archive,
            state: RwLock::default(),
            applied_index: watch::Sender::new(0),
            snapshot: Mutex::default(),
            snapshot_file_lock: tokio::sync::Mutex::default(),
            growth: Mutex::default(),
        }));
        if let Some(LoadedSnapshot { state, encoded }) = loaded {
            *store.0.snapshot.lock() = Some(Snapshot { meta: state.meta.clone(), snapshot: encoded });
            store.replace_state(state);
        }
        store
    }

    pub fn read_machine<T>(&self, reader: impl FnOnce(&M, u64) -> T) -> T {
        // Recursive, so that a reader that reads again cannot deadlock with a waiting writer.
        let state = self.0.state.read_recursive();
        reader(&state.machine, state.meta.last_log_id.map_or(0, |log_id| log_id.index))
    }

    pub fn subscribe_applied(&self) -> watch::Receiver<u64> {
        self.0.applied_index.subscribe()
    }

    pub fn get_applied_index(&self) -> u64 {
        *self.0.applied_index.borrow()
    }

    pub fn list_applied_members(&self) -> Vec<Member> {
        let state = self.0.state.read_recursive();
        let membership = state.meta.last_membership.membership();
        let voter_ids = BTreeSet::from_iter(membership.voter_ids());
        let members = membership.nodes().map(|(node_id, peer)| Member {
            node_id: *node_id,
            peer_address: peer.address.clone(),
            is_voter: voter_ids.contains(node_id),
        });
        members.collect()
    }

    pub fn get_archive_hash(&self, key: &str) -> Option<RecordHash> {
        self.0.state.read_recursive().archive_index.get(key).copied()
    }

    pub fn find_archive_keys(&self, hashes: &BTreeSet<RecordHash>) -> Vec<(Arc<str>, RecordHash)> {
        let index = &self.0.state.read_recursive().archive_index;
        index.iter().filter(|(_, hash)| hashes.contains(hash)).map(|(key, hash)| (key.clone(), *hash)).collect()
    }

    pub fn get_snapshot_bytes(&self) -> u64 {
        self.0.snapshot.lock().as_ref().map_or(0, |snapshot| snapshot.snapshot.len() as u64)
    }

    pub fn is_snapshot_due(&self, tuning: &Tuning) -> bool {
        let minimum_bytes = self.get_snapshot_bytes() / 2;
        let growth = self.0.growth.lock();
        growth.entry_bytes >= minimum_bytes
            && (growth.entry_count >= tuning.snapshot_entry_count || growth.entry_bytes >= tuning.snapshot_log_bytes)
    }

    fn replace_state(&self, state: AppliedState<M>) {
        let applied_index = state.meta.last_log_id.map_or(0, |log_id| log_id.index);
        self.0.archive.update_references(state.archive_index.values().copied(), []);
        let previous_state = std::mem::replace(&mut *self.0.state.write(), state);
        self.0.archive.update_references([], previous_state.archive_index.into_values());
        *self.0.growth.lock() = LogGrowth::default();
        self.0.applied_index.send_replace(applied_index);
    }

    fn apply_entry(&self, entry: Entry) -> Result<Option<M::Response>, RecordError> {
        {
            let mut growth = self.0.growth.lock();
            growth.entry_count += 1;
            growth.entry_bytes += get_entry_bytes(&entry) as u64;
        }
        let command = match &entry.payload {
            EntryPayload::Normal(command) => Some(decode_exact(&command.0)?),
            _ => None,
        };
        let mut records = Vec::new();
        let mut state = self.0.state.write();
        let response = command.map(|command| state.machine.apply(entry.log_id.index, command, &mut records));
        let (mut values, mut replaced_hashes) = (Vec::new(), Vec::new());
        for (key, value) in records {
            let previous_hash = if value.is_empty() {
                state.archive_index.remove(key.as_str())
            } else {
                let hash = RecordHash::compute(&value);
                values.push((hash, value.into()));
                state.archive_index.insert(key.into(), hash)
            };
            replaced_hashes.extend(previous_hash);
        }
        if !values.is_empty() || !replaced_hashes.is_empty() {
            self.0.archive.insert_values(values);
            self.0.archive.update_references([], replaced_hashes);
        }
        if let EntryPayload::Membership(membership) = entry.payload {
            state.meta.last_membership = StoredMembership::new(Some(entry.log_id), membership);
        }
        state.meta.last_log_id = Some(entry.log_id);
        Ok(response)
    }

    /// Makes `snapshot` durable, unless a later one already is.
    async fn save_snapshot(&self, snapshot: Snapshot) {
        self.0.log.flush_changes().await;
        self.0.archive.flush_values().await;
        let _file_guard = self.0.snapshot_file_lock.lock().await;
        let saved_log_id = self.0.snapshot.lock().as_ref().and_then(|saved| saved.meta.last_log_id);
        if snapshot.meta.last_log_id > saved_log_id {
            self.0.directory.write_file(SNAPSHOT_FILE, snapshot.snapshot.clone()).await;
            *self.0.snapshot.lock() = Some(snapshot);
        }
    }
}

pub(crate) struct SnapshotBuilder<M> {
    store: StateStore<M>,
    state: AppliedState<M>,
}

impl<M: StateMachine> RaftSnapshotBuilder<Types> for SnapshotBuilder<M> {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let state = std::mem::take(&mut self.state);
        let snapshot = process::run_blocking(move || state.encode_snapshot(MAX_LENGTH)).await;
        self.store.save_snapshot(snapshot.clone()).await;
        Ok(snapshot)
    }
}

impl<M: StateMachine> RaftStateMachine<Types> for StateStore<M> {
    type SnapshotData = Bytes;
    type SnapshotBuilder = SnapshotBuilder<M>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let meta = &self.0.state.read().meta;
        Ok((meta.last_log_id, meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let index = entry.log_id.index;
            let response = self.apply_entry(entry).map_err(io::Error::other)?;
            self.0.applied_index.send_replace(index);
            if let Some(responder) = responder {
                responder.send(response.map_or_else(Bytes::new, |response| encode_message(&response).into()));
            }
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    /// No entry is applied during this call, so it only clones the state. The builder runs once, in another task.
    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder<M> {
        *self.0.growth.lock() = LogGrowth::default();
        let store = self.clone();
        let state = process::run_blocking(move || store.0.state.read().clone()).await;
        SnapshotBuilder { store: self.clone(), state }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, encoded: Bytes) -> io::Result<()> {
        let LoadedSnapshot { state, encoded } =
            process::run_blocking(move || LoadedSnapshot::decode(encoded)).await.map_err(io::Error::other)?;
        self.save_snapshot(Snapshot { meta: meta.clone(), snapshot: encoded }).await;
        self.replace_state(state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.0.snapshot.lock().clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Default, Serialize, Deserialize)]
    struct TextMachine(String);

    impl StateMachine for TextMachine {
        type Command = ();
        type Response = ();

        fn apply(&mut self, _: u64, (): (), _: &mut Vec<(String, Vec<u8>)>) {}

        fn list_members(&self) -> Vec<Member> {
            Vec::new()
        }
    }

    #[test]
    fn machine_beyond_the_limit_of_one_byte_string_is_restored_in_full() {
        let text = String::from_iter('a'..='z');
        for max_part_bytes in [1, 10, text.len(), text.len() + 1, MAX_LENGTH] {
            let state = AppliedState { machine: TextMachine(text.clone()), ..AppliedState::default() };
            let encoded = state.encode_snapshot(max_part_bytes).snapshot;
            let record: SnapshotRecord = decode_record(1, &encoded).unwrap();
            assert!(record.further_parts.iter().chain([&record.machine]).all(|part| part.len() <= max_part_bytes));
            assert_eq!(LoadedSnapshot::<TextMachine>::decode(encoded).unwrap().state.machine.0, text);
        }
    }
}
