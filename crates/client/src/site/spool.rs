//! The encoded chunks of submissions, kept until their round is published or they are refused.
//!
//! A submission has two files, named by its nonce: `.chunks` holds the chunks and `.entry` describes them. Every read
//! is checked against the manifest's hash, so chunks may be uploaded before they are synced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use moefed_platform::{File, OpenMode};
use moefed_protocol::{Hash, Manifest, Receipt, StripeIndex, SubmissionId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::state_directory::{Durability, StateDirectory};
use super::submissions::{InputKey, InputRecord};
use crate::{ClientError, Result};

const SPOOL_DIRECTORY: &str = "spool";

fn get_file_name(nonce: u64, extension: &str) -> String {
    format!("{SPOOL_DIRECTORY}/{nonce:016x}.{extension}")
}

/// The delta with the largest magnitude, which is compared with the cluster's limit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct LargestDelta {
    pub stripe: StripeIndex,
    pub position: usize,
    pub value: f32,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SpoolEntry {
    pub key: InputKey,
    pub record: InputRecord,
    pub manifest: Manifest,
    /// The offset in the `.chunks` file of each chunk of the manifest.
    pub offsets: Vec<u64>,
    pub largest_delta: LargestDelta,
}

pub(super) struct SpooledSubmission {
    pub entry: SpoolEntry,
    pub receipt: Mutex<Option<Receipt>>,
    file: Arc<dyn File>,
}

impl SpooledSubmission {
    pub fn get_id(&self) -> SubmissionId {
        self.entry.record.submission_id
    }

    /// Returns chunk `index` of the manifest.
    pub fn read_chunk(&self, index: usize) -> Result<Bytes> {
        let chunk = self.entry.manifest.chunks[index];
        let mut encoded = vec![0; chunk.length as usize];
        match self.file.read_exact_at(&mut encoded, self.entry.offsets[index]) {
            Ok(()) if Hash::compute(&encoded) == chunk.hash => Ok(encoded.into()),
            _ => Err(ClientError::SpoolDamaged(self.get_id())),
        }
    }
}

/// Appends chunks from several threads. Dropping it before [`Spool::add_submission`] removes its file.
pub(super) struct ChunkWriter {
    directory: StateDirectory,
    name: String,
    file: Arc<dyn File>,
    length: AtomicU64,
}

impl ChunkWriter {
    /// Returns the offset of `encoded`.
    pub fn append_chunk(&self, encoded: &[u8]) -> Result<u64> {
        let offset = self.length.fetch_add(encoded.len() as u64, Ordering::Relaxed);
        self.directory.access_path(&self.name, |_, _| self.file.write_all_at(encoded, offset))?;
        Ok(offset)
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
    /// Loads the complete submissions and removes every other file.
    pub fn open(directory: StateDirectory) -> Result<Self> {
        directory.create_directory(SPOOL_DIRECTORY)?;
        let names = directory.list_directory(SPOOL_DIRECTORY)?;
        let names: Vec<_> = names.iter().map(|name| format!("{SPOOL_DIRECTORY}/{name}")).collect();
        let mut submissions = BTreeMap::new();
        for name in names.iter().filter(|name| name.ends_with(".entry")) {
            let Some(entry) = directory.read_record::<SpoolEntry>(name)? else { continue };
            let Ok(file) = directory.open_file(&get_file_name(entry.record.nonce, "chunks"), OpenMode::Existing) else {
                continue;
            };
            let receipt = Mutex::new(directory.read_receipt(entry.key)?);
            submissions.insert(entry.record.nonce, Arc::new(SpooledSubmission { entry, receipt, file }));
        }
        let list_names = |nonce: &u64| ["chunks", "entry"].map(|extension| get_file_name(*nonce, extension));
        let used_names: Vec<_> = submissions.keys().flat_map(list_names).collect();
        names.iter().filter(|name| !used_names.contains(name)).for_each(|name| directory.remove_file(name));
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
        Ok(ChunkWriter { directory: self.directory.clone(), name, file, length: AtomicU64::new(0) })
    }

    /// Adds a submission, or replaces the one with the same nonce. It survives a crash of the process from now on,
    /// and a power loss after [`Self::persist_submission`].
    pub fn add_submission(&self, writer: &ChunkWriter, entry: SpoolEntry) -> Result<Arc<SpooledSubmission>> {
        let _file_guard = self.file_lock.lock();
        let nonce = entry.record.nonce;
        self.directory.access_path(&writer.name, |file_system, path| {
            file_system.rename(path, &path.with_file_name(format!("{nonce:016x}.chunks")))
        })?;
        self.directory.write_record(&get_file_name(nonce, "entry"), &entry, Durability::Recomputable)?;
        let receipt = Mutex::new(self.directory.read_receipt(entry.key)?);
        let submission = Arc::new(SpooledSubmission { entry, receipt, file: writer.file.clone() });
        self.submissions.lock().insert(nonce, submission.clone());
        Ok(submission)
    }

    /// Makes the input's id, the chunks and the entry durable.
    pub fn persist_submission(&self, submission: &SpooledSubmission) -> Result<()> {
        let _file_guard = self.file_lock.lock();
        let SpoolEntry { key, record, .. } = &submission.entry;
        self.directory.write_input(*key, record)?;
        if !self.submissions.lock().contains_key(&record.nonce) {
            return Ok(());
        }
        self.directory.access_path(&get_file_name(record.nonce, "chunks"), |_, _| submission.file.sync())?;
        self.directory.access_path(&get_file_name(record.nonce, "entry"), |file_system, path| {
            file_system.open(path, OpenMode::Existing)?.sync()
        })?;
        self.directory.access_path(SPOOL_DIRECTORY, |file_system, path| file_system.sync_directory(path))
    }

    /// Makes the receipt durable first, because nothing asks the cluster for it once the spool is gone.
    pub fn remove_submission(&self, submission: &Arc<SpooledSubmission>) {
        let _file_guard = self.file_lock.lock();
        let receipt = submission.receipt.lock().clone();
        if let Some(receipt) = receipt
            && let Err(error) = self.directory.write_receipt(submission.entry.key, &receipt, Durability::Durable)
        {
            tracing::warn!(%error, "cannot save the receipt");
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
