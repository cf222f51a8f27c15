//! The check before a revert: whether some replica has each stripe of a version on its disk.
//!
//! The nodes' reports do not suffice, because a scrub may find a deleted or truncated segment only hours later.

use std::collections::{BTreeMap, BTreeSet};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use moefed_blobs::{BlobId, Replica};
use moefed_platform::Lane;
use moefed_protocol::{NodeId, Version};
use moefed_rpc::Method;

use super::Shard;

pub(super) const PROBE_BLOBS: Method<Vec<BlobId>, Vec<bool>> = Method::new("shard/probe-blobs", Lane::Control);
const PROBE_CONCURRENCY: usize = 8;

pub(super) async fn probe_blobs(replica: &Replica, blobs: Vec<BlobId>) -> Vec<bool> {
    let probe_blob = |blob: BlobId| async move { replica.store.probe_blob(&blob.get_key()).await };
    stream::iter(blobs).map(probe_blob).buffered(PROBE_CONCURRENCY).collect().await
}

impl Shard {
    /// Returns whether a holder lacks some weights of `version`, and no holder that is up has them.
    pub(crate) async fn has_missing_weights(&self, version: Version) -> bool {
        let (peers, mut blobs_by_node) = (&self.replica.peers, BTreeMap::<NodeId, Vec<BlobId>>::new());
        self.rounds.ledger.read(|ledger| {
            let Some(hashes) = ledger.get_version(version) else { return };
            for (stripe, placement) in ledger.get_placement().iterate_stripes() {
                for node in placement.iterate_holders().filter(|node| !peers.is_down(*node)) {
                    blobs_by_node.entry(node).or_default().push(BlobId::for_weights(stripe, hashes[stripe.to_usize()]));
                }
            }
        });
        let mut calls = FuturesUnordered::from_iter(
            (blobs_by_node.into_iter())
                .map(|(node, blobs)| async move { (peers.call_node(node, &PROBE_BLOBS, &blobs).await, blobs) }),
        );
        let (mut absent_blobs, mut present_blobs) = (BTreeSet::new(), BTreeSet::new());
        while let Some((result, blobs)) = calls.next().await {
            // Releases before 0.3.1 refuse the request, and may have the weights.
            let flags = result.unwrap_or_else(|_| vec![true; blobs.len()]);
            for (blob, is_present) in blobs.into_iter().zip(flags) {
                if is_present { &mut present_blobs } else { &mut absent_blobs }.insert(blob);
            }
            if present_blobs.len() == self.rounds.ledger.read(|ledger| ledger.get_placement().stripes.len()) {
                break;
            }
        }
        !absent_blobs.is_subset(&present_blobs)
    }
}
