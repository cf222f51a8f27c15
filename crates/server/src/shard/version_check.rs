//! The check before a revert: whether some replica has each stripe of a version on its disk.
//!
//! The nodes' reports do not suffice, because a scrub may find a deleted or truncated segment only hours later.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use moefed_blobs::{BlobId, Replica};
use moefed_platform::Lane;
use moefed_protocol::{ApiError, ErrorCode, NodeId, Version};
use moefed_rpc::Method;

use super::Shard;

pub(super) const PROBE_BLOBS: Method<Vec<BlobId>, Vec<bool>> = Method::new("shard/probe-blobs", Lane::Control);

pub(super) async fn probe_blobs(replica: &Replica, blobs: Vec<BlobId>) -> Vec<bool> {
    replica.store.probe_blobs(blobs.iter().map(|blob| blob.get_key()).collect()).await
}

impl Shard {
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
                .map(|(node, blobs)| async move { (peers.call_node(node, &PROBE_BLOBS, &blobs).await, blobs) }),
        );
        let mut absent_stripes = BTreeSet::new();
        while !unconfirmed_stripes.is_empty()
            && let Some((result, blobs)) = calls.next().await
        {
            let flags = match result {
                Ok(flags) => flags,
                // Releases before 0.3.1 lack the method, and may have the weights.
                Err(error) if error.code == ErrorCode::NotFound => vec![true; blobs.len()],
                Err(_) => continue,
            };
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
