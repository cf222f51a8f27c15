//! The files of the directory's record of the cluster, from which a restore learns what followed its backup.
//!
//! ```text
//! authority/history/NUMBER-ID.json           an entry: a confirmed action, a restore, or neither
//! authority/history/level-N/NUMBER-ID.json   the same, with the fields of feature level N
//! authority/history/sent/NUMBER-ID.json      the entry's action from before it was sent, with its incarnation and study
//! authority/history/logs/VERSION.json        the copy of the action log of the incarnation that began with VERSION
//! ```
//!
//! Each entry has files of its own, so concurrent commands need no lock for them. After a rollback, an earlier release
//! reads the entries up to its level.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use moefed_client::{
    ActionLogCopy, Admin, ClientError, ClientOptions, HistoryEntry, HistoryStore, OperatorHistory, SentAction,
};
use moefed_protocol::admin::{ActionRecord, AdminAction};
use moefed_protocol::config::ConfigFormat;
use moefed_protocol::{FeatureLevel, RequiredLevel, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Deployment;
use crate::deployment::{find_deployment_directory, get_authority_directory};
use crate::files::{create_inherited_directory, read_input, write_private_file};

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    format: ConfigFormat,
    action: Option<ActionRecord>,
    restored_version: Option<Version>,
}

struct HistoryDirectory {
    deployment_directory: PathBuf,
    path: PathBuf,
}

/// Opens the client of `config_path`. If that file is in a deployment directory, the client maintains its history.
pub fn connect_admin(config_path: &Path, options: ClientOptions) -> Result<Admin> {
    let (admin, directory) = (Admin::connect(config_path, options)?, find_deployment_directory(config_path));
    let is_provisioned = Deployment::is_provisioned(&directory);
    Ok(if is_provisioned { admin.with_history(Arc::new(HistoryDirectory::new(&directory))) } else { admin })
}

/// Returns whether this user is root or owns the deployment directory of `config_path`. The owner could not read the
/// files of any other user.
pub fn can_update_history(config_path: &Path) -> bool {
    let metadata = get_authority_directory(&find_deployment_directory(config_path)).metadata();
    metadata.is_ok_and(|metadata| [0, metadata.uid()].contains(&rustix::process::geteuid().as_raw()))
}

/// Returns the files of `directory` whose names begin with a number, sorted by that number.
fn list_numbered_files(directory: &Path) -> Result<Vec<(u64, PathBuf)>> {
    let mut files = Vec::new();
    if directory.try_exists()? {
        for entry in fs::read_dir(directory).with_context(|| format!("cannot list {directory:?}"))? {
            let entry = entry?;
            let number = entry.file_name().to_str().and_then(|name| name.split_once(['-', '.'])?.0.parse::<u64>().ok());
            files.extend(number.map(|number| (number, entry.path())));
        }
    }
    files.sort();
    Ok(files)
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_slice(&read_input(path)?).with_context(|| format!("invalid record {path:?}"))
}

fn write_entry(path: &Path, entry: &Entry) -> Result<()> {
    // The file that makes the entry visible is written last.
    for level in iterate_levels(entry.action.get_required_level()) {
        let entry = Entry { action: entry.action.clone().and_then(|record| restrict_record(record, level)), ..*entry };
        write_private_file(&get_level_path(path, level), serde_json::to_vec(&entry)?)?;
    }
    Ok(())
}

fn read_entry(path: &Path) -> Result<HistoryEntry> {
    if get_sent_path(path).try_exists()? {
        return read_json(&get_sent_path(path)).map(HistoryEntry::Sent);
    }
    let mut level_paths = iterate_levels(FeatureLevel::LATEST).map(|level| get_level_path(path, level));
    let entry: Entry = read_json(level_paths.find(|path| path.exists()).as_deref().unwrap_or(path))?;
    let restore = entry.restored_version.map(HistoryEntry::Restore);
    Ok(entry.action.map(HistoryEntry::Unpositioned).or(restore).unwrap_or(HistoryEntry::Empty))
}

/// Yields the levels from `highest_level` down to 2, which is the first with a history.
fn iterate_levels(highest_level: FeatureLevel) -> impl Iterator<Item = FeatureLevel> {
    (2..=u32::from(highest_level).max(2)).rev().map(FeatureLevel::negotiate_level)
}

fn get_level_path(entry_path: &Path, level: FeatureLevel) -> PathBuf {
    match entry_path.file_name().filter(|_| level > FeatureLevel::V2) {
        Some(name) => entry_path.with_file_name(format!("level-{level}")).join(name),
        None => entry_path.into(),
    }
}

fn get_sent_path(entry_path: &Path) -> PathBuf {
    entry_path.with_file_name("sent").join(entry_path.file_name().unwrap_or_default())
}

fn restrict_record(mut record: ActionRecord, level: FeatureLevel) -> Option<ActionRecord> {
    if let AdminAction::UpdateSettings { settings } = &mut record.action {
        *settings = settings.restrict_to(level);
    }
    (record.get_required_level() <= level).then_some(record)
}

