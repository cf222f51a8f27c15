//! The encoded chunks of submissions, kept until their round is published or they are refused.
//!
//! A submission has two files, named by its nonce: `.chunks` holds the chunks and `.entry` describes them. Every read
//! is checked against the manifest's hash, so chunks may be uploaded before they are synced. The `.entry` file is written
//! after the last chunk.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use moefed_platform::{File, OpenMode};
use moefed_protocol::privacy::{PrivacyFloors, PrivacyMode};
use moefed_protocol::{ChunkInfo, Hash, Manifest, Receipt, StripeIndex, SubmissionId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::largest_delta::LargestDelta;
use super::state_directory::{Durability, StateDirectory, ignore_missing};
use super::submissions::{InputKey, InputRecord};
use crate::{ClientError, Result};

const SPOOL_DIRECTORY: &str = "spool";
/// The written bytes of a submission that [`Spool`] lists.
const COMPLETE: u64 = u64::MAX;

fn get_file_name(nonce: u64, extension: &str) -> String {
    format!("{SPOOL_DIRECTORY}/{nonce:016x}.{extension}")
}

fn is_spool_file(name: &str) -> bool {
    let nonce = name.split(['/', '.']).nth(1).and_then(|text| u64::from_str_radix(text, 16).ok());
    nonce.is_some_and(|nonce| {
        ["chunks", "entry", "partial"].iter().any(|extension| get_file_name(nonce, extension) == name)
    })
}

/// Orders chunks for the upload. It is pseudorandom, so sites that share an expert load its replicas at different times.
pub(super) fn get_upload_rank(chunk: &ChunkInfo) -> (Hash, StripeIndex) {
    (chunk.hash, chunk.stripe)
}

/// Returns the offset of each of `chunks` in a file that holds them in upload order.
pub(super) fn assign_offsets(chunks: &[ChunkInfo]) -> Vec<u64> {
    let mut indexes: Vec<usize> = (0..chunks.len()).collect();
    indexes.sort_by_key(|index| get_upload_rank(&chunks[*index]));
    let (mut offsets, mut length) = (vec![0; chunks.len()], 0);
    for index in indexes {
        offsets[index] = length;
        length += u64::from(chunks[index].length);
    }
    offsets
}

#[derive(Serialize, Deserialize)]
pub(super) struct SpoolEntry {
    pub key: InputKey,
    pub record: InputRecord,
    pub manifest: Manifest,
    /// The offset in the `.chunks` file of each chunk of the manifest.
    pub offsets: Vec<u64>,
    pub largest_delta: LargestDelta,
    /// The kit's floors when the submission was spooled. Releases before 0.3.1 do not store them.
    #[serde(default)]
    pub floors: Option<PrivacyFloors>,
}

impl SpoolEntry {
    /// Returns whether the deltas are exact, and were screened with a lower floor than one of `floors`.
    pub fn has_lower_floors(&self, floors: PrivacyFloors) -> bool {
        let is_public = self.manifest.privacy.as_ref().is_some_and(|privacy| privacy.mode == PrivacyMode::Public);
        let applied = self.floors.or(is_public.then_some(PrivacyFloors::OFF));
        applied.filter(|_| self.manifest.get_noise().is_none()).is_some_and(|applied| {
            applied.min_records < floors.min_records || applied.min_positions_per_width < floors.min_positions_per_width
        })
    }
}

pub(super) struct SpooledSubmission {
    pub entry: SpoolEntry,
    pub receipt: Mutex<Option<Receipt>>,
    /// This process drew the nonce and has sent no begin, so the cluster lacks every chunk.
    pub is_new: AtomicBool,
    /// This process drew the nonce and has sent no commit, so no round counts the submission.
    pub is_uncommitted: AtomicBool,
    directory: StateDirectory,
    file: Arc<dyn File>,
    /// The length of the file's prefix that can be read, or [`COMPLETE`].
    written_bytes: watch::Sender<u64>,
}

impl SpooledSubmission {
    pub fn get_id(&self) -> SubmissionId {
        self.entry.record.submission_id
    }

    pub fn set_written_bytes(&self, written_bytes: u64) {
        self.written_bytes.send_replace(written_bytes);
    }

    pub async fn wait_for_chunk(&self, index: usize) {
        self.wait_for_bytes(self.entry.offsets[index] + u64::from(self.entry.manifest.chunks[index].length)).await;
    }

    /// Waits until [`Spool::add_submission`] has added this submission.
    pub async fn wait_until_complete(&self) {
        self.wait_for_bytes(COMPLETE).await;
    }

    async fn wait_for_bytes(&self, min_bytes: u64) {
        let mut written_bytes = self.written_bytes.subscribe();
        written_bytes.wait_for(|bytes| *bytes >= min_bytes).await.expect("self holds the sender");
    }

    /// Returns the concatenation of the manifest's chunks at `indexes`.
    pub fn read_chunks(&self, indexes: &[usize]) -> Result<Bytes> {
        let chunks = &self.entry.manifest.chunks;
        let mut encoded = vec![0; indexes.iter().map(|index| chunks[*index].length as usize).sum()];
        let mut unread = &mut encoded[..];
        for &index in indexes {
            let output = unread.split_off_mut(..chunks[index].length as usize).expect("encoded has the total length");
            // Another error than a truncation may be transient, so it must not count as damage.
            let result = match self.file.read_exact_at(output, self.entry.offsets[index]) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
                result => result.map(|()| true),
            };
            let is_complete =
                self.directory.access_path(&get_file_name(self.entry.record.nonce, "chunks"), |_, _| result)?;
            if !is_complete || Hash::compute(output) != chunks[index].hash {
                return Err(ClientError::SpoolDamaged(self.get_id()));
            }
        }
        Ok(encoded.into())
    }

    pub fn has_intact_chunks(&self) -> bool {
        (0..self.entry.offsets.len()).all(|index| self.read_chunks(&[index]).is_ok())
    }
}

