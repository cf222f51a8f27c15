//! One node's replicas of the stripes that the ledger places on it.
//!
//! A chunk passes through `upload` (validation, fan-out, fsync), `durability` (the check before its commit), `sums`
//! (the running sum), `publisher` (the new weights), `agreement` (a majority of equal hashes) and `download`.
//! `repair` and `release` remove any difference between the store and the ledger, and `sum_reconciliation` any between
//! the sums and the ledger.
//!
//! The ledger is the only source of truth. Everything in memory here can be rebuilt from it and from stored blobs.

mod agreement;
mod arrivals;
mod blobs;
mod cache;
mod chunk;
mod download;
mod durability;
mod ledger_view;
mod magnitudes;
mod memory;
mod peer_api;
mod peers;
mod publisher;
mod release;
mod repair;
mod repair_rate;
mod replication_delays;
mod report;
mod resident_limit;
mod scrub;
mod sum_reconciliation;
mod sums;
mod upload;
mod weights;

use std::collections::BTreeSet;
use std::sync::Arc;

use moefed_platform::Transport;
use moefed_platform::process::spawn_essential;
use moefed_protocol::NodeId;
use moefed_protocol::config::NodeResources;
use moefed_store::Store;

pub use crate::agreement::RoundHashes;
use crate::blobs::Blobs;
use crate::cache::Cache;
pub use crate::cache::{CacheReservation, attach_reservation};
pub use crate::durability::Durability;
use crate::ledger_view::LedgerReader;
pub use crate::ledger_view::LedgerView;
use crate::magnitudes::Magnitudes;
use crate::peers::Peers;
use crate::publisher::Publisher;
use crate::report::Reporter;
use crate::sums::Sums;

pub struct ShardConfig {
    pub node_id: NodeId,
    pub resources: NodeResources,
}

#[derive(Clone)]
pub struct Shard {
    node_id: NodeId,
    store: Store,
    ledger: LedgerReader,
    peers: Arc<Peers>,
    blobs: Arc<Blobs>,
    sums: Arc<Sums>,
    publisher: Arc<Publisher>,
    reporter: Arc<Reporter>,
    magnitudes: Arc<Magnitudes>,
}

impl Shard {
    /// Starts the background tasks, which run until the process ends.
    pub fn start(config: ShardConfig, store: Store, view: Arc<dyn LedgerView>, transport: Arc<dyn Transport>) -> Self {
        let ShardConfig { node_id, resources } = config;
        let ledger = LedgerReader::new(view);
        let peers = Arc::new(Peers::new(node_id, ledger.clone(), transport));
        let cache = Cache::new(resources.buffer_memory_bytes as usize);
        let shard = Self {
            node_id,
            blobs: Arc::new(Blobs::new(node_id, store.clone(), ledger.clone(), peers.clone(), cache)),
            sums: Arc::new(Sums::new(resources.sum_memory_bytes.unwrap_or(u64::MAX))),
            publisher: Arc::default(),
            reporter: Arc::default(),
            magnitudes: Arc::default(),
            store,
            ledger,
            peers,
        };
        spawn_essential(shard.clone().run_resident_limit(resources.buffer_memory_bytes as usize));
        spawn_essential(shard.clone().run_background_tasks(resources));
        shard
    }

    async fn run_background_tasks(self, resources: NodeResources) {
        // A restarted node's ledger may lack entries that its store already reflects.
        self.ledger.wait_until_current().await;
        spawn_essential(self.clone().run_publisher());
        spawn_essential(self.clone().run_release());
        spawn_essential(scrub::run_scrubber(self.store.clone(), resources.scrub_bytes_per_second));
        self.run_repair(resources).await;
    }

    /// Returns the revisions of the ledger and of the store. A comparison of the two that began after this call need not
    /// be repeated until the result changes.
    fn get_revisions(&self) -> (u64, u64) {
        (self.ledger.get_applied_index(), self.store.get_revision())
    }

    /// Down and slow nodes are read from last, and down ones are not waited for. No result depends on either set.
    pub fn set_node_health(&self, down_nodes: BTreeSet<NodeId>, slow_nodes: BTreeSet<NodeId>) {
        self.peers.set_node_health(down_nodes, slow_nodes);
    }
}
