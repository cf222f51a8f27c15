//! The hashes and lengths of a submission's chunks, which the ledger lacks from feature level 5 on.
//!
//! The record header of a stored chunk is its entry. Lists exist only to check what a site uploads, so no commit and no
//! publication depends on one, and a repeated begin restores them. journal/chunk-lists.md has the safety argument.

mod files;
mod local;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use moefed_blobs::Replica;
use moefed_platform::Lane;
use moefed_platform::process::spawn;
use moefed_protocol::limits::REPLICA_COUNT;
use moefed_protocol::{ApiError, ChunkInfo, ErrorCode, Manifest, ManifestSummary, NodeId, StripeIndex, SubmissionId};
use moefed_rpc::Method;
use moefed_store::BlobKey;
use tokio::time::{Instant, sleep, sleep_until};

pub use self::local::{LocalChunkLists, SubmissionKey};
use super::ledger_view::LedgerReader;

pub(super) const STORE_ENTRIES: Method<(SubmissionKey, Vec<ChunkInfo>), ()> =
    Method::new("shard/add-chunk-entries", Lane::Bulk);
pub(super) const FIND_ENTRIES: Method<(SubmissionId, Vec<StripeIndex>), Vec<ChunkInfo>> =
    Method::new("shard/find-chunk-entries", Lane::Control);
/// Bounds a message to about 4 MB.
const MAX_MESSAGE_ENTRY_COUNT: usize = 1 << 16;
/// The other nodes are asked too if the holders have not answered within this time.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const FIND_TIMEOUT: Duration = Duration::from_secs(4);
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);

pub struct ChunkLists {
    pub(super) ledger: Arc<LedgerReader>,
    pub(super) replica: Arc<Replica>,
    pub(super) local: LocalChunkLists,
}

impl ChunkLists {
    /// Never returns.
    pub(super) async fn run_maintenance(self: Arc<Self>) {
        let release_lists = async {
            self.ledger.wait_until_current().await;
            loop {
                sleep(RELEASE_INTERVAL).await;
                self.ledger.read(|ledger| self.local.release_lists(ledger));
            }
        };
        tokio::join!(biased; self.local.run_writes(), release_lists);
    }

    /// Returns whether the ledger has the submission without its chunks, and a site may still have to upload one.
    pub fn needs_list(&self, id: SubmissionId) -> bool {
        self.ledger.read(|ledger| {
            local::is_unpublished(ledger, &id)
                && ledger.get_submission(&id).is_some_and(|record| record.manifest.get_chunk_list().is_none())
        })
    }

    /// Keeps `chunks`, which are entries of a valid manifest, and starts to send each to the holders of its stripe. Other
    /// nodes replace the holders that are down, so that a chunk which only two nodes store does not take its entry with it.
    pub fn distribute_entries(&self, key: &SubmissionKey, chunks: &[ChunkInfo]) {
        self.local.add_entries(key, chunks);
        let (peers, mut parts) = (&self.replica.peers, BTreeMap::<NodeId, Vec<ChunkInfo>>::new());
        self.ledger.read(|ledger| {
            let mut up_nodes = Vec::from_iter(ledger.iterate_nodes().map(|node| node.spec.id));
            up_nodes.retain(|node| *node == peers.node_id || !peers.is_down(*node));
            let first_index = usize::from(key.id.0.0[0]) % up_nodes.len().max(1);
            up_nodes.rotate_left(first_index);
            for chunk in chunks {
                let placement = ledger.get_placement().get_stripe(chunk.stripe);
                let holders = placement.iterate_holders().filter(|node| up_nodes.contains(node));
                let other_nodes = up_nodes.iter().copied().filter(|node| !placement.is_held_by(*node));
                let other_count = REPLICA_COUNT.saturating_sub(holders.clone().count());
                for node in holders.chain(other_nodes.take(other_count)).filter(|node| *node != peers.node_id) {
                    parts.entry(node).or_default().push(*chunk);
                }
            }
        });
        for (node, part) in parts {
            let (peers, key) = (peers.clone(), key.clone());
            spawn(async move {
                for entries in part.chunks(MAX_MESSAGE_ENTRY_COUNT) {
                    if let Err(error) = peers.call_node(node, &STORE_ENTRIES, &(key.clone(), entries.to_vec())).await {
                        return tracing::debug!(%error, submission = %key.id, "cannot send a part of a chunk list");
                    }
                }
            });
        }
    }

    /// Returns those entries that this node has, in a list or in its store.
    pub(super) fn find_local_entries(&self, submission: SubmissionId, stripes: &[StripeIndex]) -> Vec<ChunkInfo> {
        let list = self.local.get_list(submission);
        let find_entry = |&stripe: &StripeIndex| {
            ChunkInfo::find_in(&list, stripe).copied().or_else(|| {
                let (hash, length) = self.replica.store.find_hash_and_length(&BlobKey::Chunk { submission, stripe })?;
                Some(ChunkInfo { stripe, hash, length: length as u32 })
            })
        };
        stripes.iter().filter_map(find_entry).collect()
    }

