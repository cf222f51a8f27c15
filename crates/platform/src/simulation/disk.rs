//! A simulated disk: the guarantees that [`FileSystem`] documents, and no others.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::file::{FileChange, FileContents};
use super::{SimulatedProcess, Simulation, get_current_process};
use crate::file_system::{BLOCK_BYTES, File, FileSystem, OpenMode, get_parent_directory};

/// What a disk without a capacity reports as available.
const UNLIMITED_BYTES: u64 = 1 << 40;

#[derive(Clone)]
enum Entry {
    Directory,
    File(Arc<Mutex<FileContents>>),
}

type Entries = BTreeMap<PathBuf, Entry>;

/// An atomic change to a directory: removes a path with everything below it, adds an entry, or both (a rename).
struct DirectoryChange {
    removed: Option<PathBuf>,
    added: Option<(PathBuf, Entry)>,
}

impl DirectoryChange {
    fn apply_to(&self, entries: &mut Entries) {
        if let Some(removed) = &self.removed {
            let subtree = entries.range(removed.clone()..).take_while(|(path, _)| path.starts_with(removed));
            for path in subtree.map(|(path, _)| path.clone()).collect::<Vec<_>>() {
                entries.remove(&path);
            }
        }
        entries.extend(self.added.clone().filter(|(path, _)| is_directory(entries, get_parent_directory(path))));
    }

    fn get_directory(&self) -> Option<&Path> {
        self.added.as_ref().map(|(path, _)| path).or(self.removed.as_ref()).map(|path| get_parent_directory(path))
    }
}

fn is_directory(entries: &Entries, path: &Path) -> bool {
    path.file_name().is_none() || matches!(entries.get(path), Some(Entry::Directory))
}

#[derive(Default)]
struct DiskState {
    visible: Entries,
    durable: Entries,
    unsynced_changes: Vec<DirectoryChange>,
    lock_holders: BTreeMap<PathBuf, Weak<Option<SimulatedProcess>>>,
    capacity_bytes: Option<u64>,
    is_next_sync_failing: bool,
    unreadable_directory: Option<PathBuf>,
    unwritable_directory: Option<PathBuf>,
}

fn check_injected_error(failing_directory: &Option<PathBuf>, path: &Path) -> io::Result<()> {
    match failing_directory {
        Some(directory) if path.starts_with(directory) => Err(io::Error::other("injected I/O error")),
        _ => Ok(()),
    }
}

impl DiskState {
    fn get_file(&self, path: &Path) -> io::Result<Arc<Mutex<FileContents>>> {
        match self.visible.get(path) {
            Some(Entry::File(contents)) => Ok(contents.clone()),
            Some(Entry::Directory) => Err(ErrorKind::IsADirectory.into()),
            None => Err(ErrorKind::NotFound.into()),
        }
    }

    fn check_directory(&self, path: &Path) -> io::Result<()> {
        if is_directory(&self.visible, path) { Ok(()) } else { Err(ErrorKind::NotFound.into()) }
    }

    fn iterate_files(&self) -> impl Iterator<Item = (&PathBuf, &Arc<Mutex<FileContents>>)> {
        self.visible
            .iter()
            .filter_map(|(path, entry)| if let Entry::File(file) = entry { Some((path, file)) } else { None })
    }

    fn count_used_bytes(&self) -> u64 {
        self.iterate_files().map(|(_, contents)| contents.lock().visible.len() as u64).sum()
    }

    fn count_available_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(UNLIMITED_BYTES, |capacity| capacity.saturating_sub(self.count_used_bytes()))
    }

    fn change_directory(&mut self, removed: Option<&Path>, added: Option<(&Path, Entry)>) -> io::Result<()> {
        added.iter().try_for_each(|(path, _)| self.check_directory(get_parent_directory(path)))?;
        let change = DirectoryChange {
            removed: removed.map(Into::into),
            added: added.map(|(path, entry)| (path.into(), entry)),
        };
        change.apply_to(&mut self.visible);
        self.unsynced_changes.push(change);
        Ok(())
    }

    fn sync_directory(&mut self, path: &Path) {
        let changes = self.unsynced_changes.extract_if(.., |change| change.get_directory() == Some(path));
        changes.for_each(|change| change.apply_to(&mut self.durable));
    }

    fn take_sync_failure(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.is_next_sync_failing) {
            Err(io::Error::other("injected fsync error"))
        } else {
            Ok(())
        }
    }
}

/// A copy of a disk's contents, as a backup of a running machine would take it.
#[derive(Clone, Default)]
pub struct DiskSnapshot(Entries);

fn copy_entries(entries: &Entries) -> Entries {
    let copy_entry = |entry: &Entry| match entry {
        Entry::Directory => Entry::Directory,
        Entry::File(contents) => {
            let mut copy = contents.lock().clone();
            copy.sync();
            Entry::File(Arc::new(Mutex::new(copy)))
        }
    };
    entries.iter().map(|(path, entry)| (path.clone(), copy_entry(entry))).collect()
}

