//! The `[agent]` section of a site's kit. See docs/site-guide.md.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::Hash;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AgentConfig {
    /// The interpreter that has the moefed package. By default the `python3` beside the agent's binary or on the PATH.
    pub python: Option<PathBuf>,
    /// Replaces PyPI.
    pub index_url: Option<String>,
    /// Has wheels. Without `index_url`, it is their only source.
    pub wheel_directory: Option<PathBuf>,
    /// Holds the built environments. By default it is in `state_directory`. Agents may share it.
    pub environment_directory: Option<PathBuf>,
    /// Gives packages the GPUs' devices, and so exposes their driver to them.
    #[serde(skip_serializing_if = "crate::is_default")]
    pub allow_gpu: bool,
    /// The most that one study's program may store.
    pub max_state_bytes: Option<u64>,
    /// Maps the names that packages use to files or directories.
    #[serde(skip_serializing_if = "crate::is_default")]
    pub datasets: BTreeMap<String, PathBuf>,
    /// Present only in the kit that the agent writes for a sandbox.
    pub broker: Option<BrokerConfig>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BrokerConfig {
    /// The agent's release. The messages on `socket` are specific to it.
    pub release: String,
    pub socket: PathBuf,
    pub package_hash: Hash,
}

impl AgentConfig {
    pub(crate) fn resolve_paths(&mut self, directory: &Path) {
        let optional_paths = [&mut self.python, &mut self.wheel_directory, &mut self.environment_directory];
        for path in optional_paths.into_iter().flatten().chain(self.datasets.values_mut()) {
            *path = directory.join(&*path);
        }
    }
}
