//! Three replicas on real stores, with one shared ledger and an in-memory network.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use moefed_blobs::PeerHealth;
use moefed_ledger::planner::MovePlan;
use moefed_ledger::{Command, Ledger, Operation};
use moefed_merge::AuditSum;
use moefed_platform::{OsFileSystem, Transport, TransportError};
use moefed_protocol::admin::{ActionRequest, AdminAction, Genesis};
use moefed_protocol::config::NodeResources;
use moefed_protocol::layout::Striping;
use moefed_protocol::placement::ReplicaMove;
use moefed_protocol::privacy::{DeclaredNoise, PrivacyDeclaration, PrivacyMode};
use moefed_protocol::*;
use moefed_rpc::{Rpc, build_response};
use moefed_server::{LedgerView, LocalChunkLists, Shard, SubmissionKey};
use moefed_store::{BlobKey, Store, StoreOptions};
use moefed_test_cluster::{
    CLUSTER_ID, OPERATOR, build_cluster_spec, build_node_spec, list_node_specs, parse_node_index,
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

pub const GATE_STRIPE: StripeIndex = StripeIndex(0);
pub const EXPERT_STRIPE: StripeIndex = StripeIndex(1);
const PARAMETER_COUNT: usize = 3000;
pub const STRIPE_BYTES: u64 = 4 * PARAMETER_COUNT as u64;

#[derive(Default)]
struct SharedLedger {
    ledger: RwLock<Ledger>,
    applied: watch::Sender<u64>,
}

#[async_trait::async_trait]
impl LedgerView for SharedLedger {
    fn read(&self, reader: &mut dyn FnMut(&Ledger)) {
        reader(&self.ledger.read());
    }

    fn subscribe_applied(&self) -> watch::Receiver<u64> {
        self.applied.subscribe()
    }

    async fn read_archived_manifest(&self, _: SubmissionId) -> Result<Option<Arc<ManifestSummary>>, ApiError> {
        Ok(None)
    }

    async fn wait_for_read_barrier(&self) -> Result<u64, ApiError> {
        Ok(*self.applied.borrow())
    }
}

/// The ledger of a node that applies no further entry.
pub struct OutdatedLedger {
    state: SharedLedger,
    pub failed_barrier_count: AtomicUsize,
}

#[async_trait::async_trait]
impl LedgerView for OutdatedLedger {
    fn read(&self, reader: &mut dyn FnMut(&Ledger)) {
        self.state.read(reader);
    }

    fn subscribe_applied(&self) -> watch::Receiver<u64> {
        self.state.subscribe_applied()
    }

    async fn read_archived_manifest(&self, _: SubmissionId) -> Result<Option<Arc<ManifestSummary>>, ApiError> {
        Ok(None)
    }

    async fn wait_for_read_barrier(&self) -> Result<u64, ApiError> {
        self.failed_barrier_count.fetch_add(1, Ordering::Relaxed);
        Err(ApiError::unavailable("no leader"))
    }
}

#[derive(Default)]
struct Network {
    shards: Mutex<BTreeMap<usize, Shard>>,
    /// Requests between nodes wait while this is true.
    is_paused: watch::Sender<bool>,
    isolated_nodes: Mutex<BTreeSet<usize>>,
    /// These nodes call every chunk that a peer sends them invalid.
    rejecting_nodes: Mutex<Vec<usize>>,
    /// This node's reads of blobs from other replicas wait.
    stalled_reader: watch::Sender<Option<usize>>,
    health: watch::Sender<PeerHealth>,
    read_operations: Mutex<Vec<String>>,
}

struct Endpoint {
    network: Arc<Network>,
    node_index: usize,
}

#[async_trait::async_trait]
impl Transport for Endpoint {
    async fn send(&self, request: http::Request<Bytes>) -> Result<http::Response<Bytes>, TransportError> {
        let destination = parse_node_index(request.uri().host().unwrap()) as usize;
        self.network.is_paused.subscribe().wait_for(|is_paused| !is_paused).await.unwrap();
        let is_isolated =
            [self.node_index, destination].iter().any(|node| self.network.isolated_nodes.lock().contains(node));
        let shard = self.network.shards.lock().get(&destination).cloned().filter(|_| !is_isolated);
        let shard = shard.ok_or_else(|| TransportError::Connect("isolated".into()))?;
        let operation = request.uri().path().strip_prefix("/peer/shard/").unwrap();
        if operation.starts_with("read/") {
            self.network.read_operations.lock().push(operation.into());
            self.network.stalled_reader.subscribe().wait_for(|node| *node != Some(self.node_index)).await.unwrap();
        }
        if operation.starts_with("store") && self.network.rejecting_nodes.lock().contains(&destination) {
            return Ok(build_response(Err(ApiError::invalid_input("cannot decode the chunk"))));
        }
        Ok(shard.replica.peers.rpc.serve_request(request).await)
    }
}

/// A submission for expert 0, with the same deltas for the gate and the expert.
pub struct Submission {
    pub id: SubmissionId,
    pub chunks: BTreeMap<StripeIndex, Bytes>,
    manifest: Arc<Manifest>,
    deltas: Vec<f32>,
}

pub struct Cluster {
    pub shards: Vec<Shard>,
    pub stores: Vec<Store>,
    /// The sites whose submissions declare noise.
    pub private_sites: Vec<&'static str>,
    layout: ModelLayout,
    ledger: Arc<SharedLedger>,
    network: Arc<Network>,
    /// The latest version, computed without the replicas.
    weights: Vec<Vec<f32>>,
    resources: NodeResources,
    directory: tempfile::TempDir,
}

fn hash_weights(weights: &[f32]) -> Hash {
    Hash::compute(bytemuck::cast_slice(weights))
}

fn create_private_declaration() -> PrivacyDeclaration {
    let (gradient_deviation, delta_deviation, statistics) = (1.0, 0.25, BTreeMap::new());
    let noise = DeclaredNoise { gradient_deviation, delta_deviation, max_epsilon: 1.0, remaining_steps: 9, statistics };
    PrivacyDeclaration { mode: PrivacyMode::Differential, noise: Some(noise) }
}

fn create_genesis(layout: &ModelLayout, weights: &[Vec<f32>]) -> Genesis {
    let settings = Settings { version_history: Some(Duration::ZERO), ..Settings::default() };
    let moefed_client::ClusterSpec { layout, nodes, accounts, settings } =
        build_cluster_spec(layout.clone(), list_node_specs(3, 0), ["a", "b", "c", "d"], settings);
    let stripe_hashes = weights.iter().map(|stripe| hash_weights(stripe)).collect();
    Genesis {
        timeline: None,
        cluster_id: CLUSTER_ID.into(),
        layout,
        stripe_hashes,
        nodes,
        accounts,
        settings,
        previous_study: None,
    }
}

/// Returns the future of the shard's handler for a peer's request.
pub fn dispatch_request(shard: &Shard, operation: &str, body: impl Into<Bytes>) -> moefed_rpc::ResponseFuture {
    shard.replica.peers.rpc.dispatch_request(&format!("/peer/shard/{operation}"), body.into()).unwrap()
}

pub async fn wait_until(description: &str, predicate: impl Fn() -> bool) {
    let poll = async {
        while !predicate() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), poll).await.unwrap_or_else(|_| panic!("timeout: {description}"));
}

