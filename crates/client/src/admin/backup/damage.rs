//! Finds the parts of a backup that differ from their hashes. Damage to one part never makes another unusable.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use moefed_platform::OpenMode;
use moefed_platform::process::run_blocking;
use moefed_protocol::{Hash, StripeIndex, Version};
use moefed_record::decode_record;
use serde::de::IgnoredAny;

use super::{
    ARCHIVE_FILE, BACKUP_FORMAT, BackupDirectory, BackupFile, FileRange, INDEX_FILES, format_weights_name, list_pages,
    list_stripe_file_ranges,
};
use crate::stripe_io::map_stripes;
use crate::{ClientError, Result};

#[derive(Debug, Default)]
pub struct BackupDamage {
    pub record_keys: BTreeSet<String>,
    pub versions: BTreeSet<Version>,
    /// The first error in each damaged file.
    pub causes: Vec<String>,
}

impl BackupFile {
    /// Returns the index in `file_ranges` of each range that cannot be read or differs from its hash, with the error.
    pub(super) async fn find_damaged_ranges(&self, file_ranges: &[FileRange]) -> Vec<(usize, ClientError)> {
        let mut failures = Vec::new();
        for page in list_pages(file_ranges) {
            let (file, page_ranges) = (self.clone(), file_ranges[page.clone()].to_vec());
            let find_error = move |(index, file_range)| Some((index, file.read_file_range(file_range).err()?));
            failures.extend(run_blocking(move || Vec::from_iter(page.zip(page_ranges).filter_map(find_error))).await);
        }
        failures
    }
}

impl BackupDirectory {
    /// Fails if any byte of the backup, or of a study's within it, is damaged.
    pub async fn verify_contents(&self) -> Result<()> {
        let mut causes = self.find_damage().await?.causes;
        for name in &self.index.ledger.named_studies {
            causes.extend(self.open_study(name).await?.find_damage().await?.causes);
        }
        if causes.is_empty() { Ok(()) } else { Err(ClientError::InvalidInput(causes.join("; "))) }
    }

    /// Reads every record and every stripe. A missing file is damage, and any other failure to open one is an error.
    pub async fn find_damage(&self) -> Result<BackupDamage> {
        let (mut damage, ledger) = (BackupDamage::default(), &self.index.ledger);
        for (version, hashes) in &ledger.stripe_hashes {
            let error = match self.open_unless_missing(&format_weights_name(*version)).await? {
                Ok(file) => self.find_damaged_stripes(&file, hashes).await?.into_iter().next().map(|(_, error)| error),
                Err(error) => Some(error),
            };
            damage.versions.extend(error.is_some().then_some(*version));
            damage.causes.extend(error.map(|error| error.to_string()));
        }
        match self.open_unless_missing(ARCHIVE_FILE).await? {
            Ok(archive) => {
                let failures = archive.find_damaged_ranges(&self.index.records).await;
                damage.record_keys.extend(failures.iter().map(|(index, _)| ledger.archive_keys[*index].clone()));
                damage.causes.extend(failures.first().map(|(_, error)| error.to_string()));
            }
            Err(error) => {
                damage.record_keys.extend(ledger.archive_keys.iter().cloned());
                damage.causes.push(error.to_string());
            }
        }
        for name in INDEX_FILES {
            let (file_system, path) = (self.file_system.clone(), self.path.join(name));
            let is_required = name == INDEX_FILES[0] || self.index.has_copy;
            let find_error = move || match file_system.read_file(&path) {
                Ok(encoded) => {
                    decode_record::<IgnoredAny>(BACKUP_FORMAT, &encoded).err().map(|error| error.to_string())
                }
                Err(error) => (is_required || error.kind() != ErrorKind::NotFound).then(|| error.to_string()),
            };
            let error = run_blocking(find_error).await;
            damage.causes.extend(error.map(|error| format!("{}: {error}", self.path.join(name).display())));
        }
        Ok(damage)
    }

    async fn open_unless_missing(&self, name: &str) -> Result<Result<BackupFile>> {
        let result = self.open_file(name, OpenMode::ReadOnly).await;
        match &result {
            Err(ClientError::Storage { cause, .. }) if cause.kind() == ErrorKind::NotFound => Ok(result),
            _ => result.map(Ok),
        }
    }

    pub(super) async fn find_damaged_stripes(
        &self,
        file: &BackupFile,
        hashes: &[Hash],
    ) -> Result<Vec<(StripeIndex, ClientError)>> {
        let layout = &self.index.ledger.layout;
        let file_ranges = &list_stripe_file_ranges(layout, hashes);
        let verify = |stripe: StripeIndex| async move {
            Ok(file.load_file_range(file_ranges[stripe.to_usize()]).await.err().map(|error| (stripe, error)))
        };
        Ok(map_stripes(layout, layout.iterate_stripes().collect(), verify).await?.into_iter().flatten().collect())
    }
}
