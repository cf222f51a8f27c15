//! The check before a revert: whether some replica has each stripe of a version on its disk.
//!
//! The nodes' reports do not suffice, because a scrub may find a damaged segment only hours later.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use moefed_blobs::{BlobId, READ_BLOB};
use moefed_platform::Lane;
use moefed_protocol::{ApiError, ErrorCode, NodeId, Version};
use moefed_rpc::Method;

use super::Shard;
use super::ledger_view::LedgerReader;
use super::rounds::RoundDriver;

pub(super) const PROBE_BLOBS: Method<Vec<BlobId>, Vec<bool>> = Method::new("shard/probe-blobs", Lane::Control);
/// Limits the reads of whole blobs, so that the revert of a large model does not exceed a request's timeout.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(2);
const READ_CONCURRENCY: usize = 4;

/// Returns the blobs for which `verify_blob` returns false within [`VERIFICATION_TIMEOUT`]. It skips the weights of the
/// latest version, which a revert does not change.
async fn find_unreadable_blobs<F: Future<Output = bool>>(
    ledger: &LedgerReader,
    blobs: &[BlobId],
    verify_blob: impl Fn(BlobId) -> F,
) -> BTreeSet<BlobId> {
    let latest_hashes =
        ledger.read(|ledger| ledger.get_version(ledger.get_latest_version()).cloned()).unwrap_or_default();
    let changed_blobs =
        blobs.iter().copied().filter(|blob| latest_hashes.get(blob.stripe.to_usize()) != Some(&blob.hash));
    stream::iter(Vec::from_iter(changed_blobs))
        .map(|blob| verify_blob(blob).map(move |is_intact| (!is_intact).then_some(blob)))
        .buffer_unordered(READ_CONCURRENCY)
        .take_until(tokio::time::sleep(VERIFICATION_TIMEOUT))
        .filter_map(std::future::ready)
        .collect()
        .await
}

pub(super) async fn probe_blobs(rounds: &RoundDriver, blobs: Vec<BlobId>) -> Vec<bool> {
    let store = &rounds.replica.store;
    let verify_blob = |blob: BlobId| async move { store.verify_blob(&blob.get_key()).await.is_some() };
    // The store marks these blobs as damaged, so its probe reports them as absent.
    find_unreadable_blobs(&rounds.ledger, &blobs, verify_blob).await;
    store.probe_blobs(blobs.iter().map(|blob| blob.get_key()).collect()).await
}

impl Shard {
    /// Returns whether `node` has each of `blobs`.
    async fn probe_node(&self, node: NodeId, blobs: &Vec<BlobId>) -> Result<Vec<bool>, ApiError> {
        let peers = &self.replica.peers;
        match peers.call_node(node, &PROBE_BLOBS, blobs).await {
            // Releases before 0.3.1 lack the method, so they have to send the blobs.
            Err(error) if error.code == ErrorCode::NotFound => {
                let fetch_blob = |blob: BlobId| async move {
                    peers.call_node(node, &READ_BLOB, &blob.build_payload(Bytes::new())).await.is_ok()
                };
                let unreadable_blobs = find_unreadable_blobs(&self.rounds.ledger, blobs, fetch_blob).await;
                Ok(blobs.iter().map(|blob| !unreadable_blobs.contains(blob)).collect())
            }
            result => result,
        }
    }

    /// Returns whether a holder lacks some weights of `version`, and no holder that answers has them. Fails if no
    /// holder of some stripe answers.
    pub(crate) async fn has_missing_weights(&self, version: Version) -> Result<bool, ApiError> {
        let (peers, mut blobs_by_node) = (&self.replica.peers, BTreeMap::<NodeId, Vec<BlobId>>::new());
        let mut unconfirmed_stripes = BTreeSet::new();
        self.rounds.ledger.read(|ledger| {
            let Some(hashes) = ledger.get_version(version) else { return };
            for (stripe, placement) in ledger.get_placement().iterate_stripes() {
                unconfirmed_stripes.insert(stripe);
                for node in placement.iterate_holders().filter(|node| !peers.is_down(*node)) {
                    blobs_by_node.entry(node).or_default().push(BlobId::for_weights(stripe, hashes[stripe.to_usize()]));
                }
            }
        });
        let mut calls = FuturesUnordered::from_iter(
            (blobs_by_node.into_iter())
                .map(|(node, blobs)| async move { (self.probe_node(node, &blobs).await, blobs) }),
        );
        let mut absent_stripes = BTreeSet::new();
        while !unconfirmed_stripes.is_empty()
            && let Some((result, blobs)) = calls.next().await
        {
            let Ok(flags) = result else { continue };
            for (blob, is_present) in blobs.into_iter().zip(flags) {
                match is_present {
                    true => unconfirmed_stripes.remove(&blob.stripe),
                    false => absent_stripes.insert(blob.stripe),
                };
            }
        }
        match unconfirmed_stripes.first() {
            Some(stripe) if unconfirmed_stripes.is_disjoint(&absent_stripes) => Err(ApiError::unavailable(format!(
                "cannot check the weights of version {version}: no replica of stripe {stripe} answers"
            ))),
            stripe => Ok(stripe.is_some()),
        }
    }
}
