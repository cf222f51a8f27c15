//! Writes a backup, and downloads only the weights that the previous backup lacks or has damaged.
//!
//! A file that may have other names is never truncated. Only a damaged stripe in it is written, with its original bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use futures::future::{OptionFuture, join_all};
use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::backup::Backup;
use moefed_protocol::{ErrorCode, StripeIndex, Version};
use moefed_record::encode_record;

use super::archive_writer::ArchiveWriter;
use super::destination::Destination;
use super::{
    ARCHIVE_FILE, BACKUP_FORMAT, BackupDirectory, BackupFile, BackupIndex, INDEX_FILES, STUDIES_DIRECTORY,
    format_weights_name, list_stripe_file_ranges,
};
use crate::connection::Request;
use crate::stripe_io::map_stripes;
use crate::weights::hold_version_during;
use crate::{Admin, ClientError, Result};

pub struct BackupOutcome {
    pub backup: BackupDirectory,
    /// The bytes of the records and weights that were downloaded.
    pub added_bytes: u64,
}

impl BackupDirectory {
    pub(super) async fn access_directory<T: Send + 'static>(
        &self,
        access: impl FnOnce(&dyn FileSystem, &Path) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (file_system, path) = (self.file_system.clone(), self.path.clone());
        run_blocking(move || access(&*file_system, &path)).await.map_err(ClientError::wrap_io(&self.path))
    }

    pub(super) async fn link_file(&self, source: &Path, name: &str) -> Result<()> {
        let (source, destination) = (source.to_owned(), self.path.join(name));
        self.access_directory(move |file_system, _| file_system.create_hard_link(&source, &destination)).await
    }

    /// Returns the file for the weights of `version`, and the stripes that it lacks.
    async fn prepare_weights(
        &self,
        version: Version,
        previous: Option<&Self>,
    ) -> Result<(BackupFile, Vec<StripeIndex>)> {
        if let Some(previous) = previous {
            match self.reuse_weights(version, previous).await {
                Ok(Some(reused)) => return Ok(reused),
                Ok(None) => {}
                Err(error) => tracing::warn!(%error, "cannot reuse the previous backup's weights"),
            }
        }
        let file = self.open_file(&format_weights_name(version), OpenMode::Create).await?;
        Ok((file, self.index.ledger.layout.iterate_stripes().collect()))
    }

    /// Copies or links the file of `previous` that has the weights of `version`, and returns it with its damaged stripes.
    async fn reuse_weights(&self, version: Version, previous: &Self) -> Result<Option<(BackupFile, Vec<StripeIndex>)>> {
        let hashes = &self.index.ledger.stripe_hashes[&version];
        let mut previous_versions = previous.index.ledger.stripe_hashes.iter();
        let Some((source_version, _)) = previous_versions.find(|(_, other)| *other == hashes) else { return Ok(None) };
        let source_name = format_weights_name(*source_version);
        let mut file = previous.open_file(&source_name, OpenMode::ReadOnly).await?;
        if !previous.shares_files {
            return self.copy_weights(version, &file).await.map(Some);
        }
        let failures = self.find_damaged_stripes(&file, hashes).await?;
        if let Some((_, error)) = failures.first() {
            tracing::warn!(%error, stripe_count = failures.len(), "repairing the weights that earlier backups share");
            file = previous.open_file(&source_name, OpenMode::Existing).await?;
        }
        self.link_file(&file.path, &format_weights_name(version)).await?;
        Ok(Some((file, failures.into_iter().map(|(stripe, _)| stripe).collect())))
    }

    /// Returns the new file of `version`, and the stripes that are damaged in `source`.
    async fn copy_weights(&self, version: Version, source: &BackupFile) -> Result<(BackupFile, Vec<StripeIndex>)> {
        let Backup { layout, stripe_hashes, .. } = &self.index.ledger;
        let file = &self.open_file(&format_weights_name(version), OpenMode::Create).await?;
        let file_ranges = &list_stripe_file_ranges(layout, &stripe_hashes[&version]);
        let copy_stripe = |stripe: StripeIndex| async move {
            let file_range = file_ranges[stripe.to_usize()];
            let Ok(data) = source.load_file_range(file_range).await else { return Ok(Some(stripe)) };
            file.access_file(move |file| file.write_all_at(&data, file_range.offset)).await.map(|()| None)
        };
        let stripes = map_stripes(layout, layout.iterate_stripes().collect(), copy_stripe).await?;
        let damaged_stripes = Vec::from_iter(stripes.into_iter().flatten());
        if !damaged_stripes.is_empty() {
            tracing::warn!(path = %source.path.display(), "the previous backup's weights are damaged");
        }
        Ok((file.clone(), damaged_stripes))
    }

    async fn write_index(&self) -> Result<()> {
        let encoded = encode_record(BACKUP_FORMAT, &self.index);
        let write = self.access_directory(move |file_system, path| {
            file_system.sync_directory(path)?;
            INDEX_FILES.iter().rev().try_for_each(|name| file_system.write_file_atomically(&path.join(name), &encoded))
        });
        write.await
    }
}

