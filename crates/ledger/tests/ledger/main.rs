//! Tests of the ledger through its commands alone.

mod administration;
mod automatic_reservations;
mod enrolment;
mod evaluations;
mod eviction;
mod feature_levels;
mod harness;
mod instructions;
mod late_refusals;
mod outliers;
mod packages;
mod participation;
mod placement;
mod plans;
mod privacy;
mod properties;
mod random_commands;
mod recorded_logs;
mod replica_sets;
mod restore;
mod retention;
mod rounds;
mod storage;
mod studies;
mod study;
mod verdicts;
