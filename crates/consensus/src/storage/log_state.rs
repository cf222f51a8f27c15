//! The contents of the log in memory, and the changes to it that the segments record.

use std::collections::BTreeMap;

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use crate::raft_types::{Ballot, Entry, LogId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct HardState {
    /// The highest ballot that this node has promised.
    pub ballot: Option<Ballot>,
    pub committed: Option<LogId>,
    pub purged: Option<LogId>,
    /// False from the creation of the directory until the log holds all that an earlier directory may have held.
    pub is_complete: bool,
    /// Identifies the creation or restore that began this log. It is zero if release 0.1.0 began it.
    #[serde(default)]
    pub incarnation_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Change {
    Append(Entry),
    TruncateFrom { index: u64 },
}

#[derive(Default)]
pub(super) struct LogState {
    pub hard_state: HardState,
    pub entries: BTreeMap<u64, Entry>,
}

impl LogState {
    pub fn apply_change(&mut self, change: Change) {
        match change {
            Change::Append(entry) => drop(self.entries.insert(entry.log_id.index, entry)),
            Change::TruncateFrom { index } => drop(self.entries.split_off(&index)),
        }
    }

    pub fn remove_purged_entries(&mut self) {
        self.entries = self.entries.split_off(&self.hard_state.purged.next_index());
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.hard_state.purged)
    }

    /// Returns whether the log has no gap and continues the snapshot that ends at `snapshot_log_id`. It does not
    /// after a file was lost, or restored without the others.
    pub fn is_consistent_with(&self, snapshot_log_id: Option<LogId>) -> bool {
        let HardState { ballot, committed, purged, .. } = self.hard_state;
        let is_contiguous = self.entries.keys().zip(purged.next_index()..).all(|(index, expected)| *index == expected);
        let is_same_history = snapshot_log_id
            .is_none_or(|log_id| self.entries.get(&log_id.index).is_none_or(|entry| entry.log_id == log_id));
        let last_log_id = self.get_last_log_id().max(snapshot_log_id);
        is_contiguous
            && is_same_history
            && purged <= snapshot_log_id
            && committed <= last_log_id
            && snapshot_log_id.map(|log_id| log_id.leader_id) <= ballot
    }
}
