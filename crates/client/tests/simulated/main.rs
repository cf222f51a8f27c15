//! The clients against real nodes in the deterministic simulation. Durations are simulated, so they do not depend on
//! the machine.

mod audit;
mod backfill;
mod background_download;
mod charges;
mod compatibility;
mod downloads;
mod early_upload;
mod failover;
mod known_accounts;
mod lateness;
mod shared_budget;
mod slow_leader;
mod slow_nodes;
mod stored_state;
mod submissions;
mod upload_window;
mod workload;
