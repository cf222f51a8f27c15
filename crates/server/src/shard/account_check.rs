//! The checks that a node runs on itself in tests and in the simulation.

use moefed_store::BlobKey;

use super::Shard;
use super::ledger_view::{find_retained_weights, is_expected};

impl Shard {
    /// Never returns. It panics if the ledger breaks an invariant, or if its account is below the disk space of the
    /// stored blobs that it retains.
    pub(crate) async fn check_invariants(self) {
        let (reader, node) = (&self.rounds.ledger, self.replica.peers.node_id);
        let mut applied = reader.0.subscribe_applied();
        while applied.changed().await.is_ok() {
            reader.read(|ledger| {
                ledger.check_invariants();
                let Some(accounted_bytes) = ledger.count_accounted_bytes() else { return };
                let closing_weights = reader.1.borrow();
                let is_retained = |key: &BlobKey| {
                    is_expected(ledger, &closing_weights, node, key)
                        && match *key {
                            BlobKey::Weights { stripe, hash } => {
                                find_retained_weights(ledger, stripe, hash).is_some()
                                    || closing_weights.is_result(ledger.get_latest_version().get_next(), stripe, hash)
                            }
                            BlobKey::Chunk { .. } => true,
                            BlobKey::Download { .. } => false,
                        }
                };
                let stored_bytes = self.replica.store.count_record_bytes(is_retained);
                let accounted_bytes = accounted_bytes.get(&node).copied().unwrap_or(0);
                assert!(
                    stored_bytes <= accounted_bytes,
                    "node {node} stores {stored_bytes} bytes, its account has {accounted_bytes}"
                );
            });
        }
        std::future::pending().await
    }
}
