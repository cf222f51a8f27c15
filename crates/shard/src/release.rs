//! Deletes the blobs that the ledger no longer expects on this node, from the store and from the cache.
//!
//! A blob is stored only after this node has applied the entry that expects it, so one that the ledger does not list
//! has been released by a later entry. The check and the removal happen under one ledger read: an entry that expects
//! the blob again, such as a move back to this node, is applied either before the check or after the removal.

use std::time::Duration;

use moefed_ledger::Ledger;
use moefed_store::BlobKey;

use crate::Shard;
use crate::ledger_view::find_retained_weights;

/// Releases that publish no version, such as a superseded submission, are noticed within this time.
const RELEASE_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps deletion away from the burst of downloads that follows a publication.
const RELEASE_DELAY: Duration = Duration::from_millis(200);
const KEYS_PER_LEDGER_READ: usize = 512;

impl Shard {
    pub(crate) async fn run_release(self) {
        let get_progress = |ledger: &Ledger| {
            let retention = (ledger.get_oldest_round(), ledger.iterate_versions().count());
            (ledger.get_latest_version(), ledger.get_placement().epoch, retention)
        };
        let mut settled_revisions = None;
        loop {
            let (progress, revisions) = (self.ledger.read(get_progress), Some(self.get_revisions()));
            if revisions != settled_revisions && self.remove_released_blobs().await {
                settled_revisions = revisions;
            }
            self.ledger.read(|ledger| {
                self.magnitudes.retain_pending(ledger);
                self.blobs.cache.retain_keys(|key| self.is_expected(ledger, key));
            });
            self.store.reclaim().await;
            let wait_for_change = self.ledger.wait_for(|ledger| (get_progress(ledger) != progress).then_some(()));
            let _ = tokio::time::timeout(RELEASE_INTERVAL, wait_for_change).await;
            tokio::time::sleep(RELEASE_DELAY).await;
        }
    }

    /// Returns false if a released chunk remains, because a sum needs it once more to subtract it.
    async fn remove_released_blobs(&self) -> bool {
        let mut is_complete = true;
        for keys in self.store.list_keys().chunks(KEYS_PER_LEDGER_READ) {
            self.ledger.read(|ledger| {
                for key in keys.iter().filter(|key| !self.is_expected(ledger, key)) {
                    match *key {
                        BlobKey::Chunk { submission, stripe } if self.sums.contains_chunk(submission, stripe) => {
                            self.sums.request_catch_up();
                            is_complete = false;
                        }
                        _ => self.store.remove(key),
                    }
                }
            });
            tokio::task::yield_now().await;
        }
        is_complete
    }

    fn is_expected(&self, ledger: &Ledger, key: &BlobKey) -> bool {
        match *key {
            BlobKey::Chunk { submission, stripe } => {
                ledger.is_submission_retained(&submission)
                    && ledger.get_placement().get_stripe(stripe).is_held_by(self.node_id)
            }
            // While a round is closing, weights that no version lists may be its result.
            BlobKey::Weights { stripe, hash } => {
                ledger.get_closing_round().is_some()
                    || find_retained_weights(ledger, stripe, hash)
                        .is_some_and(|placement| placement.is_held_by(self.node_id))
            }
            BlobKey::Download { stripe, hash, .. } => {
                ledger.get_version(ledger.get_latest_version()).is_some_and(|hashes| hashes[stripe.to_usize()] == hash)
                    && ledger.get_placement().get_stripe(stripe).is_held_by(self.node_id)
            }
        }
    }
}
