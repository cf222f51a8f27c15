//! Runs the binary, and tracks the model that a cluster must publish.

mod browser;
mod cluster;
mod command;
mod model;
mod request;

pub use browser::Browser;
pub use cluster::{Submission, TestCluster};
pub use command::{BINARY, Background, Moefed, wait_until};
pub use model::{EXPERT_COUNT, Model};
pub use request::send_request;
