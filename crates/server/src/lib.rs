//! A node: its copy of the ledger, its shard replicas, and the two routers that serve them.
//!
//! A client's request passes through `api` (authentication, `admission`, a handler) to `replicated_ledger` or to the
//! shard. Other nodes' requests enter through `peer`. On the ledger leader, `controller` closes and publishes rounds
//! and keeps `cluster_view` and the placement current. Each study has its own instance of all these, which
//! `studies` starts. `runtime` alone touches the operating system directly.

mod admission;
mod api;
mod certificates;
mod cgroup;
mod cluster_ledger;
mod cluster_view;
mod connection_limit;
mod controller;
mod dashboard;
mod data_path;
mod digest;
mod divergence;
mod error;
mod expert_advice;
mod failure_detector;
mod fencing;
mod hold_grants;
mod hold_requests;
mod idle_sites;
mod links;
mod load;
mod memory_limit;
mod metrics;
mod node;
mod peer;
mod peer_filter;
mod probes;
mod problems;
mod replicated_ledger;
mod request_metrics;
mod response_cache;
mod round_trips;
mod runtime;
mod shard;
mod shutdown;
mod site_states;
mod slow_nodes;
mod startup;
mod status;
mod studies;
mod upload_activity;

pub use api::build_openapi;
pub use error::NodeError;
pub use runtime::run_node;
pub use shard::{DownloadRequest, LedgerView, LocalChunkLists, Shard, ShardStorage, SubmissionKey};
pub use startup::{Node, NodeTuning};
