//! Verifies the local archive records, and copies the missing ones from peers: on a read, and in the background.
//!
//! A snapshot carries only the index, so a node with an empty disk serves rounds while it copies the records. After one
//! node was wiped and another installed a snapshot, a single node may hold a record. A record is therefore lost only
//! after an answer from every member that has not failed, and from a majority of the voters. A node that was not asked
//! has not answered, nor has one on which an I/O error may hide the record.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::config::PAGE_BYTES;
use crate::local_raft::LocalRaft;
use crate::methods::READ_ARCHIVE;
use crate::raft_types::has_quorum;
use crate::read_barrier::BarrierReader;
use crate::storage::RecordHash;
use crate::{ConsensusError, StateMachine};

const PAGE_RECORD_COUNT: usize = 256;
const MIN_PAGE_TIMEOUT: Duration = Duration::from_secs(3);
/// The timeout doubles up to this value while pages time out. It suffices for a link of 0.6 Mbit/s.
const MAX_PAGE_TIMEOUT: Duration = Duration::from_secs(48);
/// Fetched records are written together, as one pack, once they have this size or their batch ends.
const FLUSH_BYTES: usize = 12 << 20;
const BATCH_RECORD_COUNT: usize = 4096;
/// Each batch has one page in flight, so the rate is this many pages for each round trip.
const CONCURRENT_BATCH_COUNT: usize = 6;
const REPAIR_INTERVAL: Duration = Duration::from_millis(500);
/// Limits every scrub but the first to 50 records a second.
const SCRUB_RECORD_INTERVAL: Duration = Duration::from_millis(20);
const SCRUB_READ_BYTES: usize = 8 << 20;

/// One attempt to fetch a set of records from the peers that were known when it began.
struct Fetch {
    /// The ids and addresses of the peers that have answered every request so far.
    peers: Mutex<Vec<(u32, String)>>,
    /// The records that some peer may have but cannot read.
    unreadable_hashes: Mutex<BTreeSet<RecordHash>>,
    page_timeout: Duration,
}

impl Fetch {
    fn has_peer(&self, node_id: u32) -> bool {
        self.peers.lock().iter().any(|(peer_id, _)| *peer_id == node_id)
    }
}

pub(crate) struct ArchiveRepairer<M: StateMachine> {
    local: Arc<LocalRaft<M>>,
    barrier_reader: Arc<BarrierReader<M>>,
}

impl<M: StateMachine> ArchiveRepairer<M> {
    pub fn new(local: &Arc<LocalRaft<M>>, barrier_reader: Arc<BarrierReader<M>>) -> Arc<Self> {
        let repairer = Arc::new(Self { local: local.clone(), barrier_reader });
        local.register_handler(READ_ARCHIVE, &repairer, async |repairer, hashes, _| {
            Ok(repairer.read_archive_page(hashes).await)
        });
        repairer
    }

    pub async fn read_archive_record(&self, key: &str) -> Result<Option<Bytes>, ConsensusError> {
        let Some(hash) = self.local.storage.state.get_archive_hash(key) else { return Ok(None) };
        let read_local_value =
            async || self.local.storage.archive.read_values(vec![hash], PAGE_BYTES).await.pop().flatten();
        if let Some(value) = read_local_value().await {
            return Ok(Some(value));
        }
        let fetch = self.begin_fetch(MIN_PAGE_TIMEOUT);
        let download = self.fetch_archive_records(vec![hash], &fetch);
        let absent_hashes = timeout(self.local.config.tuning.request_timeout, download).await.unwrap_or_default();
        // The value is readable before it is durable, so a full disk does not fail the read.
        match read_local_value().await {
            Some(value) => Ok(Some(value)),
            None if self.local.storage.state.get_archive_hash(key).is_none() => Ok(None),
            None if !absent_hashes.is_empty() && self.is_absent(hash, &fetch) && self.is_conclusive(&fetch) => {
                Err(ConsensusError::RecordLost(key.to_owned()))
            }
            None => Err(ConsensusError::Unavailable(format!("no reachable node has archive record {key}"))),
        }
    }

    async fn read_archive_page(&self, mut hashes: Vec<RecordHash>) -> Vec<Option<Bytes>> {
        hashes.truncate(PAGE_RECORD_COUNT);
        let archive = &self.local.storage.archive;
        let answers = archive.read_values(hashes.clone(), PAGE_BYTES).await.into_iter().zip(hashes);
        answers.map(|(value, hash)| value.or_else(|| (!archive.is_absent(hash)).then(Bytes::new))).collect()
    }

    /// The leader is asked first, because it is known to be up.
    fn begin_fetch(&self, page_timeout: Duration) -> Fetch {
        let leader_id = self.local.leader.get_contact().map(|contact| contact.ballot.node_id);
        let mut peers = self.local.list_peers();
        peers.sort_by_key(|(node_id, _)| Some(*node_id) != leader_id);
        Fetch { peers: Mutex::new(peers), unreadable_hashes: Mutex::default(), page_timeout }
    }

    /// Returns those of `hashes` that no peer has sent.
    async fn fetch_archive_records(&self, mut hashes: Vec<RecordHash>, fetch: &Fetch) -> Vec<RecordHash> {
        let (peers, mut records, mut record_bytes) = (fetch.peers.lock().clone(), Vec::new(), 0);
        for (node_id, address) in peers {
            let mut unrequested = std::mem::take(&mut hashes);
            while !unrequested.is_empty() && fetch.has_peer(node_id) {
                let Some(page) = self.request_archive_page(&address, node_id, &unrequested, fetch).await else {
                    fetch.peers.lock().retain(|(peer_id, _)| *peer_id != node_id);
                    break;
                };
                for (hash, value) in unrequested.drain(..page.len()).zip(page) {
                    record_bytes += value.as_ref().map_or(0, Bytes::len);
                    match value {
                        Some(value) if RecordHash::compute(&value) == hash => {
                            self.local.storage.archive.reconsider_losses(hash);
                            records.push((hash, value));
                        }
                        Some(_) => {
                            fetch.unreadable_hashes.lock().insert(hash);
                            hashes.push(hash);
                        }
                        None => hashes.push(hash),
                    }
                }
                if record_bytes >= FLUSH_BYTES {
                    record_bytes = 0;
                    self.local.storage.archive.supply_values(std::mem::take(&mut records));
                    self.local.storage.archive.flush_values().await;
                }
            }
            hashes.append(&mut unrequested);
        }
        self.local.storage.archive.supply_values(records);
        hashes
    }

