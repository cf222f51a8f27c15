//! Sends the contents of a backup to a cluster that is being restored, or that has lost archive records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use moefed_platform::OpenMode;
use moefed_platform::process::run_blocking;
use moefed_protocol::backup::{LOST_RECORD, RecordQuery, format_version_key};
use moefed_protocol::evaluation::MAX_REPORT_AGE;
use moefed_protocol::limits::MAX_STALENESS;
use moefed_protocol::round::{PACKED_ROUND_FORMAT, RoundRecord};
use moefed_protocol::{ErrorCode, FeatureLevel};
use moefed_record::{decode_message, decode_record, encode_message};

use super::{
    ARCHIVE_FILE, BackupDamage, BackupDirectory, BackupIndex, CONCURRENT_PAGE_COUNT, ROUND_KEY_PREFIX, list_pages,
};
use crate::connection::Request;
use crate::{Admin, Result};

/// Returns a later round at whose publication the record `key` is final. A backup that shares that round with
/// the cluster has the cluster's record. Actions have no such round, because their keys recur after a restore.
fn find_finalizing_round(key: &str) -> Option<u64> {
    let (kind, version) = key.split_once('-')?;
    let round_count = match kind {
        "round" => 1,
        "metrics" => MAX_REPORT_AGE + 1,
        "receipts" => MAX_STALENESS + 2,
        _ => return None,
    };
    version.parse::<u64>().ok()?.checked_add(round_count)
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
        let Ok(saved) = decode_record::<RoundRecord>(PACKED_ROUND_FORMAT, encoded_record) else { return Ok(false) };
        let get_identity = |record: &RoundRecord| record.published_at_ms.zip(record.version_hash);
        match self.get_round_record(saved.round).await {
            Err(error) if matches!(error.get_api_code(), Some(ErrorCode::NotFound | ErrorCode::Released)) => Ok(false),
            result => Ok(get_identity(&result?).is_some_and(|identity| Some(identity) == get_identity(&saved))),
        }
    }

    /// Sends the cluster the records with `keys` from `backup`. It ignores one that differs from the record it lost.
    pub async fn repair_records(&self, backup: &BackupDirectory, keys: &BTreeSet<String>) -> Result<()> {
        let connection = self.get_operator()?;
        let records = backup.read_intact_records(|key| keys.contains(key)).await;
        for (key, value) in &records {
            connection.send_request(&Request::put("/v1/lost-records".into(), value.clone())).await?;
            // A record that a restore skipped is imported instead.
            self.import_skipped_record(key, value.clone(), false).await?;
        }
        if !records.is_empty() && self.get_round().await?.feature_level >= Some(FeatureLevel::V4.into()) {
            self.repair_records_without_hash(backup, records).await?;
        }
        Ok(())
    }

    /// Imports each of `records` whose hash the cluster lacks, if `backup` shares its finalizing round with the cluster.
    async fn repair_records_without_hash(&self, backup: &BackupDirectory, records: Vec<(&str, Bytes)>) -> Result<()> {
        let mut values = BTreeMap::new();
        for (key, value) in records {
            if let Some(round) = find_finalizing_round(key)
                && self.is_lost_without_hash(key).await?
            {
                values.insert((round, key), (format!("{ROUND_KEY_PREFIX}{round}"), value));
            }
        }
        let round_keys = BTreeSet::from_iter(values.values().map(|(round_key, _)| round_key.clone()));
        let rounds = BTreeMap::from_iter(backup.read_intact_records(|key| round_keys.contains(key)).await);
        // The record of a finalizing round may be lost too, so later records are repaired first.
        for ((_, key), (round_key, value)) in values.into_iter().rev() {
            if let Some(encoded_round) = rounds.get(round_key.as_str())
                && self.has_same_round(encoded_round).await?
            {
                self.import_skipped_record(key, value, true).await?;
            }
        }
        Ok(())
    }

    async fn is_lost_without_hash(&self, key: &str) -> Result<bool> {
        let request = Request::post_json("/v1/archive".into(), &[RecordQuery { key: key.into(), known_hash: None }]);
        let page = decode_message::<Vec<Option<Bytes>>>(&self.get_operator()?.send_request(&request).await?);
        Ok(page.is_ok_and(|page| page == [Some(Bytes::from_static(LOST_RECORD))]))
    }

    async fn import_skipped_record(&self, key: &str, value: Bytes, is_verified: bool) -> Result<()> {
        let request = Request::put(format!("/v1/archive/{key}?is_verified={is_verified}"), value);
        match self.get_operator()?.send_request(&request).await {
            // A cluster that was never restored has no skipped record, and answers `conflict`.
            Err(error) if error.get_api_code() != Some(ErrorCode::Conflict) => Err(error),
            _ => Ok(()),
        }
    }
}
