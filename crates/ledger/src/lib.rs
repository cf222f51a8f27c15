//! The ledger: the cluster's only source of truth, as a pure state machine.
//!
//! [`Ledger::apply`] performs no I/O and reads no clock, so every node that applies the same commands holds the same
//! state. A command that fails changes nothing, and a command that is applied twice takes effect once. The state is
//! bounded, apart from a few bytes for each operator's action: whatever else must be kept permanently leaves it as an
//! [`archive`] record.

mod accounts;
mod actions;
pub mod archive;
mod archive_index;
mod automatic_reservations;
mod backup;
mod best_version;
mod command;
mod enrolment;
mod evaluations;
mod feature_level;
mod invariants;
mod legacy_releases;
mod manifests;
mod members;
mod merged_noise;
mod metric_records;
mod nodes;
mod outlier_rule;
mod outlier_window;
mod outliers;
mod packages;
mod participation;
pub mod placement;
pub mod plan;
pub mod planner;
mod privacy;
mod ranked_sizes;
mod receipts;
mod reservations;
mod restore;
mod retention;
mod rounds;
mod shared;
mod staleness;
mod state;
mod storage;
mod studies;
mod study;
mod submissions;
mod timelines;
mod training_configs;
mod version_series;
mod voters;

pub use automatic_reservations::SMALL_SITE_FACTOR;
pub use command::{Command, Operation, Outcome, Response};
pub use members::create_study_error;
pub use merged_noise::NoiseEstimator;
pub use nodes::{NodeRecord, NodeState};
pub use participation::MAX_REFUSALS_PER_ROUND;
pub use receipts::{BaseHistory, MAX_REFUSALS_PER_BASE, MAX_UNKNOWN_BASE_COUNT, SubmissionLookup};
pub use rounds::Round;
pub use staleness::MAX_INDEXED_REFUSAL_COUNT;
pub use state::Ledger;
pub use storage::{NodeStorage, ReleaseCounts, count_stripe_bytes};
pub use submissions::SubmissionRecord;