    /// Returns the peer's answers for a nonempty prefix of `hashes`.
    async fn request_archive_page(
        &self,
        address: &str,
        node_id: u32,
        hashes: &[RecordHash],
        fetch: &Fetch,
    ) -> Option<Vec<Option<Bytes>>> {
        let request = Vec::from_iter(hashes.iter().take(PAGE_RECORD_COUNT).copied());
        let page =
            self.local.call_peer(address, Some(node_id), &READ_ARCHIVE, &request, fetch.page_timeout).await.ok()?;
        (1..=request.len()).contains(&page.len()).then_some(page)
    }

    /// Returns whether no I/O error, here or on a peer, can have hidden a record that `fetch` has not found.
    fn is_absent(&self, hash: RecordHash, fetch: &Fetch) -> bool {
        self.local.storage.archive.is_absent(hash) && !fetch.unreadable_hashes.lock().contains(&hash)
    }

    /// Returns whether enough nodes have answered `fetch` for an absent record to be lost.
    fn is_conclusive(&self, fetch: &Fetch) -> bool {
        let has_answered = |node_id| node_id == self.local.config.node_id || fetch.has_peer(node_id);
        let have_members_answered = self.local.storage.state.read_machine(|machine, _| {
            let mut node_ids = machine.list_members().into_iter().map(|member| member.node_id);
            node_ids.all(|node_id| has_answered(node_id) || machine.has_member_failed(node_id))
        });
        have_members_answered
            && self.local.raft.get().is_some_and(|raft| {
                let stored = raft.server_metrics().borrow_watched().membership_config.clone();
                has_quorum(stored.membership().get_joint_config(), has_answered)
            })
    }

    pub async fn repair_archive(&self) {
        let mut page_timeout = MIN_PAGE_TIMEOUT;
        let archive = &self.local.storage.archive;
        loop {
            // This starts the deletion delay of all absent files together.
            self.verify_records(&archive.find_records_without_files().await, drop).await;
            let (fetch, started_at) = (self.begin_fetch(page_timeout), Instant::now());
            let batches: Vec<_> = archive.list_missing().chunks(BATCH_RECORD_COUNT).map(<[_]>::to_vec).collect();
            let repairs = stream::iter(batches).map(|hashes| self.repair_batch(hashes, &fetch));
            let absent_hashes = repairs.buffer_unordered(CONCURRENT_BATCH_COUNT).concat().await;
            let may_have_timed_out = !absent_hashes.is_empty() && started_at.elapsed() >= page_timeout;
            page_timeout = if may_have_timed_out { MAX_PAGE_TIMEOUT.min(2 * page_timeout) } else { MIN_PAGE_TIMEOUT };
            if !absent_hashes.is_empty() {
                archive.read_returned_files().await;
            }
            let may_be_lost = |hash: &RecordHash| archive.is_awaited(*hash) && self.is_absent(*hash, &fetch);
            let lost_hashes: BTreeSet<_> = absent_hashes.into_iter().filter(may_be_lost).collect();
            // A state that lags may list a record that the peers have deleted, or lack a member.
            if !lost_hashes.is_empty()
                && self.barrier_reader.wait_for_read_barrier().await.is_ok()
                && self.is_conclusive(&fetch)
            {
                for (key, hash) in self.local.storage.state.find_archive_keys(&lost_hashes) {
                    tracing::error!(key = &*key, "an archive record is lost on every reachable node");
                    archive.mark_lost(hash, key);
                }
            }
            sleep(REPAIR_INTERVAL).await;
        }
    }

    /// Returns those of `hashes` that no peer has sent.
    async fn repair_batch(&self, hashes: Vec<RecordHash>, fetch: &Fetch) -> Vec<RecordHash> {
        let absent_hashes = self.fetch_archive_records(hashes, fetch).await;
        self.local.storage.archive.flush_values().await;
        // The local read may have failed for a transient cause, such as the limit on open files.
        self.verify_records(&absent_hashes, drop).await;
        absent_hashes
    }

    /// Reads the records at full speed, which marks a corrupt one as missing.
    async fn verify_records(&self, mut hashes: &[RecordHash], report_remaining_count: impl Fn(usize)) {
        while !hashes.is_empty() {
            let batch = hashes.iter().take(BATCH_RECORD_COUNT).copied().collect();
            hashes = &hashes[self.local.storage.archive.read_values(batch, SCRUB_READ_BYTES).await.len()..];
            report_remaining_count(hashes.len());
        }
    }

    /// The first pass runs at full speed, because the node is not ready before it ends.
    pub async fn scrub_archive(&self) {
        let archive = &self.local.storage.archive;
        self.verify_records(&archive.list_stored().await, |count| archive.set_unchecked_count(count)).await;
        archive.set_unchecked_count(0);
        loop {
            sleep(self.local.config.tuning.archive_scrub_interval).await;
            for hash in archive.list_stored().await {
                self.verify_records(&[hash], drop).await;
                sleep(SCRUB_RECORD_INTERVAL).await;
            }
        }
    }
}