    /// Returns the entry of each of `stripes`. The error's code is `NotFound` if the site must begin again.
    pub async fn find_entries(
        &self,
        id: SubmissionId,
        manifest: &ManifestSummary,
        stripes: &[StripeIndex],
    ) -> Result<Vec<ChunkInfo>, ApiError> {
        if let Some(stripe) = stripes.iter().find(|stripe| manifest.find_chunk(**stripe).is_none()) {
            return Err(ApiError::invalid_input(format!("submission {id} has no chunk for stripe {stripe}")));
        }
        if let Some(list) = manifest.get_chunk_list() {
            return Ok(stripes.iter().filter_map(|stripe| ChunkInfo::find_in(list, *stripe)).copied().collect());
        }
        let local_entries = self.find_local_entries(id, stripes);
        if local_entries.len() == stripes.len() {
            return Ok(local_entries);
        }
        let mut entries = BTreeMap::from_iter(local_entries.into_iter().map(|chunk| (chunk.stripe, chunk)));
        let missing_stripes = Vec::from_iter(stripes.iter().copied().filter(|stripe| !entries.contains_key(stripe)));
        for page in missing_stripes.chunks(MAX_MESSAGE_ENTRY_COUNT) {
            let fetched_entries = Box::pin(self.fetch_entries(id, page.iter().copied().collect())).await?;
            entries.extend(fetched_entries.into_iter().map(|chunk| (chunk.stripe, chunk)));
        }
        Ok(stripes.iter().map(|stripe| entries[stripe]).collect())
    }

    /// Asks each holder for its stripes, and then every node for the rest.
    async fn fetch_entries(
        &self,
        id: SubmissionId,
        mut missing_stripes: BTreeSet<StripeIndex>,
    ) -> Result<Vec<ChunkInfo>, ApiError> {
        let (peers, started_at) = (&self.replica.peers, Instant::now());
        let mut requests = BTreeMap::<NodeId, Vec<StripeIndex>>::new();
        let mut other_nodes = self.ledger.read(|ledger| {
            for stripe in &missing_stripes {
                let holders = ledger.get_placement().get_stripe(*stripe).iterate_holders();
                holders.for_each(|node| requests.entry(node).or_default().push(*stripe));
            }
            Vec::from_iter(ledger.iterate_nodes().map(|node| node.spec.id).filter(|node| *node != peers.node_id))
        });
        requests.remove(&peers.node_id);
        let call = |node, stripes| async move { (node, peers.call_node(node, &FIND_ENTRIES, &(id, stripes)).await) };
        let mut outstanding_nodes = Vec::from_iter(requests.keys().copied());
        let mut calls = FuturesUnordered::from_iter(requests.into_iter().map(|(node, stripes)| call(node, stripes)));
        let (mut entries, mut answered_nodes) = (Vec::new(), BTreeSet::from([peers.node_id]));
        while !missing_stripes.is_empty() {
            let awaited_nodes = BTreeSet::from_iter(outstanding_nodes.iter().copied());
            let deadline = started_at + if other_nodes.is_empty() { FIND_TIMEOUT } else { HEDGE_DELAY };
            // Nodes that are reported as down get the same time to answer as the holders.
            let wait_until_down = async {
                sleep_until(started_at + HEDGE_DELAY).await;
                peers.wait_until_down(&awaited_nodes).await;
            };
            let answer = tokio::select! {
                biased;
                answer = calls.next() => answer,
                () = wait_until_down => None,
                () = sleep_until(deadline) => None,
            };
            match answer {
                Some((node, result)) => {
                    let position = outstanding_nodes.iter().position(|other| *other == node);
                    outstanding_nodes.swap_remove(position.expect("each call has one answer"));
                    answered_nodes.extend(result.is_ok().then_some(node));
                    entries.extend(result.into_iter().flatten().filter(|chunk| missing_stripes.remove(&chunk.stripe)));
                }
                None if other_nodes.is_empty() => return Err(self.create_error(id, &missing_stripes, &answered_nodes)),
                None => {
                    calls.extend(other_nodes.iter().map(|node| call(*node, Vec::from_iter(missing_stripes.clone()))));
                    outstanding_nodes.append(&mut other_nodes);
                }
            }
        }
        Ok(entries)
    }

    /// A node that reaches no majority of a stripe could not store its chunk either, so its site must try another.
    fn create_error(&self, id: SubmissionId, stripes: &BTreeSet<StripeIndex>, answered: &BTreeSet<NodeId>) -> ApiError {
        let catalog = &self.replica.peers.catalog;
        let lacks_majority = |stripe: &_| !catalog.get_placement(*stripe).has_majority(|node| answered.contains(&node));
        let unreachable_stripes = Vec::from_iter(stripes.iter().copied().filter(lacks_majority));
        if !unreachable_stripes.is_empty() {
            let has_answered = |_, node| answered.contains(&node);
            return ApiError::unavailable(catalog.describe_missing_majority(&unreachable_stripes, &has_answered));
        }
        let stripe = stripes.first().expect("a search fails only while an entry is missing");
        let message = format!("no reachable node has the chunk of submission {id} for stripe {stripe}, or its hash");
        ApiError::new(ErrorCode::NotFound, message)
    }

    /// Returns the whole manifest of a retained submission.
    pub async fn assemble_manifest(&self, id: SubmissionId) -> Result<Manifest, ApiError> {
        let summary = self.ledger.0.load_manifest(id).await?;
        let chunks = self.find_entries(id, &summary, &Vec::from_iter(summary.iterate_stripes())).await;
        Ok(summary.build_manifest(chunks.map_err(|error| ApiError::unavailable(error.message))?))
    }
}
