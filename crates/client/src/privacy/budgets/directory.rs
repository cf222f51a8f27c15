//! The files that a site's studies share, and their lock. Methods block, except [`BudgetDirectory::run_locked`].
//!
//! | File in the state directory | |
//! |---|---|
//! | `patient-budgets`, `privacy-log.jsonl` | Written under the lock. The first is replaced atomically, so a read needs none |
//! | `reservations/lock` | The lock |
//! | `reservations/STUDY.open` | Locked by the process that has the study open |
//! | `reservations/STUDY.amounts` | That process's reservation. It is void without the process, so it is never synced |

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::Hash;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::study::DEFAULT_STUDY_NAME;
use moefed_record::{RecordError, decode_message, decode_record, encode_record, split_record};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use super::record::{BudgetRecord, Head, PatientHash};
use super::reservation::Reservation;
use crate::privacy::log::LOG_FILE;
use crate::site::state_directory::{Durability, LOCK_FILE, StateDirectory, ignore_missing};
use crate::{ClientError, Result};

const BUDGETS_FILE: &str = "patient-budgets";
const RESERVATIONS_DIRECTORY: &str = "reservations";
const OPEN_SUFFIX: &str = ".open";
/// The file beside the key has a count, which earlier releases read, until the record is shared. Then it has the head.
const CHARGE_COUNT_FORMAT: u32 = 1;
const HEAD_FORMAT: u32 = 2;
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The lock is held for a few writes. A process that holds it for this long is stopped, or its disk is.
const LOCK_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) type FileLock = Box<dyn Send + Sync>;

/// The key of the identifiers' hashes.
pub(super) struct PatientKey(Hash);

impl PatientKey {
    pub fn hash_identifier(&self, identifier: &[u8]) -> PatientHash {
        u128::from_le_bytes(*blake3::keyed_hash(&self.0.0, identifier).as_bytes().first_chunk().expect("32 bytes"))
    }

    pub fn compute_hash(&self) -> Hash {
        Hash::compute(&self.0.0)
    }
}

#[derive(Clone)]
pub(super) struct BudgetDirectory {
    pub root: StateDirectory,
    reservations: StateDirectory,
    key_path: Option<PathBuf>,
    charge_count_path: Option<PathBuf>,
}

fn format_reservation_name(study: &str) -> String {
    format!("{study}.amounts")
}

impl BudgetDirectory {
    pub fn new(config: &SiteConfig, file_system: Arc<dyn FileSystem>) -> Self {
        // Several accounts may share one key.
        let account_hash = Hash::compute(format!("{}\n{}", config.cluster_id, config.site).as_bytes()).to_string();
        let file_name = format!("{}.{}.charges", config.site, &account_hash[..16]);
        let (root, key_path) =
            (StateDirectory::new(file_system, config.state_directory.clone()), &config.privacy.key_file);
        Self {
            reservations: root.get_subdirectory(RESERVATIONS_DIRECTORY),
            root,
            key_path: key_path.clone(),
            charge_count_path: key_path.as_ref().map(|key_path| key_path.with_file_name(file_name)),
        }
    }

    fn try_lock(&self) -> Result<Option<FileLock>> {
        match self.reservations.try_lock_file(LOCK_FILE) {
            Err(ClientError::Storage { cause, .. }) if cause.kind() == ErrorKind::NotFound => {
                self.reservations.create_directory("")?;
                self.reservations.try_lock_file(LOCK_FILE)
            }
            result => result,
        }
    }

