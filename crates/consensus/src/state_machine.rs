//! What an application implements to be replicated.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ConsensusError;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, serde::Deserialize)]
pub struct Member {
    pub node_id: u32,
    pub peer_address: String,
    pub is_voter: bool,
}

/// A deterministic state machine. The snapshot is the serialized form of a clone, which must be cheap.
///
/// A node stops at a command or a snapshot that it cannot decode and encode again to the same bytes.
pub trait StateMachine: Clone + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Must be idempotent: a proposal that is retried across a leader change can be applied twice.
    type Command: Clone + Debug + Serialize + DeserializeOwned + Send + Sync;
    type Response: Clone + Debug + Serialize + DeserializeOwned + Send + Sync;

    /// The highest snapshot format that this release reads.
    const LATEST_FORMAT_VERSION: u32 = 1;

    /// Returns the format of this state's snapshot. A release that does not read that format refuses the snapshot.
    fn get_format_version(&self) -> u32 {
        Self::LATEST_FORMAT_VERSION
    }

    /// Fails if a node of an earlier release could not decode `command`. The leader then does not append it.
    fn check_command(&self, _command: &Self::Command) -> Result<(), ConsensusError> {
        Ok(())
    }

    /// Returns a key if the repetitions of `command` may share its entry and its response. Equal keys mark repetitions.
    fn compute_proposal_key(_command: &Self::Command) -> Option<[u8; 32]> {
        None
    }

    /// Applies `command`. Each `(key, value)` pushed to `archive` is stored outside the state, until an empty
    /// value deletes the key.
    fn apply(&mut self, log_index: u64, command: Self::Command, archive: &mut Vec<(String, Vec<u8>)>)
    -> Self::Response;

    /// Returns the desired membership, to which the leader converges. A list without a voter changes nothing.
    fn list_members(&self) -> Vec<Member>;

    /// Returns whether the member has been down for so long that the archive records on it are no longer awaited.
    fn has_member_failed(&self, _node_id: u32) -> bool {
        false
    }
}