impl Cluster {
    pub async fn start(resources: NodeResources) -> Self {
        let create_tensor = |name: &str, role| TensorInfo {
            name: name.into(),
            dtype: Dtype::F32,
            shape: vec![30, PARAMETER_COUNT as u64 / 30],
            role,
        };
        let expert_roles = [0, 1].map(|expert| TensorRole::Expert { expert: ExpertIndex(expert) });
        let tensors = vec![
            create_tensor("gate.norm", TensorRole::Shared),
            create_tensor("experts.0.weight", expert_roles[0]),
            create_tensor("experts.1.weight", expert_roles[1]),
        ];
        let layout = ModelLayout::new(2, tensors, Striping::default()).unwrap();
        let create_weights =
            |stripe| (0..PARAMETER_COUNT).map(|index| 1.0 + (index + stripe) as f32 / 4096.0).collect();
        let weights: Vec<Vec<f32>> = (0..3).map(create_weights).collect();
        let (directory, ledger, network) =
            (tempfile::tempdir().unwrap(), Arc::<SharedLedger>::default(), Arc::<Network>::default());
        *ledger.ledger.write() =
            Ledger::from_genesis(&create_genesis(&layout, &weights), moefed_protocol::FeatureLevel::LATEST).unwrap();
        let (shards, stores, private_sites) = (Vec::new(), Vec::new(), Vec::new());
        let mut cluster =
            Self { shards, stores, private_sites, layout, ledger, network, weights, resources, directory };
        for _ in 0..3 {
            cluster.start_next_node().await;
        }
        for (stripe, weights) in cluster.layout.iterate_stripes().zip(&cluster.weights) {
            let data = Bytes::copy_from_slice(bytemuck::cast_slice(weights));
            cluster.shards[0].uploads.import_weights(stripe, hash_weights(weights), data).await.unwrap();
        }
        cluster.apply_operation(Operation::OpenCluster);
        let count_weights =
            |store: &Store| store.list_keys().iter().filter(|key| matches!(key, BlobKey::Weights { .. })).count();
        wait_until("the import is complete", || cluster.stores.iter().all(|store| count_weights(store) == 3)).await;
        cluster
    }