    /// Runs `operation` under the lock. One blocking call takes and releases it, so a cancelled caller never keeps it.
    pub async fn run_locked<T: Send + 'static>(
        &self,
        mut operation: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let timeout_at = Instant::now() + LOCK_TIMEOUT;
        while Instant::now() < timeout_at {
            let directory = self.clone();
            let attempt = move || match directory.try_lock() {
                Ok(None) => Err(operation),
                lock => Ok(lock.and_then(|_lock| operation(&directory))),
            };
            match run_blocking(attempt).await {
                Ok(result) => return result,
                Err(unused_operation) => operation = unused_operation,
            }
            sleep(LOCK_POLL_INTERVAL).await;
        }
        Err(ClientError::StateLocked(self.reservations.get_path().into()))
    }

    fn read_optional_file(&self, path: &Path) -> Result<Option<Vec<u8>>> {
        ignore_missing(self.root.file_system.read_file(path)).map_err(ClientError::wrap_io(path))
    }

    /// The error of a record that fails its checksum has the kind `InvalidData`.
    pub fn read_record(&self) -> Result<BudgetRecord> {
        self.root.access_path(BUDGETS_FILE, |file_system, path| {
            let Some(encoded) = ignore_missing(file_system.read_file(path))? else {
                return Ok(BudgetRecord::default());
            };
            BudgetRecord::decode(&encoded).map_err(|error| match error {
                RecordError::Corrupt => io::Error::new(ErrorKind::InvalidData, error),
                _ => io::Error::other(error),
            })
        })
    }

    /// Requires the lock.
    pub fn write_record(&self, record: &BudgetRecord) -> Result<()> {
        self.root
            .access_path(BUDGETS_FILE, |file_system, path| file_system.write_file_atomically(path, &record.encode()))
    }

    /// A killed process may have renamed the record without syncing its directory.
    pub fn sync_record(&self) -> Result<()> {
        self.root.access_path("", |file_system, path| file_system.sync_directory(path))
    }

    pub fn access_log<T>(&self, operation: impl FnOnce(&dyn FileSystem, &Path) -> io::Result<T>) -> Result<T> {
        self.root.access_path(LOG_FILE, operation)
    }

    /// Returns `None` if neither the key nor a record that was made with it exists.
    pub fn read_key(&self, key_hash: Option<Hash>) -> Result<Option<PatientKey>> {
        let path = self.get_key_path()?;
        let contents = self.read_optional_file(path)?;
        if contents.is_none() && key_hash.is_none() {
            return Ok(None);
        }
        let text = String::from_utf8_lossy(contents.as_deref().unwrap_or_default());
        let key = text.trim_start_matches('\u{feff}').trim().parse().ok().map(PatientKey);
        key.filter(|key| key_hash.is_none_or(|hash| hash == key.compute_hash())).map(Some).ok_or_else(|| {
            ClientError::InvalidInput(format!(
                "privacy.key_file {} is missing, or is not the key of {}; restore it. Nothing was sent",
                path.display(),
                self.root.get_path().join(BUDGETS_FILE).display()
            ))
        })
    }

    /// Like [`Self::read_key`], but creates the key. Requires the lock.
    pub fn load_key(&self, key_hash: Option<Hash>) -> Result<PatientKey> {
        if let Some(key) = self.read_key(key_hash)? {
            return Ok(key);
        }
        let (path, key) = (self.get_key_path()?, Hash(StdRng::from_os_rng().random()));
        match self.root.file_system.write_file_atomically(path, format!("{key}\n").as_bytes()) {
            Ok(()) => Ok(PatientKey(key)),
            Err(error) => Err(ClientError::InvalidInput(format!(
                "privacy.key_file {} cannot be created ({error}); set it to a durable path outside state_directory",
                path.display()
            ))),
        }
    }

    fn get_key_path(&self) -> Result<&Path> {
        let create_error = || ClientError::InvalidInput("the site's configuration has no privacy.key_file".into());
        self.key_path.as_deref().ok_or_else(create_error)
    }

    /// Refuses a record that is older than the head beside the key, or has another charge in its position. Otherwise it
    /// advances that head to `witnessed_head`. The key's directory may be read-only. Requires the lock.
    pub fn advance_stored_head(&self, record: &BudgetRecord, witnessed_head: Head) -> Result<()> {
        let Some(path) = &self.charge_count_path else { return Ok(()) };
        let decode_head = |encoded: Vec<u8>| match split_record(&encoded)? {
            (CHARGE_COUNT_FORMAT, message) => Ok(Head { charge_count: decode_message(message)?, charge_id: None }),
            _ => decode_record(HEAD_FORMAT, &encoded),
        };
        let stored = self.read_optional_file(path)?.map(decode_head).transpose();
        let stored = stored.map_err(io::Error::other).map_err(ClientError::wrap_io(path))?.unwrap_or_default();
        let (record_count, stored_count) = (record.head.charge_count, stored.charge_count);
        if record_count < stored_count {
            let cause = format!("it has {record_count} charges, but {} counts {stored_count}", path.display());
            return Err(self.create_rollback_error(cause));
        }
        if record_count == stored_count && stored.charge_id.is_some() && record.head != stored {
            return Err(
                self.create_rollback_error(format!("its charge {record_count} is not that of {}", path.display()))
            );
        }
        let (is_later, encoded) = match record.is_shared() || stored.charge_id.is_some() {
            true => (
                witnessed_head.charge_count >= stored_count && witnessed_head != stored,
                encode_record(HEAD_FORMAT, &witnessed_head),
            ),
            false => (
                witnessed_head.charge_count > stored_count,
                encode_record(CHARGE_COUNT_FORMAT, &witnessed_head.charge_count),
            ),
        };
        if is_later && let Err(error) = self.root.file_system.write_file_atomically(path, &encoded) {
            tracing::warn!(
                "cannot write {} ({error}), so a rollback of both the site and the cluster would not be detected",
                path.display()
            );
        }
        Ok(())
    }

    pub fn create_rollback_error(&self, cause: impl Display) -> ClientError {
        ClientError::Storage {
            path: self.root.get_path().join(BUDGETS_FILE),
            cause: io::Error::other(format!(
                "the record of the patients' budgets was lost, rolled back or copied ({cause}). Nothing is sent until \
                 its latest version is restored; see docs/privacy.md"
            )),
        }
    }

    /// Returns `None` if the study is open already. Requires the lock, because a probe would look like an open study.
    pub fn try_open_study(&self, study: &str) -> Result<Option<FileLock>> {
        // `lock_file` does not promise a directory entry, by which the other studies find this one.
        self.reservations.open_file(&format!("{study}{OPEN_SUFFIX}"), OpenMode::Create)?;
        self.try_lock_study(study)
    }

    /// Removes the reservation of a study that is not open.
    fn try_lock_study(&self, study: &str) -> Result<Option<FileLock>> {
        let lock = self.reservations.try_lock_file(&format!("{study}{OPEN_SUFFIX}"))?;
        Ok(lock.inspect(|_| self.reservations.remove_file(&format_reservation_name(study))))
    }

    /// Returns the open studies other than `own_study`. Requires the lock.
    pub fn list_other_open_studies(&self, own_study: &str) -> Result<Vec<String>> {
        let mut studies = Vec::new();
        for name in self.reservations.list_directory("")? {
            if let Some(study) = name.strip_suffix(OPEN_SUFFIX).filter(|study| *study != own_study)
                && self.try_lock_study(study)?.is_none()
            {
                studies.push(study.into());
            }
        }
        Ok(studies)
    }

    /// Requires the lock.
    pub fn read_reservations(&self, studies: &[String]) -> Result<Vec<Reservation>> {
        let names = studies.iter().map(|study| format_reservation_name(study));
        names.filter_map(|name| self.reservations.read_record(&name).transpose()).collect()
    }

    /// Requires the lock.
    pub fn write_reservation(&self, study: &str, reservation: &Reservation) -> Result<()> {
        self.reservations.write_record(&format_reservation_name(study), reservation, Durability::Recomputable)
    }

    /// An earlier release takes only the default study's lock, and overwrites the record from its memory. It must have
    /// ended before the record is first shared, and cannot open it afterwards. Requires the lock.
    pub fn check_no_earlier_release(&self) -> Result<()> {
        if self.try_lock_study(DEFAULT_STUDY_NAME)?.is_none() || self.root.try_lock_file(LOCK_FILE)?.is_some() {
            return Ok(());
        }
        Err(ClientError::InvalidInput(format!(
            "a release before 0.4.0 has state_directory {} open, and cannot share the patients' budgets; upgrade and \
             restart that program first",
            self.root.get_path().display()
        )))
    }
}
