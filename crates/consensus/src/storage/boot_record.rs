//! Evidence that the directory is the one that the previous process left, so that this one has forgotten no promise.
//!
//! The record names the ballot and the end of the log on the disk, and is updated before either is promised. It is
//! kept in the machine's memory: an image of the disk does not contain it, and a reboot removes it.

use std::sync::Arc;

use moefed_platform::{FileSystem, process};
use moefed_record::{decode_record, encode_record};
use serde::{Deserialize, Serialize};

use super::log_state::LogState;
use crate::ConsensusConfig;
use crate::raft_types::{Ballot, LogId};

const FORMAT_VERSION: u32 = 1;

/// Two logs of one incarnation that end at the same id are equal.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Promises {
    incarnation_id: u64,
    ballot: Option<Ballot>,
    last_log_id: Option<LogId>,
}

impl Promises {
    pub fn from_log(state: &LogState) -> Self {
        let hard_state = &state.hard_state;
        Self {
            incarnation_id: hard_state.incarnation_id,
            ballot: hard_state.ballot,
            last_log_id: state.get_last_log_id(),
        }
    }
}

pub(super) struct BootRecord {
    file_system: Arc<dyn FileSystem>,
    name: String,
    /// The states of the disk that cover every promise: none below the floor, and two while a frame is written.
    states: Vec<Promises>,
}

impl BootRecord {
    /// Voids the record of the previous process unless it names `state`.
    pub fn load(file_system: Arc<dyn FileSystem>, config: &ConsensusConfig, state: &LogState) -> Self {
        let name = format!("ledger-{}-{}", config.cluster_id, config.peer_address);
        let encoded = file_system.read_boot_record(&name).unwrap_or_default();
        let states: Vec<Promises> = decode_record(FORMAT_VERSION, &encoded).unwrap_or_default();
        let promises = Some(Promises::from_log(state)).filter(|it| state.hard_state.is_complete && states.contains(it));
        let record = Self { file_system, name, states: Vec::from_iter(promises) };
        record.write_states();
        record
    }

    pub fn is_valid(&self) -> bool {
        !self.states.is_empty()
    }

    /// Precedes the write of a frame, which a crash may interrupt at any point.
    pub fn add_pending_state(&mut self, promises: Promises) {
        if self.is_valid() && !self.states.contains(&promises) {
            self.states.push(promises);
            self.write_states();
        }
    }

    /// Follows the write of a frame, and precedes every message that depends on it.
    pub fn set_durable_state(&mut self, promises: Promises) {
        if self.states != [promises] {
            self.states = vec![promises];
            self.write_states();
        }
    }

    /// This is a write to memory, so it does not block.
    fn write_states(&self) {
        if let Err(error) = self.file_system.write_boot_record(&self.name, &encode_record(FORMAT_VERSION, &self.states))
        {
            process::abort_process(&format!("cannot replace or remove the boot record {}: {error}", self.name));
        }
    }
}
