//! Turns a description of a cluster into the files that its nodes, operators and sites need, and runs local clusters.

mod authority;
mod bootstrap;
mod child_guard;
mod cluster_record;
mod credentials;
pub mod deployment;
pub mod description;
mod description_path;
mod enrolment;
mod files;
mod inventory;
mod invitation_code;
mod invitations;
mod legacy_history;
pub mod local_cluster;
mod node_files;
mod node_process;
mod ports;
pub mod site_list;
mod zone_balance;

pub use bootstrap::Bootstrap;
pub use child_guard::ChildGuard;
pub use cluster_record::LoggedCommand;
pub use credentials::write_site_config;
pub use deployment::{Deployment, LockedDeployment};
pub use description::Description;
pub use invitation_code::InvitationCode;
pub use local_cluster::{LocalCluster, LocalClusterOptions};
pub use node_process::NodeProcess;
pub use ports::PortReservation;
pub use zone_balance::describe_zone_imbalance;

/// An error in a file or an argument that the operator wrote.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InputError(pub String);

/// Returns an [`InputError`] with a formatted message unless `condition` holds.
macro_rules! ensure_input {
    ($condition:expr, $($message:tt)+) => {
        anyhow::ensure!($condition, $crate::InputError(format!($($message)+)))
    };
}
pub(crate) use ensure_input;
