//! Copies archive records from peers: with a snapshot, on a read of a corrupt record, and in the background.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;

use crate::config::PAGE_BYTES;
use crate::node::Node;
use crate::peer::ReadArchive;
use crate::storage::{Archive, RecordHash};
use crate::{ConsensusError, StateMachine};

const PAGE_RECORD_COUNT: usize = 256;
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
const REPAIR_INTERVAL: Duration = Duration::from_millis(500);
/// Limits the scrub to 50 records a second.
const SCRUB_RECORD_INTERVAL: Duration = Duration::from_millis(20);

impl<M: StateMachine> Node<M> {
    pub async fn read_archive_record(&self, key: &str) -> Result<Option<Bytes>, ConsensusError> {
        let Some(hash) = self.storage.state.get_archive_hash(key) else { return Ok(None) };
        if let Some(value) = self.storage.archive.read_value(&hash).await {
            return Ok(Some(value));
        }
        let fetch = self.fetch_archive_records(BTreeSet::from([hash.clone()]));
        // The value is readable before it is durable, so a full disk does not fail the read.
        let _ = tokio::time::timeout(self.config.tuning.request_timeout, fetch).await;
        let value = self.storage.archive.read_value(&hash).await;
        value
            .map(Some)
            .ok_or_else(|| ConsensusError::Unavailable(format!("no reachable node has archive record {key}")))
    }

    pub async fn read_archive_page(&self, hashes: Vec<RecordHash>) -> Vec<Option<Bytes>> {
        let (mut page, mut page_bytes) = (Vec::new(), 0);
        for hash in hashes.iter().take(PAGE_RECORD_COUNT) {
            let value = self.storage.archive.read_value(hash).await;
            page_bytes += value.as_ref().map_or(0, Bytes::len);
            page.push(value);
            if page_bytes >= PAGE_BYTES {
                break;
            }
        }
        page
    }

    /// Stores those of `hashes` that a reachable member has. The leader is asked first, because it is known to be up.
    pub async fn fetch_archive_records(&self, mut hashes: BTreeSet<RecordHash>) {
        let leader_address = self.leader.get_contact().map(|contact| contact.address);
        for address in leader_address.into_iter().chain(self.list_member_addresses()) {
            let mut unrequested: Vec<_> = hashes.iter().cloned().collect();
            while !unrequested.is_empty() {
                let request = ReadArchive(unrequested.iter().take(PAGE_RECORD_COUNT).cloned().collect());
                let page = match self.network.client.send_request(&address, None, &request, PAGE_TIMEOUT).await {
                    Ok(page) if (1..=request.0.len()).contains(&page.len()) => page,
                    _ => break,
                };
                unrequested.drain(..page.len());
                for value in page.into_iter().flatten() {
                    if hashes.remove(&Archive::compute_hash(&value)) {
                        self.storage.archive.insert_value(value);
                    }
                }
                self.storage.archive.flush_values().await;
            }
        }
    }

    pub async fn repair_archive(&self) {
        loop {
            if self.storage.archive.get_missing_count() > 0 {
                self.fetch_archive_records(self.storage.archive.list_missing()).await;
            }
            sleep(REPAIR_INTERVAL).await;
        }
    }

    /// Reads every record, which marks a corrupt one as missing.
    pub async fn scrub_archive(&self) {
        loop {
            for hash in self.storage.state.list_archive_hashes() {
                self.storage.archive.read_value(&hash).await;
                sleep(SCRUB_RECORD_INTERVAL).await;
            }
            sleep(self.config.tuning.archive_scrub_interval).await;
        }
    }
}
