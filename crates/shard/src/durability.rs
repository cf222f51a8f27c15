//! Establishes, with one request per peer, which chunks of a submission are durable on a majority.
//!
//! The answer names the placement epoch that it holds for. The ledger refuses a commit whose stripes have moved since.
//! From feature level 2 on, the same requests collect the chunks' magnitudes, by which the ledger refuses outliers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use moefed_ledger::Ledger;
use moefed_merge::combine_magnitudes;
use moefed_protocol::{ApiError, FeatureLevel, Magnitude, NodeId, StripeIndex, StripePlacement, SubmissionId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::Shard;
use crate::chunk::Chunk;
use crate::ledger_view::{HeldStripes, describe_missing_majority, get_layout};
use crate::magnitudes::ChunkMagnitudes;
use crate::peer_api::{CONFIRM_CHUNKS, REPORT_CHUNKS};
use crate::upload::create_released_error;

const CONFIRM_TIMEOUT: Duration = Duration::from_secs(4);
/// Shorter than [`CONFIRM_TIMEOUT`], so that a replica which is still fetching reports what it has.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const FETCH_CONCURRENCY: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Durability {
    pub placement_epoch: u64,
    /// The chunks that the site must upload before it can commit.
    pub missing_stripes: Vec<StripeIndex>,
    /// Absent while chunks are missing, and at feature level 1.
    pub magnitude: Option<Magnitude>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmRequest {
    submission: SubmissionId,
    placement_epoch: u64,
    /// Chunks that some replica holds, which the receiver copies first if it should hold them too.
    stripes_to_fetch: BTreeSet<StripeIndex>,
    /// Chunks whose magnitude no replica reported, which the receiver decodes first.
    #[serde(default)]
    stripes_to_measure: BTreeSet<StripeIndex>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ChunkReport {
    /// The chunks that the replica holds durably.
    pub stripes: BTreeSet<StripeIndex>,
    magnitudes: ChunkMagnitudes,
}

/// The replicas' answers about the stripes of one submission.
struct Confirmations {
    placements: Vec<(StripeIndex, StripePlacement)>,
    durable_stripes: BTreeMap<NodeId, BTreeSet<StripeIndex>>,
    magnitudes: ChunkMagnitudes,
}

impl Confirmations {
    fn is_stored_on(&self, stripe: StripeIndex, node: NodeId) -> bool {
        self.durable_stripes.get(&node).is_some_and(|stripes| stripes.contains(&stripe))
    }

    fn iterate_missing(&self) -> impl Iterator<Item = StripeIndex> {
        self.iterate_without_majority(|stripe, node| self.is_stored_on(stripe, node))
    }

    fn iterate_unanswered(&self) -> impl Iterator<Item = StripeIndex> {
        self.iterate_without_majority(|_, node| self.durable_stripes.contains_key(&node))
    }

    fn iterate_unmeasured(&self) -> impl Iterator<Item = StripeIndex> {
        self.placements.iter().map(|(stripe, _)| *stripe).filter(|stripe| !self.magnitudes.contains_key(stripe))
    }

    fn iterate_without_majority(
        &self,
        predicate: impl Fn(StripeIndex, NodeId) -> bool,
    ) -> impl Iterator<Item = StripeIndex> {
        self.placements
            .iter()
            .filter(move |(stripe, placement)| !placement.has_majority(|node| predicate(*stripe, node)))
            .map(|(stripe, _)| *stripe)
    }
}

impl Shard {
    pub async fn check_durability(&self, submission: SubmissionId) -> Result<Durability, ApiError> {
        let snapshot = self.ledger.read(|ledger| {
            let placement = ledger.get_placement();
            let chunks = ledger.get_submission(&submission)?.manifest.chunks.iter();
            Some((
                placement.epoch,
                chunks.map(|chunk| (chunk.stripe, placement.get_stripe(chunk.stripe).clone())).collect(),
            ))
        });
        let (placement_epoch, placements) = snapshot.ok_or_else(|| create_released_error(submission))?;
        let needs_magnitude = self.ledger.read(Ledger::get_feature_level) >= FeatureLevel::V2;
        let mut confirmations =
            Confirmations { placements, durable_stripes: BTreeMap::new(), magnitudes: BTreeMap::new() };
        let mut request = ConfirmRequest {
            submission,
            placement_epoch,
            stripes_to_fetch: BTreeSet::new(),
            stripes_to_measure: BTreeSet::new(),
        };
        self.collect_confirmations(&request, &mut confirmations).await?;

        // A copy between replicas spares the site's uplink, as when a leader died halfway through a fan-out.
        let has_copy = |stripe: &_| confirmations.durable_stripes.values().any(|stripes| stripes.contains(stripe));
        request.stripes_to_fetch = confirmations.iterate_missing().filter(has_copy).collect();
        if !request.stripes_to_fetch.is_empty() {
            confirmations.durable_stripes.clear();
            self.collect_confirmations(&request, &mut confirmations).await?;
        }
        let missing_stripes: Vec<_> = confirmations.iterate_missing().collect();
        let magnitude = match needs_magnitude && missing_stripes.is_empty() {
            true => Some(self.collect_magnitude(request, confirmations).await?),
            false => None,
        };
        Ok(Durability { placement_epoch, missing_stripes, magnitude })
    }

    /// Sends further requests only if the replicas that validated a chunk have restarted or did not answer.
    async fn collect_magnitude(
        &self,
        mut request: ConfirmRequest,
        mut confirmations: Confirmations,
    ) -> Result<Magnitude, ApiError> {
        request.stripes_to_measure = confirmations.iterate_unmeasured().collect();
        if !request.stripes_to_measure.is_empty() {
            confirmations.durable_stripes.clear();
            self.collect_confirmations(&request, &mut confirmations).await?;
        }
        match confirmations.iterate_unmeasured().count() {
            0 => Ok(combine_magnitudes(&self.ledger.read(get_layout), &confirmations.magnitudes)),
            count => Err(ApiError::unavailable(format!("the replicas have yet to measure {count} chunks"))),
        }
    }

    async fn request_chunk_report(&self, node: NodeId, request: &ConfirmRequest) -> Result<ChunkReport, ApiError> {
        if self.ledger.read(Ledger::get_feature_level) >= FeatureLevel::V2 {
            return self.call_replica(node, REPORT_CHUNKS, request).await;
        }
        let stripes = self.call_replica(node, CONFIRM_CHUNKS, request).await?;
        Ok(ChunkReport { stripes, magnitudes: BTreeMap::new() })
    }

    /// Fails unless a majority of every stripe's replicas answers.
    async fn collect_confirmations(
        &self,
        request: &ConfirmRequest,
        confirmations: &mut Confirmations,
    ) -> Result<(), ApiError> {
        let mut outstanding: BTreeSet<_> =
            confirmations.placements.iter().flat_map(|(_, placement)| placement.iterate_holders()).collect();
        let call = |node| async move { (node, self.request_chunk_report(node, request).await) };
        let mut calls: FuturesUnordered<_> = outstanding.iter().copied().map(call).collect();
        let mut timeout = std::pin::pin!(tokio::time::sleep(CONFIRM_TIMEOUT));
        while confirmations.iterate_missing().next().is_some() {
            let is_decidable = confirmations.iterate_unanswered().next().is_none();
            let answer = tokio::select! {
                biased;
                answer = calls.next() => answer,
                () = self.peers.wait_until_down(&outstanding), if is_decidable => None,
                () = &mut timeout => None,
            };
            let Some((node, result)) = answer else { break };
            outstanding.remove(&node);
            if let Ok(report) = result {
                confirmations.durable_stripes.insert(node, report.stripes);
                confirmations.magnitudes.extend(report.magnitudes);
            }
        }
        let unanswered: Vec<_> = confirmations.iterate_unanswered().collect();
        if unanswered.is_empty() {
            return Ok(());
        }
        let has_answered = |_, node| confirmations.durable_stripes.contains_key(&node);
        Err(ApiError::unavailable(
            self.ledger.read(|ledger| describe_missing_majority(ledger, &unanswered, has_answered)),
        ))
    }

    /// Returns the stripes of the submission that this node holds durably, under an epoch at least as new as the
    /// request's. Under an older one it might be about to release them.
    pub(crate) async fn confirm_chunks(&self, request: ConfirmRequest) -> Result<ChunkReport, ApiError> {
        let find_manifest = |ledger: &Ledger| {
            let record = ledger.get_submission(&request.submission)?;
            let is_current = ledger.get_placement().epoch >= request.placement_epoch;
            is_current.then(|| (record.manifest.clone(), HeldStripes::new(ledger, self.node_id)))
        };
        let (manifest, held_stripes) = self.ledger.wait_for_entry("the submission or its epoch", find_manifest).await?;
        let blobs: Vec<_> =
            Chunk::iterate_held(request.submission, &manifest, &held_stripes).map(|chunk| chunk.get_blob()).collect();
        let absent_blobs: Vec<_> = blobs
            .iter()
            .copied()
            .filter(|blob| request.stripes_to_fetch.contains(&blob.stripe) && !self.store.contains(&blob.get_key()))
            .collect();
        let fetches = stream::iter(absent_blobs).for_each_concurrent(FETCH_CONCURRENCY, |blob| async move {
            if let Err(error) = self.copy_from_peer(blob).await {
                tracing::debug!(%error, "the site has to upload a chunk again");
            }
        });
        let unmeasured_chunks: Vec<_> = Chunk::iterate_held(request.submission, &manifest, &held_stripes)
            .filter(|chunk| request.stripes_to_measure.contains(&chunk.get_info().stripe))
            .collect();
        let deadline = Instant::now() + FETCH_TIMEOUT;
        let _ = timeout_at(deadline, fetches).await;
        let _ = timeout_at(deadline, self.measure_chunks(unmeasured_chunks)).await;
        let stripes = blobs.iter().filter(|blob| self.store.contains(&blob.get_key())).map(|blob| blob.stripe);
        Ok(ChunkReport { stripes: stripes.collect(), magnitudes: self.magnitudes.list_chunks(request.submission) })
    }
}
