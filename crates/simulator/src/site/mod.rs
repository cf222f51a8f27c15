//! Simulated sites. Each runs the real client over a throttled link, in a process that it may share.
//!
//! The supervisor writes a line of [`SitePlan`]s to the process's standard input, and an empty line when the run starts.
//! The process writes an empty line once all are connected, and then one history event per line. It exits when its
//! standard input closes, so it never outlives the supervisor.

mod planning;
mod private_round;
mod process;
mod rounds;
mod supervisor;
mod training;
mod transport;

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use moefed_protocol::api::WeightsFormat;
use moefed_protocol::{Encoding, Version};
use serde::{Deserialize, Serialize};

pub(crate) use planning::SitePlanner;
pub use process::run_site_process;
pub(crate) use supervisor::SiteGroup;
pub use supervisor::SiteOptions;

use crate::history::{Event, SiteEvent, SubmissionKey};
use crate::workload::{ModelShape, SiteLink, WorkloadSubmission};
use crate::zones::RemoteNodes;

#[derive(Serialize, Deserialize)]
struct SitePlan {
    config_path: PathBuf,
    seed: u64,
    is_private: bool,
    model: ModelShape,
    round_seconds: f64,
    link: SiteLink,
    remote_nodes: RemoteNodes,
    encoding: Encoding,
    weights_format: WeightsFormat,
    timeout: Duration,
    /// The remaining submissions, each with its round.
    submissions: Vec<(Version, WorkloadSubmission)>,
    /// The first submission is already in the spool, because the previous process crashed during its upload.
    is_resuming: bool,
    /// The first submission is repeated after a crash, and so keeps all its experts.
    has_crashed: bool,
}

/// Sends a line to the supervisor, or exits if that has gone.
fn emit_line(line: &str) {
    if writeln!(std::io::stdout(), "{line}").is_err() {
        moefed_platform::process::exit_process(1);
    }
}

fn emit_event(key: SubmissionKey, event: SiteEvent) {
    emit_line(&serde_json::to_string(&Event::Site(key, event)).expect("an event has string or integer keys only"));
}
