//! A simulated cluster with a small synthetic model. Each account's token is its name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use moefed_client::{Admin, ClientOptions, ClusterSpec, Site, StripeSource, SubmissionInput};
use moefed_platform::simulation::{SimulatedDisk, SimulatedNetwork, SimulatedProcess, Simulation, run_simulation};
use moefed_protocol::admin::{AccountSpec, AdminAction, Role};
use moefed_protocol::config::*;
use moefed_protocol::layout::Striping;
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::*;
use moefed_server::Node;
use parking_lot::Mutex;

pub const CLUSTER_ID: &str = "test";
pub const EXPERT_COUNT: u32 = 8;
pub const SITE_COUNT: usize = 40;

#[derive(Clone)]
pub struct ClusterOptions {
    pub node_count: u32,
    /// With 0 the nodes have no zones.
    pub zone_count: u32,
    /// The gate and each expert have one stripe of this length.
    pub parameter_count: u64,
    pub settings: Settings,
    pub resources: NodeResources,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        let settings = Settings { round_duration: Duration::from_secs(86_400), ..Settings::default() };
        Self { node_count: 5, zone_count: 0, parameter_count: 256, settings, resources: NodeResources::default() }
    }
}

#[derive(Clone)]
pub struct TestNode {
    pub process: SimulatedProcess,
    pub disk: Arc<SimulatedDisk>,
    pub router: Router,
}

pub struct TestCluster {
    pub simulation: Simulation,
    pub network: SimulatedNetwork,
    pub options: ClusterOptions,
    pub layout: ModelLayout,
    pub admin: Admin,
    nodes: Mutex<BTreeMap<u32, TestNode>>,
}

/// `MOEFED_TEST_SEED` selects another schedule.
pub fn run_with_cluster(options: ClusterOptions, test: impl AsyncFnOnce(TestCluster)) {
    run_simulation(std::env::var("MOEFED_TEST_SEED").map_or(1, |seed| seed.parse().unwrap()), async |simulation| {
        let cluster = TestCluster::start_empty(simulation, options).await;
        cluster.admin.create_cluster(cluster.create_spec(), create_source(0)).await.unwrap();
        cluster.wait_until_ready().await;
        test(cluster).await;
    });
}

pub fn create_values(seed: u64, stripe: StripeIndex, length: usize) -> Vec<f32> {
    (0..length)
        .map(|index| ((seed * 7919 + u64::from(stripe.0) * 104_729) as f32 + index as f32).sin() * 0.01)
        .collect()
}

pub fn create_source(seed: u64) -> Arc<dyn StripeSource> {
    Arc::new(move |stripe, output: &mut [f32]| {
        output.copy_from_slice(&create_values(seed, stripe, output.len()));
        Ok(())
    })
}

/// Returns deltas for every expert.
pub fn create_input(base_version: Version, seed: u64) -> SubmissionInput {
    let tokens = TokenCounts((0..EXPERT_COUNT).map(|expert| (ExpertIndex(expert), 1 + seed as u32)).collect());
    SubmissionInput { base_version, tokens, encoding: Encoding::Lossless, deltas: create_source(seed) }
}

pub fn parse_node_index(name: &str) -> u32 {
    name.strip_prefix("node-").unwrap().parse().unwrap()
}

impl ClusterOptions {
    pub fn create_node_spec(&self, index: u32) -> NodeSpec {
        NodeSpec {
            id: NodeId(index),
            name: format!("node-{index}"),
            zone: index.checked_rem(self.zone_count).map(|zone| format!("zone-{zone}")),
            api_address: format!("node-{index}:1"),
            peer_address: format!("node-{index}:2"),
        }
    }

    pub fn list_node_specs(&self) -> Vec<NodeSpec> {
        (0..self.node_count).map(|index| self.create_node_spec(index)).collect()
    }

    fn create_connection_config(&self) -> ConnectionConfig {
        let addresses = self.list_node_specs().into_iter().map(|node| node.api_address).collect();
        ConnectionConfig { addresses, ca_file: None, connect_to_nodes: true }
    }

    fn create_layout(&self) -> ModelLayout {
        let shape = vec![self.parameter_count];
        let create_tensor = |name, role| TensorInfo { name, dtype: Dtype::F32, shape: shape.clone(), role };
        let experts = (0..EXPERT_COUNT).map(ExpertIndex);
        let tensors =
            experts.map(|expert| create_tensor(format!("experts.{expert}.weight"), TensorRole::Expert { expert }));
        let tensors = tensors.chain([create_tensor("gate.norm".into(), TensorRole::Shared)]).collect();
        ModelLayout::new(EXPERT_COUNT, tensors, Striping { stripe_count_multiple: 1, ..Striping::default() }).unwrap()
    }
}

impl TestCluster {
    pub async fn start_empty(simulation: Simulation, options: ClusterOptions) -> Self {
        let network = simulation.create_network();
        let config = AdminConfig {
            format: Default::default(),
            cluster_id: CLUSTER_ID.into(),
            operator_token: Some(Token("operator".into())),
            auditor_token: Some(Token("auditor".into())),
            connection: options.create_connection_config(),
        };
        let admin = Admin::open(config, ClientOptions::default(), network.create_transport("operator")).unwrap();
        let cluster =
            Self { simulation, network, layout: options.create_layout(), options, admin, nodes: Mutex::default() };
        for index in 0..cluster.options.node_count {
            cluster.start_node(index).await;
        }
        cluster
    }