impl Admin {
    /// Like [`Self::create_incremental_backup`], without a previous backup.
    pub async fn create_backup(&self, path: &Path, file_system: Arc<dyn FileSystem>) -> Result<BackupDirectory> {
        Ok(self.create_incremental_backup(path, file_system, None).await?.backup)
    }

    /// Saves the latest version, the pinned versions and the ledger to `path`, which must not hold a backup already.
    /// The default study's backup is that of the cluster, and contains one of each named study. Rounds go on meanwhile.
    /// It takes what it can from `previous`, and either stays complete if the other is deleted.
    pub async fn create_incremental_backup(
        &self,
        path: &Path,
        file_system: Arc<dyn FileSystem>,
        previous: Option<&BackupDirectory>,
    ) -> Result<BackupOutcome> {
        let (directory_path, directory_system) = (path.to_owned(), file_system.clone());
        let destination = run_blocking(move || Destination::acquire(directory_system, directory_path)).await?;
        let mut ledger: Backup = self.get_operator()?.request_json(Request::get("/v1/backup".into())).await?;
        let open_metrics = std::mem::take(&mut ledger.open_metrics);
        // `index` is not declared, because the backup is complete as soon as it exists.
        let mut names = Vec::from_iter(ledger.stripe_hashes.keys().copied().map(format_weights_name));
        names.extend([ARCHIVE_FILE.into(), INDEX_FILES[1].into()]);
        names.extend((!ledger.named_studies.is_empty()).then(|| STUDIES_DIRECTORY.into()));
        names.extend(INDEX_FILES.map(|name| format!("{name}.tmp")));
        let destination = run_blocking(move || destination.declare_files(&names).map(|()| destination)).await?;
        let index = BackupIndex {
            ledger,
            records: Vec::new(),
            verification_offset: 0,
            has_copy: true,
            lost_versions: BTreeSet::new(),
            lost_record_hashes: BTreeMap::new(),
        };
        let mut backup = BackupDirectory { path: path.to_owned(), file_system, index, shares_files: false };

        // The weights come first, because the cluster has to retain them until they are saved.
        let weights_bytes = self.save_held_versions(&mut backup, previous).await?;
        let mut archive = ArchiveWriter::open(&backup, previous).await?;
        archive.fixed_values = open_metrics;
        backup.index.records = self.save_records(&archive, &backup.index.ledger.archive_keys).await?;
        backup.index.verification_offset = archive.verification_offset;
        backup.index.lost_record_hashes = std::mem::take(archive.lost_record_hashes.get_mut());
        let added_bytes =
            weights_bytes + archive.written_bytes.into_inner() + self.save_studies(&mut backup, previous).await?;
        backup.write_index().await?;
        run_blocking(move || destination.remove_marker()).await?;
        Ok(BackupOutcome { backup, added_bytes })
    }

