//! This node's replicas of the stripes that the ledger places on it.
//!
//! The crates `blobs` and `aggregation` do the work and never read the ledger. These modules read it for them: it
//! reaches the first as a catalog of expected blobs, and the second as immutable plans.

mod account_check;
mod chunk_lists;
mod downloads;
mod durability;
mod ledger_view;
mod prepared_downloads;
mod remote_release;
mod rounds;
mod uploads;
mod version_check;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use moefed_aggregation::{Intake, Publisher, REPORT_HASHES, RunningSums};
use moefed_blobs::{
    BackgroundLimits, BlobId, Cache, Catalog, DiskReport, PeerHealth, Peers, READ_BLOB, Repairer, Replica, Replicator,
    STORE_BATCH, STORE_BLOB, Scrubber, run_release,
};
use moefed_ledger::Ledger;
use moefed_platform::process::spawn_essential;
use moefed_protocol::config::NodeResources;
use moefed_protocol::status::ShardReport;
use moefed_protocol::{NodeId, StudyIndex};
use moefed_rpc::Rpc;
use moefed_store::{BlobKey, Store, WritePriority};
use tokio::sync::{mpsc, watch};

use self::chunk_lists::{ChunkLists, FIND_ENTRIES, STORE_ENTRIES};
pub use self::chunk_lists::{LocalChunkLists, SubmissionKey};
pub use self::downloads::DownloadRequest;
use self::downloads::{Downloads, ENCODE_WEIGHTS};
pub(crate) use self::durability::DurabilityReport;
use self::durability::{DurabilityChecker, REPORT_CHUNKS};
use self::ledger_view::LedgerReader;
pub use self::ledger_view::LedgerView;
use self::prepared_downloads::prepare_downloads;
use self::remote_release::{LIST_RELEASED_KEYS, list_released_keys};
use self::rounds::RoundDriver;
use self::uploads::Uploads;
use self::version_check::{PROBE_BLOBS, VersionChecker};
use crate::replicated_ledger::ReplicatedLedger;

#[derive(Clone)]
pub struct Shard {
    pub replica: Arc<Replica>,
    pub chunk_lists: Arc<ChunkLists>,
    pub uploads: Arc<Uploads>,
    pub durability: Arc<DurabilityChecker>,
    pub rounds: Arc<RoundDriver>,
    pub downloads: Arc<Downloads>,
    repairer: Arc<Repairer>,
    scrubber: Arc<Scrubber>,
    version_checker: Arc<VersionChecker>,
    limits: Arc<BackgroundLimits>,
}

/// One study's view of what the shards of all studies on a node share.
pub struct ShardStorage {
    store: Store,
    pub(crate) cache: Cache,
    limits: Arc<BackgroundLimits>,
}

impl ShardStorage {
    /// Returns the default study's, and starts the task that reclaims the store's space.
    pub fn start(resources: &NodeResources, store: Store) -> Self {
        let (cache, reclaimed_store) = (Cache::new(resources.buffer_memory_bytes as usize), store.clone());
        spawn_essential(async move { reclaimed_store.run_reclaim().await });
        Self { store, cache, limits: BackgroundLimits::new(resources.repair_bytes_per_second).into() }
    }
}

impl Shard {
    /// Starts the background tasks, which run until the study is deleted.
    pub fn start(
        resources: &NodeResources,
        storage: ShardStorage,
        local_lists: LocalChunkLists,
        view: Arc<dyn LedgerView>,
        rpc: Arc<Rpc>,
        health: watch::Receiver<PeerHealth>,
    ) -> Self {
        let (ShardStorage { store, cache, limits }, closing_weights) = (storage, watch::Sender::default());
        let ledger = Arc::new(LedgerReader(view, closing_weights.clone()));
        let peers = Arc::new(Peers::new(rpc.clone(), ledger.clone(), health));
        let replica = Arc::new(Replica::new(store, peers.clone(), cache));
        let sums = Arc::new(RunningSums::new(resources.sum_memory_bytes.unwrap_or(u64::MAX)));
        let intake = Arc::new(Intake::new(replica.clone(), sums.clone()));
        let (new_weights, new_weights_receiver) = mpsc::unbounded_channel();
        let publisher = Arc::new(Publisher::new(replica.clone(), sums.clone(), new_weights.clone(), closing_weights));
        let replicator = Replicator::new(peers);
        let chunk_lists = Arc::new(ChunkLists { ledger: ledger.clone(), replica: replica.clone(), local: local_lists });
        let uploads = Uploads {
            chunk_lists: chunk_lists.clone(),
            ledger: ledger.clone(),
            replica: replica.clone(),
            replicator,
            intake: intake.clone(),
            new_weights,
        };
        let durability = DurabilityChecker { ledger: ledger.clone(), replica: replica.clone(), intake: intake.clone() };
        let version_checker = VersionChecker { replica: replica.clone(), progress: Default::default() };
        let shard = Self {
            version_checker: Arc::new(version_checker),
            chunk_lists,
            uploads: Arc::new(uploads),
            durability: Arc::new(durability),
            downloads: Arc::new(Downloads::new(ledger.clone(), replica.clone(), publisher.clone())),
            rounds: Arc::new(RoundDriver { ledger, replica: replica.clone(), sums, intake, publisher }),
            repairer: Arc::new(Repairer::new(replica.clone(), resources.clone())),
            scrubber: Arc::new(Scrubber::new(replica.store.clone(), resources.scrub_bytes_per_second)),
            replica,
            limits,
        };
        shard.spawn_task(shard.clone().run_background_tasks());
        shard.spawn_task(shard.chunk_lists.clone().run_maintenance());
        shard.spawn_task(prepare_downloads(shard.downloads.clone(), new_weights_receiver));
        shard.register_handlers(&rpc);
        shard
    }