    pub fn create_spec(&self) -> ClusterSpec {
        let sites = (0..SITE_COUNT).map(|index| (format!("site-{index}"), Role::Site));
        let accounts = sites.chain([("operator".into(), Role::Operator), ("auditor".into(), Role::Auditor)]);
        ClusterSpec {
            layout: self.layout.clone(),
            nodes: self.options.list_node_specs(),
            accounts: accounts
                .map(|(name, role)| AccountSpec { token_hash: Hash::compute(name.as_bytes()), name, role })
                .collect(),
            settings: self.options.settings.clone(),
        }
    }

    /// Starts a new node, or restarts one on its disk.
    pub async fn start_node(&self, index: u32) {
        let previous = self.nodes.lock().remove(&index).inspect(|node| node.process.crash());
        let disk = previous.map_or_else(|| self.simulation.create_disk(), |node| node.disk);
        let (spec, mut nodes) = (self.options.create_node_spec(index), self.options.list_node_specs());
        nodes.extend((index >= self.options.node_count).then(|| spec.clone()));
        let create_files = |name: &str| CertificateFiles { certificate_file: name.into(), key_file: "/key.pem".into() };
        let config = NodeConfig {
            format: Default::default(),
            cluster_id: CLUSTER_ID.into(),
            node_id: spec.id,
            data_directory: "/data".into(),
            api_listen_address: ([127, 0, 0, 1], 0).into(),
            peer_listen_address: ([127, 0, 0, 1], 0).into(),
            ca_file: "/ca.pem".into(),
            bootstrap_token_hash: Hash::compute(b"operator"),
            assume_no_disk_rollback: false,
            api_certificate: create_files("/api.pem"),
            peer_certificate: create_files("/peer.pem"),
            resources: self.options.resources.clone(),
            nodes,
        };
        let process = self.simulation.start_process(&spec.name);
        let start = Node::start(config, disk.clone(), self.network.create_transport(&spec.name));
        let node = process.run(start).await.unwrap().unwrap();
        self.network.serve_router(&spec.api_address, &process, node.get_api_router());
        self.network.serve_router(&spec.peer_address, &process, node.get_peer_router());
        self.nodes.lock().insert(index, TestNode { process, disk, router: node.get_api_router() });
    }

    pub fn get_node(&self, index: u32) -> TestNode {
        self.nodes.lock()[&index].clone()
    }

    pub async fn execute_action(&self, action: AdminAction) -> Option<Version> {
        self.admin.execute(action).await.unwrap().version
    }

    pub async fn wait_for_status(
        &self,
        description: &str,
        predicate: impl Fn(&ClusterStatus) -> bool,
    ) -> ClusterStatus {
        let deadline = self.simulation.get_elapsed_time() + Duration::from_secs(120);
        loop {
            let status = self.admin.get_status().await.unwrap();
            if predicate(&status) {
                return status;
            }
            assert!(
                self.simulation.get_elapsed_time() < deadline,
                "timeout waiting for {description}: {:?}",
                status.problems
            );
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn wait_until_ready(&self) -> ClusterStatus {
        let is_ready =
            |status: &ClusterStatus| status.nodes.iter().all(|node| node.ready) && status.problems.is_empty();
        self.wait_for_status("every node to be ready", is_ready).await
    }

    pub async fn wait_for_problem(&self, expected_text: &str) -> String {
        let find =
            |status: &ClusterStatus| status.problems.iter().find(|problem| problem.contains(expected_text)).cloned();
        find(&self.wait_for_status(expected_text, |status| find(status).is_some()).await).unwrap()
    }

    pub async fn find_leader(&self) -> u32 {
        parse_node_index(
            &self.wait_for_status("a leader", |status| status.ledger_leader.is_some()).await.ledger_leader.unwrap(),
        )
    }

    /// Opens the real client on a new disk.
    pub async fn open_site(&self, index: usize) -> Site {
        let name = format!("site-{index}");
        let config = SiteConfig {
            format: Default::default(),
            cluster_id: CLUSTER_ID.into(),
            site: name.clone(),
            token: Token(name.clone()),
            state_directory: "/state".into(),
            connection: self.options.create_connection_config(),
        };
        let transport = self.network.create_transport(&name);
        Site::open(config, ClientOptions::default(), self.simulation.create_disk(), transport).await.unwrap()
    }

    pub async fn submit_accepted(&self, site_index: usize) -> Receipt {
        let version = self.admin.get_round().await.unwrap().version;
        let input = create_input(version, version.0 % 1000 * 100 + site_index as u64);
        let receipt = self.open_site(site_index).await.submit(input).await.unwrap();
        assert_eq!(receipt.status, Verdict::Accepted);
        receipt
    }

    /// Checks by recomputation that `version` is the merge of exactly the submissions of `receipts`.
    pub async fn verify_version(&self, version: Version, receipts: &[Receipt]) {
        let report = self.admin.audit(version).await.unwrap();
        assert!(report.matches && receipts.iter().all(|receipt| receipt.round == Some(version)));
        let expected_ids: BTreeSet<_> = receipts.iter().map(|receipt| receipt.submission_id).collect();
        assert_eq!(BTreeSet::from_iter(report.submission_ids), expected_ids);
    }

    pub async fn close_and_verify_round(&self, receipts: &[Receipt]) {
        self.verify_version(self.admin.close_round().await.unwrap(), receipts).await;
    }

    /// Publishes and verifies a round with sites 0 and 1.
    pub async fn run_round(&self) -> [Receipt; 2] {
        let receipts = [self.submit_accepted(0).await, self.submit_accepted(1).await];
        self.close_and_verify_round(&receipts).await;
        receipts
    }
}
