//! The directory's own record of actions and restores, from which a restore learns what followed its backup.
//!
//! Each entry is a file of its own in `authority/history`, so concurrent commands need no lock.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use moefed_client::{Event, Observer, OperatorHistory};
use moefed_protocol::Version;
use moefed_protocol::admin::{ActionRecord, AdminAction};
use moefed_protocol::config::ConfigFormat;
use serde::{Deserialize, Serialize};

use crate::Deployment;
use crate::deployment::{find_deployment_directory, get_authority_directory};
use crate::files::{read_input, write_private_file};

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    format: ConfigFormat,
    action: Option<ActionRecord>,
    restored_version: Option<Version>,
}

fn get_history_directory(directory: &Path) -> PathBuf {
    get_authority_directory(directory).join("history")
}

/// Returns each entry's sequence number and path, oldest first.
fn list_entries(directory: &Path) -> Result<Vec<(u64, PathBuf)>> {
    let (path, mut entries) = (get_history_directory(directory), Vec::new());
    if path.try_exists()? {
        for entry in fs::read_dir(&path).with_context(|| format!("cannot list {path:?}"))? {
            let entry = entry?;
            let number = entry.file_name().to_str().and_then(|name| name.split_once('-')?.0.parse::<u64>().ok());
            entries.extend(number.map(|number| (number, entry.path())));
        }
    }
    entries.sort();
    Ok(entries)
}

fn append_entry(directory: &Path, entry: &Entry) -> Result<()> {
    let number = list_entries(directory)?.last().map_or(0, |(number, _)| number + 1);
    let name = format!("{number:08}-{:08x}.json", rand::random::<u32>());
    write_private_file(&get_history_directory(directory).join(name), serde_json::to_vec(entry)?)
}

/// Records a client's actions in the deployment directory of its configuration, if it is in one.
pub struct ActionRecorder {
    pub admin_config_path: PathBuf,
}

impl Observer for ActionRecorder {
    fn observe(&self, event: &Event<'_>) {
        let Event::ActionExecuted { record } = *event else { return };
        let directory = find_deployment_directory(&self.admin_config_path);
        // An operator may close every round, and a restore has no use for those records.
        if Deployment::is_provisioned(directory)
            && !matches!(record.action, AdminAction::CloseRound { .. })
            && let Err(error) = append_entry(directory, &Entry { action: Some(record.clone()), ..Entry::default() })
        {
            tracing::error!("the action took effect, but a restore of an earlier backup will not repeat it: {error:#}");
        }
    }
}

impl Deployment {
    pub fn record_restore(&self, version: Version) -> Result<()> {
        append_entry(&self.directory, &Entry { restored_version: Some(version), ..Entry::default() })
    }

    pub fn read_history(&self) -> Result<OperatorHistory> {
        let nodes = self.inventory.nodes.values().cloned().collect();
        let mut history = OperatorHistory { nodes, ..OperatorHistory::default() };
        for (_, path) in list_entries(&self.directory)? {
            let entry: Entry =
                serde_json::from_slice(&read_input(&path)?).with_context(|| format!("invalid record {path:?}"))?;
            history.actions.extend(entry.action);
            history.restored_version = history.restored_version.max(entry.restored_version.unwrap_or_default());
        }
        Ok(history)
    }
}