    /// Returns the bytes downloaded. A study that has been deleted meanwhile is left out.
    async fn save_studies(&self, backup: &mut BackupDirectory, previous: Option<&BackupDirectory>) -> Result<u64> {
        let mut added_bytes = 0;
        for name in backup.index.ledger.named_studies.clone() {
            let (client, path) = (self.select_study(&name)?, backup.get_study_path(&name)?);
            let previous =
                OptionFuture::from(previous.map(|previous| previous.open_study(&name))).await.and_then(Result::ok);
            match Box::pin(client.create_incremental_backup(&path, backup.file_system.clone(), previous.as_ref())).await
            {
                Ok(outcome) => added_bytes += outcome.added_bytes,
                Err(error) if self.list_studies().await?.iter().any(|study| study.name == name) => return Err(error),
                Err(_) => {
                    tracing::warn!(study = name, "leaving out a study that was deleted during the backup");
                    backup.index.ledger.named_studies.remove(&name);
                }
            }
        }
        Ok(added_bytes)
    }

    /// Holds every version that no pin retains, including those whose download has yet to begin.
    async fn save_held_versions(
        &self,
        backup: &mut BackupDirectory,
        previous: Option<&BackupDirectory>,
    ) -> Result<u64> {
        let ledger = &backup.index.ledger;
        let unpinned_versions = ledger.stripe_hashes.keys().filter(|version| !ledger.pinned_versions.contains(version));
        let hold = |version: &Version| hold_version_during(&self.reader, *version, std::future::pending::<()>());
        let holds = join_all(unpinned_versions.map(hold));
        tokio::select! {
            biased;
            result = self.save_versions(backup, previous) => result,
            (_, never) = futures::future::join(holds, std::future::pending()) => never,
        }
    }

    /// Returns the bytes downloaded. An old version that the cluster has released meanwhile, or has lost, is left out.
    async fn save_versions(&self, backup: &mut BackupDirectory, previous: Option<&BackupDirectory>) -> Result<u64> {
        let (mut total_bytes, mut lost_versions) = (0, BTreeSet::new());
        for version in Vec::from_iter(backup.index.ledger.stripe_hashes.keys().rev().copied()) {
            let (file, stripes) = backup.prepare_weights(version, previous).await?;
            // Versions share stripes, and each download of a lost one lasts until the timeout.
            if stripes.is_empty() || !lost_versions.contains(&version) {
                let error = match self.save_weights(&backup.index.ledger, version, file, stripes).await {
                    Ok(byte_count) => {
                        total_bytes += byte_count;
                        continue;
                    }
                    Err(error) if version == backup.index.ledger.version => return Err(error),
                    Err(error) => error,
                };
                if error.get_api_code() == Some(ErrorCode::Released) {
                    tracing::warn!(%version, "leaving out a version that lost its pin or its best mean during the backup");
                } else {
                    lost_versions =
                        self.get_status_summary().await.map(|status| status.lost_versions).unwrap_or_default();
                    if !lost_versions.contains(&version) {
                        return Err(error);
                    }
                }
            }
            backup.index.lost_versions.extend(lost_versions.get(&version));
            backup.index.ledger.remove_version(version);
            let name = format_weights_name(version);
            backup.access_directory(move |file_system, path| file_system.remove_file(&path.join(name))).await?;
        }
        Ok(total_bytes)
    }

    async fn save_weights(
        &self,
        ledger: &Backup,
        version: Version,
        file: BackupFile,
        stripes: Vec<StripeIndex>,
    ) -> Result<u64> {
        if stripes.is_empty() {
            // A copy is not durable yet, and an interrupted backup may have repaired a shared file without an fsync.
            return file.access_file(|file| file.sync()).await.map(|()| 0);
        }
        let (file_ranges, output) =
            (list_stripe_file_ranges(&ledger.layout, &ledger.stripe_hashes[&version]), file.clone());
        let total_bytes = stripes.iter().map(|stripe| file_ranges[stripe.to_usize()].length as u64).sum();
        let write_stripe = move |stripe: StripeIndex, weights: &[f32]| {
            let result = output.file.write_all_at(bytemuck::cast_slice(weights), file_ranges[stripe.to_usize()].offset);
            result.map_err(|error| format!("cannot write {}: {error}", output.path.display()))
        };
        self.export_stripes(version, Some(&stripes), Arc::new(write_stripe)).await?;
        file.access_file(|file| file.sync()).await.map(|()| total_bytes)
    }
}
