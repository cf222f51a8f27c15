//! Turns chunks into the weights of the next version, as a [`moefed_protocol::plan::RoundPlan`] prescribes.
//!
//! A chunk passes through `intake` (validation), `sums` (its stripe's running sum), `publisher` (the new weights) and
//! `agreement` (a majority of equal hashes). Everything in memory here can be rebuilt from a plan and the stored blobs.

mod agreement;
mod closing_weights;
mod decoding;
mod intake;
mod new_weights;
mod publisher;
mod reconciliation;
mod sums;

pub use agreement::collect_round_hashes;
pub use closing_weights::ClosingWeights;
pub use intake::{ChunkMagnitudes, Intake};
pub use new_weights::{MergeBuffers, NewWeights};
pub use publisher::{Publisher, REPORT_HASHES};
pub use sums::RunningSums;
