//! The ledger directory: `raft-<generation>/` holds the log segments and the snapshot, and `archive/` the permanent
//! records.
//!
//! When the latest generation fails verification, the node starts an empty one and keeps the corrupt one for
//! inspection. A record with a valid checksum that this release cannot read is an error, and nothing is changed.

mod archive;
mod archive_files;
mod archive_inventory;
mod archive_writer;
mod boot_record;
#[cfg(test)]
mod conformance;
mod disk;
mod log_segments;
mod log_state;
mod log_store;
mod state_store;

use std::sync::Arc;

use moefed_platform::{FileSystem, process};
use moefed_record::RecordError;

pub(crate) use self::archive::Archive;
pub use self::archive::ArchiveStatus;
pub(crate) use self::archive_files::RecordHash;
use self::boot_record::BootRecord;
use self::disk::Directory;
use self::log_segments::SegmentWriter;
use self::log_state::LogState;
pub(crate) use self::log_store::LogStore;
use self::state_store::LoadedSnapshot;
pub(crate) use self::state_store::{StateStore, decode_snapshot_meta};
use crate::{ConsensusConfig, ConsensusError, StateMachine};

const GENERATION_PREFIX: &str = "raft-";

pub(crate) struct Storage<M> {
    pub log: LogStore,
    pub state: StateStore<M>,
    pub archive: Archive,
    /// The boot record shows that the log is as the previous process left it.
    pub is_log_verified: bool,
    _directory_lock: Box<dyn Send + Sync>,
}

impl<M: StateMachine> Storage<M> {
    /// With `replaces_unreadable`, a generation with an unreadable file is treated as a corrupt one.
    pub async fn open(
        config: &ConsensusConfig,
        file_system: Arc<dyn FileSystem>,
        replaces_unreadable: bool,
    ) -> Result<Self, ConsensusError> {
        let (own_config, disk) = (config.clone(), file_system.clone());
        let (directory_lock, archive, loaded) = process::run_blocking(move || {
            let root = Directory::open(disk, own_config.directory.clone())?;
            let directory_lock = root.lock()?;
            let loaded = load_latest_generation::<M>(&root, &own_config, replaces_unreadable)?;
            Ok::<_, ConsensusError>((directory_lock, Archive::load(root.open_subdirectory("archive")?)?, loaded))
        })
        .await?;
        process::spawn_essential(archive.clone().run_writer());
        let boot_record = BootRecord::load(file_system, config, &loaded.log_state);
        let is_log_verified = boot_record.is_valid();
        let log = LogStore::start(loaded.log_state, loaded.writer, boot_record);
        let state = StateStore::new(loaded.directory, loaded.snapshot, log.clone(), archive.clone());
        Ok(Self { log, state, archive, is_log_verified, _directory_lock: directory_lock })
    }

    /// Returns whether a write of the log, the snapshot or the archive waits for free blocks or inodes.
    pub fn is_disk_full(&self) -> bool {
        self.archive.directory.has_blocked_write()
    }

    pub fn has_stalled_write(&self) -> bool {
        self.archive.directory.stall_detector.has_stalled_write()
    }
}

struct LoadedDirectory<M> {
    directory: Directory,
    log_state: LogState,
    writer: SegmentWriter,
    snapshot: Option<LoadedSnapshot<M>>,
}

fn load_latest_generation<M: StateMachine>(
    root: &Directory,
    config: &ConsensusConfig,
    replaces_unreadable: bool,
) -> Result<LoadedDirectory<M>, ConsensusError> {
    let get_name = |generation: u64| format!("{GENERATION_PREFIX}{generation}");
    let mut generations = root.list_numbers(GENERATION_PREFIX)?;
    let latest = generations.pop().unwrap_or(0);
    match load_generation(root.open_subdirectory(&get_name(latest))?, config) {
        Err(ConsensusError::Format { path, source: RecordError::Corrupt }) => {
            tracing::error!(path = %path.display(), "the ledger is corrupt; fetching it again from the peers");
        }
        Err(error @ ConsensusError::Unreadable { .. }) if replaces_unreadable => {
            tracing::error!(%error, "the ledger is unreadable; fetching it again from the peers");
        }
        result => return result,
    }
    generations.into_iter().try_for_each(|generation| root.remove_subdirectory(&get_name(generation)))?;
    load_generation(root.open_subdirectory(&get_name(latest + 1))?, config)
}

fn load_generation<M: StateMachine>(
    directory: Directory,
    config: &ConsensusConfig,
) -> Result<LoadedDirectory<M>, ConsensusError> {
    let snapshot = LoadedSnapshot::load(&directory)?;
    let (writer, log_state) = SegmentWriter::load(directory.clone(), config)?;
    if !log_state.is_consistent_with(snapshot.as_ref().and_then(LoadedSnapshot::get_last_log_id)) {
        return Err(directory.describe_format_error("", RecordError::Corrupt));
    }
    Ok(LoadedDirectory { directory, log_state, writer, snapshot })
}
