//! The hospital's Python installation. It supplies moefed, which must match the agent, and is the base of every environment.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use moefed_protocol::agent_config::AgentConfig;
use serde::Deserialize;

use crate::sandbox::{Sandbox, find_program};

#[derive(Deserialize)]
pub(crate) struct Interpreter {
    /// Outside any virtual environment.
    pub executable: PathBuf,
    pub version: String,
    prefix: PathBuf,
    pub import_paths: Vec<PathBuf>,
    /// Their versions by name.
    distributions: BTreeMap<String, String>,
}

fn normalize_name(name: &str) -> String {
    name.to_ascii_lowercase().replace(['_', '.'], "-")
}

impl Interpreter {
    pub async fn inspect(config: &AgentConfig) -> Result<Self> {
        let path = config.python.clone().or_else(|| find_program("python3"));
        let path = path.context("python3 is not on the PATH; set agent.python in the kit")?;
        let mut command = tokio::process::Command::new(&path);
        command.args(["-I", "-c", include_str!("inspect_interpreter.py")]).kill_on_drop(true);
        let describe_failure = || format!("cannot use {}; set agent.python in the kit", path.display());
        let result = command.output().await.with_context(describe_failure)?;
        ensure!(result.status.success(), "{}: {}", describe_failure(), String::from_utf8_lossy(&result.stderr).trim());
        serde_json::from_slice(&result.stdout).with_context(describe_failure)
    }

    /// Returns whether the installation satisfies `name==version`. As in PEP 440, 2.8.0+cpu satisfies 2.8.0.
    pub fn satisfies_requirement(&self, name: &str, version: &str) -> bool {
        let name = normalize_name(name);
        let is_match = |(installed_name, installed_version): (&String, &String)| {
            normalize_name(installed_name) == name
                && (installed_version == version || installed_version.split('+').next() == Some(version))
        };
        name == "moefed" || self.distributions.iter().any(is_match)
    }

    pub fn create_sandbox(&self, private_paths: &[PathBuf]) -> Result<Sandbox> {
        let mut sandbox = Sandbox::new(private_paths)?;
        sandbox.mount_existing_paths(&[&self.prefix]);
        let paths = self.import_paths.iter().chain([&self.executable]);
        sandbox.mount_existing_paths(&Vec::from_iter(paths.filter(|path| !path.starts_with(&self.prefix))));
        Ok(sandbox)
    }
}
