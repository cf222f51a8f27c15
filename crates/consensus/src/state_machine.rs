//! What an application implements to be replicated.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, serde::Deserialize)]
pub struct Member {
    pub node_id: u32,
    pub peer_address: String,
    pub is_voter: bool,
}

/// A deterministic state machine. Its serialized form is the snapshot.
pub trait StateMachine: Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Must be idempotent: a proposal that is retried across a leader change can be applied twice.
    type Command: Clone + Debug + Serialize + DeserializeOwned + Send + Sync;
    type Response: Clone + Debug + Serialize + DeserializeOwned + Send + Sync;

    /// Applies `command`. Each `(key, value)` pushed to `archive` is stored permanently, outside the state.
    fn apply(&mut self, log_index: u64, command: Self::Command, archive: &mut Vec<(String, Vec<u8>)>)
    -> Self::Response;

    /// Returns the desired membership, to which the leader converges. A list without a voter changes nothing.
    fn list_members(&self) -> Vec<Member>;
}
