//! The ledger directory: `raft/` holds the log segments and the snapshot, and `archive/` the permanent records.
//!
//! A `raft/` that fails verification is moved to `corrupt/`, and the node starts as if its disk were empty. A record
//! with a valid checksum that this release cannot read is an error, and nothing is moved.

mod archive;
mod disk;
mod log_segments;
mod log_state;
mod log_store;
mod state_store;

use std::sync::Arc;

use moefed_platform::record::RecordError;
use moefed_platform::{FileSystem, process};

pub(crate) use self::archive::{Archive, RecordHash};
use self::disk::Directory;
use self::log_segments::SegmentWriter;
use self::log_state::LogState;
pub(crate) use self::log_store::LogStore;
use self::state_store::LoadedSnapshot;
pub(crate) use self::state_store::{SnapshotRecord, StateStore};
use crate::{ConsensusConfig, ConsensusError, StateMachine};

/// The version of every record in the directory.
const FORMAT_VERSION: u32 = 1;
const RAFT_DIRECTORY: &str = "raft";
const QUARANTINE_DIRECTORY: &str = "corrupt";

pub(crate) struct Storage<M> {
    pub log: LogStore,
    pub state: StateStore<M>,
    pub archive: Archive,
    _directory_lock: Box<dyn Send + Sync>,
}

impl<M: StateMachine> Storage<M> {
    pub async fn open(config: &ConsensusConfig, file_system: Arc<dyn FileSystem>) -> Result<Self, ConsensusError> {
        let config = config.clone();
        let (directory_lock, archive, loaded) = process::run_blocking(move || {
            let root = Directory::open(file_system, config.directory.clone())?;
            let directory_lock = root.lock()?;
            let loaded = match load_raft_directory::<M>(&root, &config) {
                Err(ConsensusError::Format { path, source: RecordError::Corrupt }) => {
                    tracing::error!(path = %path.display(), "the ledger is corrupt; fetching it again from the peers");
                    root.replace_subdirectory(RAFT_DIRECTORY, QUARANTINE_DIRECTORY)?;
                    load_raft_directory(&root, &config)
                }
                result => result,
            }?;
            Ok::<_, ConsensusError>((directory_lock, Archive::load(root.open_subdirectory("archive")?)?, loaded))
        })
        .await?;
        process::spawn(archive.clone().run_writer());
        let log = LogStore::start(loaded.log_state, loaded.writer);
        let state = StateStore::new(loaded.directory, loaded.snapshot, log.clone(), archive.clone());
        Ok(Self { log, state, archive, _directory_lock: directory_lock })
    }
}

struct LoadedDirectory<M> {
    directory: Directory,
    log_state: LogState,
    writer: SegmentWriter,
    snapshot: Option<LoadedSnapshot<M>>,
}

fn load_raft_directory<M: StateMachine>(
    root: &Directory,
    config: &ConsensusConfig,
) -> Result<LoadedDirectory<M>, ConsensusError> {
    let directory = root.open_subdirectory(RAFT_DIRECTORY)?;
    let snapshot = LoadedSnapshot::load(&directory)?;
    let (writer, log_state) = SegmentWriter::load(directory.clone(), config)?;
    if !log_state.is_consistent_with(snapshot.as_ref().and_then(LoadedSnapshot::get_last_log_id)) {
        return Err(directory.describe_format_error("", RecordError::Corrupt));
    }
    Ok(LoadedDirectory { directory, log_state, writer, snapshot })
}
