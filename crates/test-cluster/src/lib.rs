//! The harness of the tests that run in the deterministic simulation.
//!
//! [`TestCluster`] runs whole nodes, with an operator and sites, on [`Hosts`], which also run a single component. Node
//! `i` is the host `node-i`, and each account's token is its name. The fixture in `crates/client/tests/data` holds
//! these names, so they must not change.

mod cluster;
mod config;
mod hosts;
mod link;
mod logging;
mod requests;
mod site;
mod status;
mod study;
mod workload;

pub use cluster::{ClusterOptions, TestCluster, get_test_seed, read_predecessor, run_with_cluster};
pub use config::*;
pub use hosts::{HostedNode, Hosts};
pub use link::{Fault, TestLink};
pub use logging::{install_log_subscriber, write_log_prefix};
pub use requests::{Reply, TestNode, build_request, serve_node};
pub use site::{TestSite, list_site_receipts};
pub use status::wait_until_ready;
pub use study::TestStudy;
pub use workload::*;
