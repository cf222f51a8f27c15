//! Tests of the ledger through its commands alone.

mod administration;
mod harness;
mod placement;
mod properties;
mod rounds;
mod verdicts;