/// Writes chunks from several threads. Dropping it before [`Spool::add_submission`] removes its file.
pub(super) struct ChunkWriter {
    directory: StateDirectory,
    name: String,
    file: Arc<dyn File>,
    length: AtomicU64,
    /// The kernel serializes the writes to one file too, but its lock spins while it waits.
    write_lock: Mutex<()>,
}

impl ChunkWriter {
    /// Returns the offset of `encoded`.
    pub fn append_chunk(&self, encoded: &[u8]) -> Result<u64> {
        let offset = self.length.fetch_add(encoded.len() as u64, Ordering::Relaxed);
        self.write_chunk(encoded, offset).map(|()| offset)
    }

    pub fn write_chunk(&self, encoded: &[u8], offset: u64) -> Result<()> {
        let _write_guard = self.write_lock.lock();
        self.directory.access_path(&self.name, |_, _| self.file.write_all_at(encoded, offset))
    }

    /// Returns a submission that reads this file, and is incomplete until [`Spool::add_submission`].
    pub fn create_submission(&self, entry: SpoolEntry) -> Result<Arc<SpooledSubmission>> {
        let receipt = Mutex::new(self.directory.read_receipt(entry.key)?);
        let is_new = self.name == get_file_name(entry.record.nonce, "partial");
        Ok(Arc::new(SpooledSubmission {
            is_new: is_new.into(),
            is_uncommitted: is_new.into(),
            directory: self.directory.clone(),
            entry,
            receipt,
            file: self.file.clone(),
            written_bytes: watch::Sender::new(0),
        }))
    }
}

impl Drop for ChunkWriter {
    fn drop(&mut self) {
        self.directory.remove_file(&self.name);
    }
}

/// Every method blocks, except those that find and list submissions.
pub(super) struct Spool {
    directory: StateDirectory,
    submissions: Mutex<BTreeMap<u64, Arc<SpooledSubmission>>>,
    /// Orders the changes to the files of a submission.
    file_lock: Mutex<()>,
}

impl Spool {
    pub fn remove_files(directory: &StateDirectory) -> Result<()> {
        for name in directory.list_directory(SPOOL_DIRECTORY)?.iter().filter(|name| name.ends_with(".entry")) {
            if let Some(SpoolEntry { key, record, .. }) = directory.read_record(&format!("{SPOOL_DIRECTORY}/{name}"))?
                && directory.read_receipt(key)?.is_none()
            {
                let (submission_id, base_version) = (record.submission_id, key.base_version);
                tracing::warn!(%submission_id, %base_version, "discarding a submission whose study ended before its receipt");
            }
        }
        directory.remove_files(SPOOL_DIRECTORY, |name| is_spool_file(&format!("{SPOOL_DIRECTORY}/{name}")))
    }

    /// Loads the complete submissions and removes the files of all others. A private step is complete once `is_charged`.
    /// In `differential` mode, an undecided submission without noise stays on the disk, and is not loaded.
    pub fn open(
        directory: StateDirectory,
        mode: PrivacyMode,
        is_charged: impl Fn(SubmissionId) -> bool,
    ) -> Result<Self> {
        directory.create_directory(SPOOL_DIRECTORY)?;
        let names = directory.list_directory(SPOOL_DIRECTORY)?;
        let names: Vec<_> = names.iter().map(|name| format!("{SPOOL_DIRECTORY}/{name}")).collect();
        let mut submissions = BTreeMap::new();
        for name in names.iter().filter(|name| name.ends_with(".entry")) {
            let Some(entry) = directory.read_record::<SpoolEntry>(name)? else { continue };
            if entry.manifest.get_noise().is_some() && !is_charged(entry.record.submission_id) {
                continue;
            }
            let chunks_name = get_file_name(entry.record.nonce, "chunks");
            let Some(file) = directory.access_path(&chunks_name, |file_system, path| {
                ignore_missing(file_system.open(path, OpenMode::Existing))
            })?
            else {
                if directory.read_receipt(entry.key)?.is_none() {
                    tracing::warn!("{}", ClientError::SpoolDamaged(entry.record.submission_id));
                }
                continue;
            };
            let receipt = Mutex::new(directory.read_receipt(entry.key)?);
            let submission = SpooledSubmission {
                entry,
                receipt,
                is_new: false.into(),
                is_uncommitted: false.into(),
                directory: directory.clone(),
                file,
                written_bytes: watch::Sender::new(COMPLETE),
            };
            submissions.insert(submission.entry.record.nonce, Arc::new(submission));
        }
        let list_names = |nonce: &u64| ["chunks", "entry"].map(|extension| get_file_name(*nonce, extension));
        let used_names: Vec<_> = submissions.keys().flat_map(list_names).collect();
        names
            .iter()
            .filter(|name| is_spool_file(name) && !used_names.contains(name))
            .for_each(|name| directory.remove_file(name));
        submissions.retain(|_, submission| {
            let is_loaded = submission.receipt.lock().is_some() || mode != PrivacyMode::Differential || submission.entry.manifest.get_noise().is_some();
            if !is_loaded {
                tracing::warn!(submission_id = %submission.get_id(), "the privacy mode keeps a spooled submission unsent");
            }
            is_loaded
        });
        Ok(Self { directory, submissions: Mutex::new(submissions), file_lock: Mutex::default() })
    }

