//! Every source of nondeterminism that node and client code may use.
//!
//! Code above this crate spawns tasks, reads the wall clock and draws random numbers through [`process`], reaches the
//! disk through [`FileSystem`] and the network through [`Transport`], and measures time with `tokio::time`. The same
//! code therefore runs on an operating system and in the deterministic simulation.

mod boot_records;
mod config;
pub mod file_system;
mod hedging;
pub mod https;
pub mod log_queue;
mod os_file_system;
pub mod process;
#[cfg(feature = "simulation")]
pub mod simulation;
mod stall_detector;
pub mod transport;

pub use config::{ConfigError, load_config};
pub use file_system::{File, FileSystem, OpenMode};
pub use hedging::run_hedged_attempts;
pub use https::{HttpsOptions, HttpsSetupError, HttpsTransport, Link, LinkShape};
pub use os_file_system::{OsFileSystem, raise_open_file_limit};
pub use stall_detector::StallDetector;
pub use transport::{Lane, MaxConnectionCount, TransferProgress, Transport, TransportError};