    async fn start_next_node(&mut self) {
        let node_index = self.stores.len();
        let path = self.directory.path().join(node_index.to_string());
        self.stores.push(Store::open(Arc::new(OsFileSystem), path, StoreOptions::default()).await.unwrap());
        self.shards.push(self.start_shard(node_index, self.ledger.clone()).await);
    }

    /// Starts a shard on the node's store. It receives the node's requests from then on.
    pub async fn start_shard(&self, node_index: usize, ledger: Arc<dyn LedgerView>) -> Shard {
        let (node, store) = (build_node_spec(node_index as u32, 0), self.stores[node_index].clone());
        let endpoint = Arc::new(Endpoint { network: self.network.clone(), node_index });
        let rpc = Rpc::new(CLUSTER_ID, node.id, &node.peer_address, endpoint);
        let lists_directory = self.directory.path().join(format!("chunk-lists-{node_index}"));
        let chunk_lists = LocalChunkLists::open(Arc::new(OsFileSystem), lists_directory).await;
        let storage = moefed_server::ShardStorage::start(&self.resources, store);
        let shard = Shard::start(&self.resources, storage, chunk_lists, ledger, rpc, self.network.health.subscribe());
        self.network.shards.lock().insert(node_index, shard.clone());
        shard
    }

    pub fn copy_ledger(&self) -> Arc<OutdatedLedger> {
        let state = SharedLedger { ledger: self.ledger.ledger.read().clone().into(), ..SharedLedger::default() };
        Arc::new(OutdatedLedger { state, failed_barrier_count: AtomicUsize::new(0) })
    }

    /// Adds node 3, which advances the placement epoch.
    pub async fn add_spare_node(&mut self) {
        let request = ActionRequest {
            request_id: u64::MAX,
            expected_settings: None,
            action: AdminAction::AddNode { node: build_node_spec(3, 0) },
        };
        self.apply_operation(Operation::ExecuteAction { operator: OPERATOR.into(), request });
        self.start_next_node().await;
    }

    pub fn begin_move(&self, stripe: StripeIndex, replica_move: ReplicaMove) {
        let placement_epoch = self.ledger.ledger.read().get_placement().epoch;
        let changes = vec![(stripe, Some(replica_move))];
        self.apply_operation(Operation::ApplyMovePlan(MovePlan { placement_epoch, changes }));
    }

    pub fn set_network_paused(&self, is_paused: bool) {
        self.network.is_paused.send_replace(is_paused);
    }

    pub fn set_stalled_reader(&self, node_index: Option<usize>) {
        self.network.stalled_reader.send_replace(node_index);
    }

    /// Returns how often a replica has asked another for a chunk of `submission`.
    pub fn count_chunk_reads(&self, submission: &Submission) -> usize {
        let suffix = submission.id.to_string();
        self.network.read_operations.lock().iter().filter(|operation| operation.ends_with(&suffix)).count()
    }

    fn apply_operation(&self, operation: Operation) {
        self.ledger.ledger.write().apply(Command { time_ms: 0, operation }, &mut Vec::new()).unwrap();
        self.ledger.applied.send_modify(|index| *index += 1);
    }

    pub fn set_rejecting_nodes(&self, node_indexes: &[usize]) {
        *self.network.rejecting_nodes.lock() = node_indexes.into();
    }

    pub fn isolate_nodes(&self, node_indexes: &[usize]) {
        *self.network.isolated_nodes.lock() = node_indexes.iter().copied().collect();
    }

    pub fn count_retained_versions(&self) -> usize {
        self.ledger.ledger.read().iterate_versions().count()
    }

    pub fn get_expert_hash(&self) -> Hash {
        hash_weights(&self.weights[EXPERT_STRIPE.to_usize()])
    }