    pub fn find_submission(&self, key: InputKey) -> Option<Arc<SpooledSubmission>> {
        self.submissions.lock().values().find(|submission| submission.entry.key == key).cloned()
    }

    /// Returns the submissions by base version.
    pub fn list_submissions(&self) -> Vec<Arc<SpooledSubmission>> {
        let mut submissions: Vec<_> = self.submissions.lock().values().cloned().collect();
        submissions.sort_by_key(|submission| submission.entry.key.base_version);
        submissions
    }

    pub fn create_writer(&self, writer_id: u64) -> Result<ChunkWriter> {
        let name = get_file_name(writer_id, "partial");
        let file = self.directory.open_file(&name, OpenMode::Create)?;
        Ok(ChunkWriter {
            directory: self.directory.clone(),
            name,
            file,
            length: AtomicU64::new(0),
            write_lock: Mutex::default(),
        })
    }

    /// Adds a submission, or replaces the one with the same nonce. It survives a crash of the process from now on,
    /// and a power loss after [`Self::persist_submission`].
    pub fn add_submission(&self, writer: &ChunkWriter, submission: &Arc<SpooledSubmission>) -> Result<()> {
        let _file_guard = self.file_lock.lock();
        let nonce = submission.entry.record.nonce;
        self.directory.access_path(&writer.name, |file_system, path| {
            file_system.rename(path, &path.with_file_name(format!("{nonce:016x}.chunks")))
        })?;
        self.directory.write_record(&get_file_name(nonce, "entry"), &submission.entry, Durability::Recomputable)?;
        self.submissions.lock().insert(nonce, submission.clone());
        submission.set_written_bytes(COMPLETE);
        Ok(())
    }

    /// Makes the input's id, the chunks and the entry durable.
    pub fn persist_submission(&self, submission: &SpooledSubmission) -> Result<()> {
        let _file_guard = self.file_lock.lock();
        let SpoolEntry { key, record, .. } = &submission.entry;
        self.directory.write_input(*key, record, Durability::Durable)?;
        if !self.submissions.lock().contains_key(&record.nonce) {
            return Ok(());
        }
        self.directory.access_path(&get_file_name(record.nonce, "chunks"), |_, _| submission.file.sync())?;
        self.directory.access_path(&get_file_name(record.nonce, "entry"), |file_system, path| {
            file_system.open(path, OpenMode::Existing)?.sync()
        })?;
        self.directory.access_path(SPOOL_DIRECTORY, |file_system, path| file_system.sync_directory(path))
    }

    pub fn write_receipt(&self, submission: &SpooledSubmission, receipt: &Receipt) -> Result<()> {
        let _file_guard = self.file_lock.lock();
        self.directory.write_receipt(submission.entry.key, receipt)
    }

    /// Keeps the spool if its receipt cannot be stored, because nothing asks the cluster for it once the spool is gone.
    pub fn remove_submission(&self, submission: &Arc<SpooledSubmission>) {
        let _file_guard = self.file_lock.lock();
        let (key, receipt) = (submission.entry.key, submission.receipt.lock().clone());
        if let Some(receipt) = receipt
            && self.directory.read_receipt(key).ok().flatten().is_none()
            && let Err(error) = self.directory.write_receipt(key, &receipt)
        {
            return tracing::warn!(%error, "cannot save the receipt");
        }
        let nonce = submission.entry.record.nonce;
        let mut submissions = self.submissions.lock();
        if submissions.get(&nonce).is_some_and(|current| Arc::ptr_eq(current, submission)) {
            submissions.remove(&nonce);
            drop(submissions);
            self.directory.remove_file(&get_file_name(nonce, "entry"));
            self.directory.remove_file(&get_file_name(nonce, "chunks"));
        }
    }
}
