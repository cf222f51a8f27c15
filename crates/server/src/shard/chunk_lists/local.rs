//! The chunk lists that this node keeps.
//!
//! Invariants:
//! - Every entry is that of the manifest with the list's id, so entries from any source and of any age can be merged.
//! - A list stays while its submission is pending or its round is unpublished. It may arrive before the ledger's entry,
//!   for at most [`MAX_UNREGISTERED_COUNT`] submissions of each site.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;

use moefed_ledger::{Ledger, SubmissionLookup};
use moefed_platform::FileSystem;
use moefed_protocol::limits::MAX_PENDING_PER_BASE;
use moefed_protocol::{ChunkInfo, SubmissionId, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::files::{ChunkList, ListFiles};

const MAX_UNREGISTERED_COUNT: usize = 2 * MAX_PENDING_PER_BASE;

/// What [`Ledger::look_up_submission`] needs.
#[derive(Clone, Serialize, Deserialize)]
pub struct SubmissionKey {
    pub id: SubmissionId,
    pub site: String,
    pub base_version: Version,
}

#[derive(Default)]
struct State {
    lists: BTreeMap<SubmissionId, ChunkList>,
    /// By site, the latest lists whose begins this node may have yet to apply.
    unregistered: BTreeMap<String, VecDeque<(SubmissionId, Version)>>,
    /// The lists that differ from their files.
    changed_ids: BTreeSet<SubmissionId>,
}

pub struct LocalChunkLists {
    state: Mutex<State>,
    files: ListFiles,
    change: Notify,
}

/// Returns whether a site may still have to upload a chunk of the submission.
pub(super) fn is_unpublished(ledger: &Ledger, id: &SubmissionId) -> bool {
    ledger.get_submission(id).is_some_and(|record| record.round.is_none_or(|it| it > ledger.get_latest_version()))
}

impl LocalChunkLists {
    /// `directory` is created by the first write.
    pub async fn open(file_system: Arc<dyn FileSystem>, directory: PathBuf) -> Self {
        let files = ListFiles { file_system, directory };
        let state = Mutex::new(State { lists: files.read_lists().await, ..State::default() });
        Self { state, files, change: Notify::new() }
    }

    pub(super) fn get_list(&self, id: SubmissionId) -> ChunkList {
        self.state.lock().lists.get(&id).cloned().unwrap_or_default()
    }

    pub(in crate::shard) fn add_entries(&self, key: &SubmissionKey, chunks: &[ChunkInfo]) {
        let state = &mut *self.state.lock();
        let unregistered = state.unregistered.entry(key.site.clone()).or_default();
        unregistered.retain(|(id, _)| *id != key.id);
        unregistered.push_front((key.id, key.base_version));
        unregistered.truncate(MAX_UNREGISTERED_COUNT);
        let list = state.lists.entry(key.id).or_default();
        let mut merged = [list, chunks].concat();
        merged.sort_by_key(|chunk| chunk.stripe);
        merged.dedup();
        if merged.len() > list.len() {
            *list = merged.into();
            state.changed_ids.insert(key.id);
            self.change.notify_one();
        }
    }

    /// `ledger` must have every entry that this node applied before its start.
    pub(super) fn release_lists(&self, ledger: &Ledger) {
        let State { lists, unregistered, changed_ids } = &mut *self.state.lock();
        unregistered.retain(|site, keys| {
            keys.retain(|(id, base)| ledger.look_up_submission(site, *id, *base) == SubmissionLookup::Unknown);
            !keys.is_empty()
        });
        let unregistered_ids = BTreeSet::from_iter(unregistered.values().flatten().map(|(id, _)| id));
        for (id, _) in lists.extract_if(.., |id, _| !is_unpublished(ledger, id) && !unregistered_ids.contains(id)) {
            changed_ids.insert(id);
            self.change.notify_one();
        }
    }

    /// Never returns.
    pub(super) async fn run_writes(&self) {
        loop {
            self.change.notified().await;
            let changes = {
                let State { lists, changed_ids, .. } = &mut *self.state.lock();
                Vec::from_iter(std::mem::take(changed_ids).into_iter().map(|id| (id, lists.get(&id).cloned())))
            };
            self.files.write_changes(changes).await;
        }
    }
}
