//! Runs workloads against real node processes, records what every client sent and received, and checks that history.
//!
//! A run has three roles: the `site` processes, the supervisor of the `nodes`, and the `observer`. [`local`] runs them
//! all on one machine, and [`distributed`] runs each by itself. They write a [`history`], from which [`verification`]
//! and [`report`] derive the result.

pub mod demo;
pub mod distributed;
pub mod history;
pub mod local;
mod node_load;
mod nodes;
mod observer;
mod progress;
mod random;
pub mod report;
pub mod share;
pub mod site;
pub mod synthetic;
pub mod verification;
pub mod workload;
pub mod zones;

pub use nodes::usage::{Usage, read_usage};
