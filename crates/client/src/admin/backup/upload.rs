//! Sends the contents of a backup to a cluster that is being restored, or that has lost archive records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use moefed_platform::OpenMode;
use moefed_platform::process::run_blocking;
use moefed_protocol::ErrorCode;
use moefed_protocol::backup::{LOST_RECORD, format_version_key};
use moefed_protocol::evaluation::MAX_REPORT_AGE;
use moefed_protocol::limits::MAX_STALENESS;
use moefed_protocol::round::RoundRecord;
use moefed_record::{decode_record, encode_message};

use super::{
    ARCHIVE_FILE, BACKUP_FORMAT, BackupDamage, BackupDirectory, BackupIndex, CONCURRENT_PAGE_COUNT, ROUND_KEY_PREFIX,
    list_pages,
};
use crate::connection::Request;
use crate::{Admin, Result};

/// Returns the key of a later round at whose publication the record `key` is final. A backup that shares that round with
/// the cluster has the cluster's record. Actions have no such round, because their keys recur after a restore.
fn format_finalizing_round_key(key: &str) -> Option<String> {
    let (kind, version) = key.split_once('-')?;
    let round_count = match kind {
        "round" => 1,
        "metrics" => MAX_REPORT_AGE + 1,
        "receipts" => MAX_STALENESS + 2,
        _ => return None,
    };
    Some(format!("{ROUND_KEY_PREFIX}{}", version.parse::<u64>().ok()?.checked_add(round_count)?))
}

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

    /// Returns whether the cluster has published the round of `encoded_record` at the same time, with the same weights.
    async fn has_same_round(&self, encoded_record: &[u8]) -> Result<bool> {
        let Ok(saved) = decode_record::<RoundRecord>(BACKUP_FORMAT, encoded_record) else { return Ok(false) };
        let get_identity = |record: &RoundRecord| record.published_at_ms.zip(record.version_hash);
        match self.get_round_record(saved.round).await {
            Err(error) if matches!(error.get_api_code(), Some(ErrorCode::NotFound | ErrorCode::Released)) => Ok(false),
            result => Ok(get_identity(&result?).is_some_and(|identity| Some(identity) == get_identity(&saved))),
        }
    }

    /// Sends the cluster the records with `keys` from `backup`. It ignores one that differs from the record it lost.
    pub async fn repair_records(&self, backup: &BackupDirectory, keys: &BTreeSet<String>) -> Result<()> {
        let connection = self.get_operator()?;
        let final_keys = BTreeSet::from_iter(keys.iter().filter_map(|key| format_finalizing_round_key(key)));
        let rounds = BTreeMap::from_iter(backup.read_intact_records(|key| final_keys.contains(key)).await);
        for (key, value) in backup.read_intact_records(|key| keys.contains(key)).await {
            let is_verified = match format_finalizing_round_key(key).and_then(|key| rounds.get(key.as_str())) {
                Some(round) => self.has_same_round(round).await?,
                None => false,
            };
            connection.send_request(&Request::put("/v1/lost-records".into(), value.clone())).await?;
            // A record that a restore skipped is imported instead. A cluster that was never restored has none.
            let path = format!("/v1/archive/{key}?is_verified={is_verified}");
            match connection.send_request(&Request::put(path, value)).await {
                Err(error) if error.get_api_code() != Some(ErrorCode::Conflict) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}
