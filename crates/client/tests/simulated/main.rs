//! The clients against real nodes in the deterministic simulation. Durations are simulated, so they do not depend on
//! the machine.

// The layout of a node's consensus task is deeper than the default limit.
#![recursion_limit = "256"]

mod audit;
mod cluster;
mod downloads;
mod failover;
mod link;
mod submissions;