/// Every change and sync is a step of the calling process, at which [`SimulatedProcess::crash_after_steps`] can end it.
/// Crash the process before a power loss, a wipe or a rollback.
pub struct SimulatedDisk {
    simulation: Simulation,
    state: Arc<Mutex<DiskState>>,
    /// The machine's memory, which a wipe or a rollback of the disk leaves alone.
    boot_records: Mutex<BTreeMap<String, Vec<u8>>>,
}

/// Counts a step of the current process, and refuses a change by a destructor of one that has ended.
fn begin_change() -> io::Result<()> {
    match get_current_process() {
        Some(process) if !process.is_alive() => return Err(io::Error::other("the process has ended")),
        Some(process) => process.count_step(),
        None => {}
    }
    Ok(())
}

impl SimulatedDisk {
    pub(super) fn new(simulation: Simulation) -> Self {
        Self { simulation, state: Arc::default(), boot_records: Mutex::default() }
    }

    /// Independently loses or keeps each unsynced directory change, and loses, tears or keeps each unsynced write.
    pub fn lose_power(&self) {
        self.boot_records.lock().clear();
        let state = &mut *self.state.lock();
        for change in state.unsynced_changes.drain(..).filter(|_| self.simulation.choose_bool(0.5)) {
            change.apply_to(&mut state.durable);
        }
        state.visible = state.durable.clone();
        state.iterate_files().for_each(|(_, contents)| contents.lock().lose_unsynced_changes(&self.simulation));
    }

    /// Makes the next sync fail. A file's unsynced writes are then treated as in a power loss.
    pub fn set_next_sync_failing(&self, is_failing: bool) {
        self.state.lock().is_next_sync_failing = is_failing;
    }

    /// Makes the reads of all files below `directory` fail.
    pub fn set_unreadable_directory(&self, directory: Option<&str>) {
        self.state.lock().unreadable_directory = directory.map(Into::into);
    }

    /// Makes the writes to all files below `directory` fail.
    pub fn set_unwritable_directory(&self, directory: Option<&str>) {
        self.state.lock().unwritable_directory = directory.map(Into::into);
    }

    /// Limits the total length of the files. A write beyond it stores the part that fits and fails with `StorageFull`.
    pub fn set_capacity_bytes(&self, capacity_bytes: Option<u64>) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    pub fn get_capacity_bytes(&self) -> Option<u64> {
        self.state.lock().capacity_bytes
    }

    pub fn count_used_bytes(&self) -> u64 {
        self.state.lock().count_used_bytes()
    }

    /// Flips one bit of a random nonzero byte, so not of padding, in a random file that `is_eligible` accepts.
    pub fn corrupt_random_file(&self, is_eligible: impl Fn(&Path) -> bool) -> Option<PathBuf> {
        let state = self.state.lock();
        let files: Vec<_> = state.iterate_files().filter(|(path, _)| is_eligible(path)).collect();
        let (path, contents) = files.get(self.simulation.choose_index(files.len().max(1)))?;
        let mut contents = contents.lock();
        let offsets: Vec<usize> = (0..contents.visible.len()).filter(|offset| contents.visible[*offset] != 0).collect();
        let offset = offsets.get(self.simulation.choose_index(offsets.len().max(1)))?;
        contents.flip_bit(*offset, self.simulation.choose_index(8));
        Some(path.to_path_buf())
    }

    /// Returns whether `predicate` holds for the contents of some file, as they are certain to survive a power loss.
    pub fn has_durable_file(&self, predicate: impl Fn(&[u8]) -> bool) -> bool {
        let is_match = |entry: &Entry| matches!(entry, Entry::File(contents) if predicate(&contents.lock().durable));
        self.state.lock().durable.values().any(is_match)
    }

    pub fn take_snapshot(&self) -> DiskSnapshot {
        DiskSnapshot(copy_entries(&self.state.lock().visible))
    }

    pub fn restore_snapshot(&self, snapshot: &DiskSnapshot) {
        let entries = copy_entries(&snapshot.0);
        *self.state.lock() = DiskState { visible: entries.clone(), durable: entries, ..DiskState::default() };
    }

    pub fn wipe(&self) {
        self.restore_snapshot(&DiskSnapshot::default());
    }

    fn open_file(&self, path: &Path, mode: OpenMode, alignment: usize) -> io::Result<Arc<dyn File>> {
        if mode == OpenMode::Create {
            begin_change()?;
            let mut state = self.state.lock();
            match state.get_file(path) {
                Ok(contents) => contents.lock().apply_change(FileChange::SetLength(0)),
                Err(_) => state.change_directory(None, Some((path, Entry::File(Arc::default()))))?,
            }
        }
        let contents = self.state.lock().get_file(path)?;
        Ok(Arc::new(SimulatedFile {
            simulation: self.simulation.clone(),
            disk: self.state.clone(),
            path: path.into(),
            contents,
            alignment,
        }))
    }
}

