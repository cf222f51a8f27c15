//! The output of the last run that failed with access to the data set, and the hospital's release of it.
//!
//! [`FailureLogs::build_report`] is the only way from an agent's state to its report. It adds such output only from the
//! file that a release writes, so a later failure needs a release of its own.

use std::path::PathBuf;
use std::sync::Arc;

use moefed_platform::FileSystem;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::Hash;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::site_state::{AgentReport, AgentState, LogSource, LogText, SiteLog, SiteState};
use moefed_record::{decode_record, encode_record};
use serde::{Deserialize, Serialize};

use crate::error::read_optional_file;
use crate::{PackageError, Result};

const RECORD_FORMAT: u32 = 1;
const FAILURE_FILE: &str = "last-failure";
const RELEASES_FILE: &str = "releases";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureLog {
    pub package_hash: Hash,
    /// The time of the failure or, in a release, of that.
    pub time_ms: u64,
    pub text: LogText,
}

impl FailureLog {
    /// Identifies the text that the hospital has read, since the agent may replace it at any time.
    pub fn compute_id(&self) -> String {
        format!("{:.12}", Hash::compute(&[&self.package_hash.0, self.text.as_str().as_bytes()].concat()))
    }
}

#[derive(Clone)]
pub struct FailureLogs {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
}

impl FailureLogs {
    pub fn new(config: &SiteConfig, file_system: Arc<dyn FileSystem>) -> Self {
        Self { file_system, directory: config.get_study_directory().join("failures") }
    }

    /// The output stays at the site.
    pub fn record_failure(&self, package_hash: Hash, output: &[u8]) -> Result<()> {
        let log = FailureLog { package_hash, time_ms: get_unix_millis(), text: LogText::from_output(output) };
        self.write_record(FAILURE_FILE, &log)
    }

    pub fn read_last_failure(&self) -> Result<Option<FailureLog>> {
        self.read_record(FAILURE_FILE)
    }

    /// Lets the agent send `log` while its package has the state `failed`.
    pub fn release_log(&self, log: &FailureLog) -> Result<()> {
        let mut releases = self.list_releases()?;
        releases.push(FailureLog { time_ms: get_unix_millis(), ..log.clone() });
        self.write_record(RELEASES_FILE, &releases)
    }

    /// Returns every log that the hospital has released, oldest first.
    pub fn list_releases(&self) -> Result<Vec<FailureLog>> {
        self.read_record(RELEASES_FILE).map(Option::unwrap_or_default)
    }

    pub fn build_report(&self, package_hash: Option<Hash>, state: &AgentState) -> Result<AgentReport> {
        let create_log = |source, text: &LogText| Some(SiteLog { source, text: text.clone() });
        let (state, log) = match state {
            AgentState::AwaitingApproval => (SiteState::AwaitingApproval, None),
            AgentState::Installing => (SiteState::Installing, None),
            AgentState::Ready => (SiteState::Ready, None),
            AgentState::Withheld => (SiteState::Withheld, None),
            AgentState::InstallationFailed(text) => (SiteState::Failed, create_log(LogSource::Installation, text)),
            AgentState::SyntheticRunFailed(text) => (SiteState::Failed, create_log(LogSource::SyntheticRun, text)),
            AgentState::Failed => {
                let release = self.list_releases()?.into_iter().rfind(|log| Some(log.package_hash) == package_hash);
                (SiteState::Failed, release.and_then(|log| create_log(LogSource::Released, &log.text)))
            }
        };
        Ok(AgentReport { state, package_hash, log })
    }

    /// A damaged record reads as absent, which releases nothing.
    fn read_record<T: serde::de::DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let record = read_optional_file(&*self.file_system, &self.directory.join(name))?;
        Ok(record.and_then(|record| decode_record(RECORD_FORMAT, &record).ok()))
    }

    fn write_record(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.file_system.create_directory(&self.directory).map_err(PackageError::wrap_io(&self.directory))?;
        let (path, record) = (self.directory.join(name), encode_record(RECORD_FORMAT, value));
        self.file_system.write_file_atomically(&path, &record).map_err(PackageError::wrap_io(&path))
    }
}
