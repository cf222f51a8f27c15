//! Sends the contents of a backup to a cluster that is being restored, or that has lost archive records.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use moefed_platform::OpenMode;
use moefed_record::encode_message;

use super::{ARCHIVE_FILE, BackupDirectory, BackupIndex, CONCURRENT_PAGE_COUNT, list_pages};
use crate::connection::Request;
use crate::{Admin, Result};

impl Admin {
    /// Uploads the records and the weights of `backup` to the cluster that is being restored from it.
    pub(crate) async fn import_backup(&self, backup: &BackupDirectory) -> Result<()> {
        let (connection, BackupIndex { ledger, records }) = (self.get_operator()?, &backup.index);
        let archive = &backup.open_file(ARCHIVE_FILE, OpenMode::Existing).await?;
        let import_page = |page: Range<usize>| async move {
            let values = archive.load_file_ranges(&records[page.clone()]).await?;
            let body = encode_message(&Vec::from_iter(ledger.archive_keys[page].iter().zip(values)));
            connection.send_request(&Request::put("/v1/archive".into(), body.into())).await.map(drop)
        };
        stream::iter(list_pages(records)).map(Ok).try_for_each_concurrent(CONCURRENT_PAGE_COUNT, import_page).await?;
        let layout = Arc::new(ledger.layout.clone());
        for (version, hashes) in &ledger.stripe_hashes {
            self.import_weights(&layout, hashes, backup.open_weights(*version, hashes).await?).await?;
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
        let archive = backup.open_file(ARCHIVE_FILE, OpenMode::Existing).await?;
        for (key, file_range) in backup.index.iterate_records() {
            if keys.contains(key) {
                let request = Request::put("/v1/lost-records".into(), archive.load_file_range(file_range).await?);
                self.get_operator()?.send_request(&request).await?;
            }
        }
        Ok(())
    }
}
