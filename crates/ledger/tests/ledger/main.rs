//! Tests of the ledger through its commands alone.

mod administration;
mod eviction;
mod feature_levels;
mod harness;
mod outliers;
mod placement;
mod plans;
mod properties;
mod recorded_logs;
mod retention;
mod rounds;
mod verdicts;
