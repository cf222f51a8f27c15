//! A replicated state machine on Raft that tolerates empty, rolled-back and corrupt disks on a minority of voters.
//!
//! [`Consensus`] is the handle. A command travels from `forwarding` to the leader, through openraft and `network` to
//! the `receiver` of every node, and into `storage`. A process takes no part in Raft until `recovery` has bounded what
//! its predecessor may have promised. Each of these has its own type and state, and they share only `local_raft`.

mod archive_repair;
mod config;
mod consensus;
mod creation;
mod election;
mod error;
mod forwarding;
mod leader_probe;
mod leader_tracker;
mod local_raft;
mod membership;
mod methods;
mod network;
mod pipeline;
mod proposal_queue;
mod raft_types;
mod read_barrier;
mod receiver;
mod recovery;
mod report;
mod runtime;
mod state_machine;
mod storage;
mod unreadable_ledger;

pub use config::{ConsensusConfig, MAX_COMMAND_BYTES, MAX_PEER_BODY_BYTES, Tuning};
pub use consensus::{Consensus, ConsensusStatus};
pub use error::ConsensusError;
pub use state_machine::{Member, StateMachine};
pub use storage::ArchiveStatus;
