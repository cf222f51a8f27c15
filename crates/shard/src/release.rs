//! Deletes the blobs that the ledger no longer expects on this node.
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
        let get_progress = |ledger: &Ledger| (ledger.get_latest_version(), ledger.get_placement().epoch);
        loop {
            let progress = self.ledger.read(get_progress);
            for keys in self.store.list_keys().chunks(KEYS_PER_LEDGER_READ) {
                self.ledger.read(|ledger| {
                    keys.iter().filter(|key| !self.is_needed(ledger, key)).for_each(|key| self.store.remove(key));
                });
                tokio::task::yield_now().await;
            }
            self.ledger.read(|ledger| self.magnitudes.remove_released(ledger));
            self.store.reclaim().await;
            let wait_for_change = self.ledger.wait_for(|ledger| (get_progress(ledger) != progress).then_some(()));
            let _ = tokio::time::timeout(RELEASE_INTERVAL, wait_for_change).await;
            tokio::time::sleep(RELEASE_DELAY).await;
        }
    }

    fn is_needed(&self, ledger: &Ledger, key: &BlobKey) -> bool {
        match *key {
            BlobKey::Chunk { submission, stripe } => {
                let is_expected = ledger.get_submission(&submission).is_some()
                    && ledger.get_placement().get_stripe(stripe).is_held_by(self.node_id);
                // The sum needs the chunk once more, to subtract it.
                let is_in_sum = !is_expected && self.sums.contains_chunk(submission, stripe);
                if is_in_sum {
                    self.sums.request_catch_up();
                }
                is_expected || is_in_sum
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