impl HistoryDirectory {
    fn new(directory: &Path) -> Self {
        Self { deployment_directory: directory.into(), path: get_authority_directory(directory).join("history") }
    }

    /// Returns the path of the entry with `id`, or that of a new last entry.
    fn find_entry_path(&self, id: u64) -> Result<PathBuf> {
        let (entries, suffix) = (list_numbered_files(&self.path)?, format!("-{id:016x}.json"));
        let next_number = entries.last().map_or(0, |(number, _)| number + 1);
        let existing =
            entries.into_iter().map(|(_, path)| path).rfind(|path| path.to_string_lossy().ends_with(&suffix));
        Ok(existing.unwrap_or_else(|| self.path.join(format!("{next_number:08}{suffix}"))))
    }

    fn get_logs_path(&self) -> PathBuf {
        self.path.join("logs")
    }

    fn get_log_path(&self, incarnation: Version) -> PathBuf {
        self.get_logs_path().join(format!("{incarnation}.json"))
    }

    /// Orders the updates of the logs and of the nodes' bootstrap token.
    fn lock_logs(&self) -> Result<fs::File> {
        create_inherited_directory(&self.get_logs_path())?;
        let directory = fs::File::open(self.get_logs_path())?;
        directory.lock()?;
        Ok(directory)
    }

    /// Returns the history without its nodes, which the inventory has.
    fn read_files(&self) -> Result<OperatorHistory> {
        let logs = list_numbered_files(&self.get_logs_path())?.into_iter();
        Ok(OperatorHistory {
            logs: logs.map(|(version, path)| Ok((Version(version), read_json(&path)?))).collect::<Result<_>>()?,
            entries: list_numbered_files(&self.path)?
                .iter()
                .map(|(_, path)| read_entry(path))
                .collect::<Result<_>>()?,
            nodes: Vec::new(),
        })
    }

    fn access_files<T>(&self, access: impl FnOnce() -> Result<T>) -> moefed_client::Result<T> {
        access().map_err(|error| ClientError::Storage {
            path: self.path.clone(),
            cause: std::io::Error::other(format!("{error:#}")),
        })
    }
}

impl HistoryStore for HistoryDirectory {
    fn write_action(&self, sent: &SentAction) -> moefed_client::Result<()> {
        self.access_files(|| {
            let (path, is_confirmed) = (self.find_entry_path(sent.record.request_id)?, sent.deadline_ms.is_none());
            write_private_file(&get_sent_path(&path), serde_json::to_vec(sent)?)?;
            write_entry(&path, &Entry { action: is_confirmed.then(|| sent.record.clone()), ..Entry::default() })?;
            if is_confirmed {
                let _lock = self.lock_logs()?;
                Deployment::open(&self.deployment_directory)?.update_bootstrap_token()?;
            }
            Ok(())
        })
    }

    fn remove_action(&self, request_id: u64) -> moefed_client::Result<()> {
        self.access_files(|| Ok(fs::remove_file(get_sent_path(&self.find_entry_path(request_id)?))?))
    }

    fn count_entries(&self) -> moefed_client::Result<usize> {
        self.access_files(|| Ok(list_numbered_files(&self.path)?.len()))
    }

    fn read_log(&self, incarnation: Version) -> moefed_client::Result<Option<ActionLogCopy>> {
        let path = self.get_log_path(incarnation);
        self.access_files(|| path.try_exists()?.then(|| read_json(&path)).transpose())
    }

    fn read_history(&self) -> moefed_client::Result<OperatorHistory> {
        self.access_files(|| self.read_files())
    }

    fn write_log(&self, incarnation: Version, log: &ActionLogCopy) -> moefed_client::Result<()> {
        self.access_files(|| {
            let _lock = self.lock_logs()?;
            let stored = self.read_log(incarnation)?.unwrap_or_default();
            if log.can_replace(&stored) {
                let provisioned_accounts = if log.accounts == stored.accounts {
                    stored.provisioned_accounts
                } else {
                    Deployment::open(&self.deployment_directory)?.list_accounts()
                };
                let log = ActionLogCopy { provisioned_accounts, ..log.clone() };
                write_private_file(&self.get_log_path(incarnation), serde_json::to_vec(&log)?)?;
            }
            if log.records != stored.records || log.accounts != stored.accounts {
                Deployment::open(&self.deployment_directory)?.update_bootstrap_token()?;
            }
            Ok(())
        })
    }
}

impl Deployment {
    pub fn record_restore(&self, version: Version) -> Result<()> {
        let path = HistoryDirectory::new(&self.directory).find_entry_path(rand::random())?;
        write_entry(&path, &Entry { restored_version: Some(version), ..Entry::default() })
    }

    pub fn read_history(&self) -> Result<OperatorHistory> {
        let nodes = self.inventory.nodes.values().cloned().collect();
        Ok(OperatorHistory { nodes, ..HistoryDirectory::new(&self.directory).read_files()? })
    }
}