    pub(crate) fn share_storage(&self, study: StudyIndex) -> ShardStorage {
        let (store, cache) = (self.replica.store.select_study(study), self.replica.cache.select_study(study));
        ShardStorage { store, cache, limits: self.limits.clone() }
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.rounds.ledger.0.spawn_task(Box::pin(task));
    }

    /// Starts the tasks that need more of the ledger than a [`LedgerView`].
    pub(crate) fn spawn_ledger_tasks(&self, ledger: &Arc<ReplicatedLedger>, checks_invariants: bool) {
        self.spawn_task(self.clone().run_remote_release(ledger.clone()));
        if checks_invariants {
            self.spawn_task(self.clone().check_invariants());
        }
    }

    async fn run_background_tasks(self) {
        let (scrubber, ledger, limits) = (self.scrubber.clone(), self.rounds.ledger.clone(), self.limits.clone());
        let expected_blobs = async move {
            ledger.wait_until_current().await;
            ledger.list_expected_blobs()
        };
        self.spawn_task(async move { scrubber.run_scrubs(expected_blobs, &limits).await });
        // A restarted node's ledger may lack entries that its store already reflects.
        self.rounds.ledger.wait_until_current().await;
        let (replica, sums) = (self.replica.clone(), self.rounds.sums.clone());
        let store = self.replica.store.clone();
        let prepare_removal = move |key: &BlobKey| {
            let BlobKey::Chunk { submission, stripe } = *key else { return true };
            // No subtraction runs while a round is closing, and its weights may need the space of this chunk.
            if !store.has_space(WritePriority::Upload, 0) {
                sums.discard_sum_with_chunk(submission, stripe);
            }
            sums.release_chunk(submission, stripe)
        };
        self.spawn_task(self.rounds.clone().follow_rounds());
        self.spawn_task(async move { run_release(&replica, prepare_removal).await });
        self.repairer.run_repair(&*self.rounds, &self.limits).await;
    }

    pub fn get_disk_report(&self) -> DiskReport {
        let ledger = &self.rounds.ledger;
        let closing_round = ledger.read(|ledger| ledger.get_closing_round());
        let unstored_bytes = closing_round.map_or(0, |round| ledger.1.borrow().get_unstored_bytes(round));
        DiskReport {
            unverified_blob_count: self.scrubber.get_unverified_count(),
            unverified_history_count: self.scrubber.get_unverified_history_count(),
            ..self.repairer.get_disk_report(unstored_bytes)
        }
    }

    pub fn get_report(&self) -> ShardReport {
        let accounted_bytes = self.rounds.ledger.read(Ledger::count_all_accounted_bytes);
        ShardReport {
            accounted_bytes: accounted_bytes.map(|bytes| bytes.get(&self.replica.peers.node_id).copied().unwrap_or(0)),
            late_replicas: self.uploads.replicator.delays.list_late_replicas(),
            sum_bytes: self.rounds.sums.get_memory_bytes(),
            served_weights_bytes: self.downloads.served_bytes.load(Ordering::Relaxed),
            hash_mismatch_count: self.rounds.publisher.hash_mismatch_count.load(Ordering::Relaxed),
            ..self.repairer.get_report()
        }
    }

    pub fn list_blocking_replicas(&self) -> BTreeSet<NodeId> {
        self.uploads.replicator.delays.list_blocking_replicas()
    }

    fn register_handlers(&self, rpc: &Rpc) {
        let Self { replica, uploads, durability, rounds, downloads, .. } = self;
        rpc.register_handler(STORE_BLOB, uploads, async |uploads, payload, _| {
            uploads.receive_copy(BlobId::parse_path(&payload.path_suffix)?, payload.body).await.map(|()| Bytes::new())
        });
        rpc.register_handler(STORE_BATCH, uploads, async |uploads, copies, _| {
            let copies = copies.into_iter().map(|(blob, data)| uploads.receive_copy(blob, data));
            Ok(FuturesOrdered::from_iter(copies).collect().await)
        });
        rpc.register_handler(READ_BLOB, replica, async |replica, payload, _| {
            replica.read_local_blob(BlobId::parse_path(&payload.path_suffix)?).await
        });
        rpc.register_handler(STORE_ENTRIES, &self.chunk_lists, async |lists, (key, chunks), _| {
            lists.local.add_entries(&key, &chunks);
            Ok(())
        });
        rpc.register_handler(FIND_ENTRIES, &self.chunk_lists, async |lists, (id, stripes), _| {
            Ok(lists.find_local_entries(id, &stripes))
        });
        rpc.register_handler(PROBE_BLOBS, &self.version_checker, async |checker, probe, _| {
            Ok(checker.probe_blobs(probe).await)
        });
        rpc.register_handler(LIST_RELEASED_KEYS, &rounds.ledger, async |ledger, (node, keys), _| {
            list_released_keys(&ledger, node, keys).await
        });
        rpc.register_handler(REPORT_CHUNKS, durability, async |checker, request, _| {
            checker.report_chunks(request).await
        });
        rpc.register_handler(REPORT_HASHES, rounds, async |rounds, request, _| {
            let find_epoch = |ledger: &Ledger| (ledger.get_placement().epoch >= request.placement_epoch).then_some(());
            rounds.ledger.wait_for_entry("the placement's epoch", find_epoch).await?;
            rounds.publisher.report_hashes(request).await
        });
        rpc.register_handler(ENCODE_WEIGHTS, downloads, async |downloads, request, _| {
            downloads.serve_forwarded_download(request).await
        });
    }
}