    pub fn begin_submission(&self, site: &str, token_count: u32, delta: f32) -> Submission {
        self.begin_with_deltas(site, token_count, |_| delta)
    }

    pub fn begin_with_deltas(&self, site: &str, token_count: u32, get_delta: impl Fn(usize) -> f32) -> Submission {
        let deltas: Vec<_> = (0..PARAMETER_COUNT).map(get_delta).collect();
        let encode = |stripe: StripeIndex| {
            let base = &self.weights[stripe.to_usize()];
            (stripe, Bytes::from(moefed_codec::encode_delta(&deltas, Some(base), Encoding::Lossless)))
        };
        let chunks = BTreeMap::from([GATE_STRIPE, EXPERT_STRIPE].map(encode));
        let describe = |(stripe, data): (&StripeIndex, &Bytes)| ChunkInfo {
            stripe: *stripe,
            hash: Hash::compute(data),
            length: data.len() as u32,
        };
        let manifest = Arc::new(Manifest {
            cluster_id: "test".into(),
            site: site.into(),
            base_version: self.ledger.ledger.read().get_latest_version(),
            tokens: TokenCounts([(ExpertIndex(0), token_count)].into()),
            chunks: chunks.iter().map(describe).collect(),
            nonce: 0,
            encoding: None,
            privacy: self.private_sites.contains(&site).then(create_private_declaration),
            unused_tensors: Default::default(),
            training_config_hash: None,
            package_hash: None,
        });
        let id = manifest.compute_id();
        let key = SubmissionKey { id, site: site.into(), base_version: manifest.base_version };
        self.shards[0].chunk_lists.distribute_entries(&key, &manifest.chunks);
        self.apply_operation(Operation::RegisterSubmission {
            id,
            manifest: manifest.summarize(FeatureLevel::LATEST).into(),
        });
        Submission { id, chunks, manifest, deltas }
    }

    pub async fn upload_submission(&self, site: &str, token_count: u32, delta: f32) -> Submission {
        let submission = self.begin_submission(site, token_count, delta);
        for (stripe, data) in &submission.chunks {
            self.shards[0].uploads.upload_chunk(submission.id, *stripe, data.clone()).await.unwrap();
        }
        submission
    }

    pub async fn commit_submission(&self, submission: &Submission) {
        let durability = self.shards[0].durability.check_submission(submission.id).await.unwrap();
        assert_eq!(durability.missing_stripes, []);
        self.apply_operation(Operation::CommitSubmission {
            site: submission.manifest.site.clone(),
            id: submission.id,
            base_version: submission.manifest.base_version,
            placement_epoch: durability.placement_epoch,
            magnitude: durability.magnitude,
        });
    }

    pub fn close_round(&self) -> Version {
        let round = self.ledger.ledger.read().get_open_round();
        let request =
            ActionRequest { request_id: round.0, expected_settings: None, action: AdminAction::CloseRound { round } };
        self.apply_operation(Operation::ExecuteAction { operator: OPERATOR.into(), request });
        round
    }

    /// Publishes `round`, and asserts that its version is the merge of exactly `expected_submissions`.
    pub async fn publish_round(&mut self, round: Version, expected_submissions: &[&Submission]) {
        for stripe in [GATE_STRIPE, EXPERT_STRIPE] {
            let mut sum = AuditSum::new(&self.layout, stripe, MergePolicy::default());
            for submission in expected_submissions {
                sum.add(&submission.manifest.tokens, &submission.deltas);
            }
            self.weights[stripe.to_usize()] = sum.compute_weights(&self.weights[stripe.to_usize()]);
        }
        let collect = async {
            loop {
                if let Ok(result) = self.shards[0].rounds.prepare_publication(round).await {
                    return result;
                }
            }
        };
        let result = tokio::time::timeout(Duration::from_secs(120), collect).await.unwrap();
        self.apply_operation(result);
        let hashes = self.ledger.ledger.read().get_version(round).cloned().expect("the round is published");
        assert_eq!(*hashes, self.weights.iter().map(|stripe| hash_weights(stripe)).collect::<Vec<_>>());
    }

    pub async fn run_round(&mut self) -> Submission {
        let submission = self.upload_submission("a", 5, 0.25).await;
        self.commit_submission(&submission).await;
        self.publish_round(self.close_round(), &[&submission]).await;
        submission
    }
}