impl FileSystem for SimulatedDisk {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        self.open_file(path, mode, 1)
    }

    fn read_boot_record(&self, name: &str) -> Option<Vec<u8>> {
        self.boot_records.lock().get(name).cloned()
    }

    fn write_boot_record(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        if get_current_process().is_none_or(|process| process.is_alive()) {
            self.boot_records.lock().insert(name.into(), contents.into());
        }
        Ok(())
    }

    fn open_direct(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        self.open_file(path, mode, BLOCK_BYTES)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        if is_directory(&self.state.lock().visible, path) {
            return Ok(());
        }
        self.create_directory(get_parent_directory(path))?;
        begin_change()?;
        let mut state = self.state.lock();
        state.change_directory(None, Some((path, Entry::Directory)))?;
        state.sync_directory(get_parent_directory(path));
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let state = self.state.lock();
        state.check_directory(path)?;
        let children = state.visible.keys().filter(|child| get_parent_directory(child) == path);
        Ok(children.filter_map(|child| Some(child.file_name()?.to_string_lossy().into_owned())).collect())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        begin_change()?;
        let mut state = self.state.lock();
        state.check_directory(path)?;
        state.take_sync_failure()?;
        state.sync_directory(path);
        Ok(())
    }

    /// Renaming a directory makes all directory changes durable.
    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        begin_change()?;
        let mut state = self.state.lock();
        if !is_directory(&state.visible, source) {
            let contents = state.get_file(source)?;
            return state.change_directory(Some(source), Some((destination, Entry::File(contents))));
        }
        let move_entry = |(path, entry): (PathBuf, Entry)| match path.strip_prefix(source) {
            Ok(relative_path) => (destination.components().chain(relative_path.components()).collect(), entry),
            Err(_) => (path, entry),
        };
        state.visible = std::mem::take(&mut state.visible).into_iter().map(move_entry).collect();
        state.durable = state.visible.clone();
        state.unsynced_changes.clear();
        Ok(())
    }

    fn create_hard_link(&self, source: &Path, destination: &Path) -> io::Result<()> {
        begin_change()?;
        let mut state = self.state.lock();
        if state.visible.contains_key(destination) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let contents = state.get_file(source)?;
        state.change_directory(None, Some((destination, Entry::File(contents))))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        begin_change()?;
        let mut state = self.state.lock();
        state.get_file(path)?;
        state.change_directory(Some(path), None)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        begin_change()?;
        let mut state = self.state.lock();
        state.check_directory(path)?;
        state.change_directory(Some(path), None)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        let state = self.state.lock();
        state.check_directory(path)?;
        Ok(state.count_available_bytes())
    }

    fn lock_file(&self, path: &Path) -> io::Result<Box<dyn Send + Sync>> {
        let mut state = self.state.lock();
        state.check_directory(get_parent_directory(path))?;
        let holder = state.lock_holders.get(path).and_then(Weak::upgrade);
        if holder.is_some_and(|holder| holder.iter().all(SimulatedProcess::is_alive)) {
            return Err(ErrorKind::WouldBlock.into());
        }
        let holder = Arc::new(get_current_process());
        state.lock_holders.insert(path.into(), Arc::downgrade(&holder));
        Ok(Box::new(holder))
    }
}

struct SimulatedFile {
    simulation: Simulation,
    disk: Arc<Mutex<DiskState>>,
    path: PathBuf,
    contents: Arc<Mutex<FileContents>>,
    alignment: usize,
}

impl SimulatedFile {
    fn assert_aligned(&self, buffer: &[u8], offset: u64) {
        let is_aligned = (buffer.as_ptr().addr() | buffer.len() | offset as usize).is_multiple_of(self.alignment);
        assert!(is_aligned, "direct I/O of {} bytes at offset {offset} is not aligned", buffer.len());
    }
}

impl File for SimulatedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.assert_aligned(buffer, offset);
        check_injected_error(&self.disk.lock().unreadable_directory, &self.path)?;
        let range = offset as usize..offset as usize + buffer.len();
        buffer.copy_from_slice(self.contents.lock().visible.get(range).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.assert_aligned(data, offset);
        check_injected_error(&self.disk.lock().unwritable_directory, &self.path)?;
        begin_change()?;
        let max_length = self.get_length()? + self.disk.lock().count_available_bytes();
        let byte_count = data.len().min(max_length.saturating_sub(offset) as usize);
        if byte_count > 0 {
            let change = FileChange::Write { offset: offset as usize, data: data[..byte_count].into() };
            self.contents.lock().apply_change(change);
        }
        if byte_count == data.len() { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
    }

    fn sync(&self) -> io::Result<()> {
        begin_change()?;
        let result = self.disk.lock().take_sync_failure();
        match result {
            Ok(()) => self.contents.lock().sync(),
            Err(_) => self.contents.lock().lose_unsynced_changes(&self.simulation),
        }
        result
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.contents.lock().visible.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        begin_change()?;
        self.contents.lock().apply_change(FileChange::SetLength(length as usize));
        Ok(())
    }
}
