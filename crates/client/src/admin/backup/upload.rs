//! Sends the contents of a backup to a cluster that is being restored, or that has lost archive records.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use moefed_platform::OpenMode;
use moefed_platform::process::run_blocking;
use moefed_protocol::ErrorCode;
use moefed_protocol::backup::{LOST_RECORD, format_version_key};
use moefed_record::encode_message;

use super::{ARCHIVE_FILE, BackupDamage, BackupDirectory, BackupIndex, CONCURRENT_PAGE_COUNT, list_pages};
use crate::connection::Request;
use crate::{Admin, Result};

impl Admin {
    /// Uploads `backup` to the cluster that is being restored from it. A damaged record is imported as a lost one.
    pub(crate) async fn import_backup(&self, backup: &BackupDirectory, damage: &BackupDamage) -> Result<()> {
        let (connection, BackupIndex { ledger, records, .. }) = (self.get_operator()?, &backup.index);
        let import_page = |page: Range<usize>| async move {
            let keys = &ledger.archive_keys[page.clone()];
            let mut values = vec![Bytes::from_static(LOST_RECORD); keys.len()];
            let mut intact_ranges = Vec::from_iter(records[page].iter().copied().enumerate());
            intact_ranges.retain(|(index, _)| !damage.record_keys.contains(&keys[*index]));
            if !intact_ranges.is_empty() {
                let archive = backup.open_file(ARCHIVE_FILE, OpenMode::ReadOnly).await?;
                let read_values = move || {
                    for (index, file_range) in intact_ranges {
                        values[index] = archive.read_file_range(file_range)?;
                    }
                    Result::<_>::Ok(values)
                };
                values = run_blocking(read_values).await?;
            }
            let body = encode_message(&Vec::from_iter(keys.iter().zip(values)));
            connection.send_request(&Request::put("/v1/archive".into(), body.into())).await.map(drop)
        };
        stream::iter(list_pages(records)).map(Ok).try_for_each_concurrent(CONCURRENT_PAGE_COUNT, import_page).await?;
        let layout = Arc::new(ledger.layout.clone());
        for (version, hashes) in &ledger.stripe_hashes {
            if !damage.versions.contains(version) {
                // The cluster ignores this record unless the restore has deferred it.
                let body = encode_message(&[(format_version_key(*version), Bytes::from(encode_message(hashes)))]);
                connection.send_request(&Request::put("/v1/archive".into(), body.into())).await?;
                self.import_weights(&layout, hashes, backup.open_weights(*version, hashes).await?).await?;
            }
        }
        Ok(())
    }

    /// Asks every reachable node, because each notices a loss, and a repair, at its own time.
    pub async fn list_lost_records(&self) -> Result<BTreeSet<String>> {
        let (connection, create_request) = (self.get_operator()?, || Request::get("/v1/lost-records".into()));
        let mut keys: BTreeSet<String> = connection.request_json(create_request()).await?;
        keys.extend(futures::StreamExt::concat(connection.request_from_all::<Vec<String>>(&create_request())).await);
        Ok(keys)
    }

    /// Sends the cluster the records with `keys` from `backup`. It ignores one that differs from the record it lost.
    pub async fn repair_records(&self, backup: &BackupDirectory, keys: &BTreeSet<String>) -> Result<()> {
        let connection = self.get_operator()?;
        for (key, value) in backup.read_intact_records(|key| keys.contains(key)).await {
            connection.send_request(&Request::put("/v1/lost-records".into(), value.clone())).await?;
            // A record that a restore skipped is imported instead. A cluster that was never restored has none.
            match connection.send_request(&Request::put(format!("/v1/archive/{key}"), value)).await {
                Err(error) if error.get_api_code() != Some(ErrorCode::Conflict) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}
