//! Deletes the blobs that the catalog no longer expects on this node, from the store and from the cache.
//!
//! A blob is stored only after the catalog expects it, so one that the catalog does not list has been released. The
//! catalog does not change between the check and the removal, so a move back to this node precedes or follows both.

use std::time::Duration;

use moefed_store::BlobKey;

use crate::replica::Replica;

/// Releases that publish no version, such as a superseded submission, are noticed within this time.
const RELEASE_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps deletion away from the burst of downloads that follows a publication.
const RELEASE_DELAY: Duration = Duration::from_millis(200);
const KEYS_PER_CATALOG_READ: usize = 512;

/// Never returns. A released blob stays in the store until `prepare_removal` returns true for it.
pub async fn run_release(replica: &Replica, prepare_removal: impl Fn(&BlobKey) -> bool) {
    let (store, catalog, node) = (&replica.store, &replica.peers.catalog, replica.peers.node_id);
    let mut settled_revisions = None;
    loop {
        let (next_release, revisions) =
            (catalog.watch_releases(), Some((catalog.get_revision(), store.get_revision())));
        if std::mem::replace(&mut settled_revisions, revisions) != revisions {
            let mut keys = store.iterate_keys(BlobKey::MIN).chain(store.list_damaged_keys()).peekable();
            while keys.peek().is_some() {
                catalog.visit_released_keys(
                    node,
                    &Vec::from_iter(keys.by_ref().take(KEYS_PER_CATALOG_READ)),
                    &mut |key| match prepare_removal(key) {
                        true => store.remove(key),
                        false => settled_revisions = None,
                    },
                );
                tokio::task::yield_now().await;
            }
        }
        catalog
            .visit_released_keys(node, &replica.cache.list_evictable_keys(), &mut |key| replica.cache.evict_entry(key));
        store.request_reclaim();
        // A postponed removal is repeated at once, because full disks may be waiting for it.
        if settled_revisions.is_some() {
            let _ = tokio::time::timeout(RELEASE_INTERVAL, next_release).await;
        }
        tokio::time::sleep(RELEASE_DELAY).await;
    }
}
