//! A simulated cluster with a small synthetic model. Each account's token is its name.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use moefed_client::{Admin, ClientOptions, ClusterSpec, Site, StripeSource, SubmissionInput};
use moefed_platform::simulation::{SimulatedDisk, SimulatedNetwork, SimulatedProcess, Simulation, run_simulation};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::config::*;
use moefed_protocol::layout::Striping;
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::*;
use moefed_server::NodeTuning;
pub use moefed_test_cluster::CLUSTER_ID;
use moefed_test_cluster::{
    self as test_cluster, build_admin_config, build_cluster_spec, build_connection_config, build_node_config,
    build_settings, build_site_config,
};
use parking_lot::Mutex;
use tokio::time::timeout;

pub const EXPERT_COUNT: u32 = 8;
pub const SITE_COUNT: usize = 40;
/// Simulated time. A test that waits for a version which is never published would otherwise run forever.
const TEST_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone)]
pub struct ClusterOptions {
    pub node_count: u32,
    /// With 0 the nodes have no zones.
    pub zone_count: u32,
    /// The gate and each expert have one stripe of this length.
    pub parameter_count: u64,
    pub settings: Settings,
    pub resources: NodeResources,
    pub tuning: NodeTuning,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            node_count: 5,
            zone_count: 0,
            parameter_count: 256,
            settings: build_settings(),
            resources: NodeResources::default(),
            tuning: NodeTuning::default(),
        }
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
        timeout(TEST_TIMEOUT, test(cluster)).await.expect("the test exceeded TEST_TIMEOUT");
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
        test_cluster::build_node_spec(index, self.zone_count)
    }

    pub fn list_node_specs(&self) -> Vec<NodeSpec> {
        test_cluster::list_node_specs(self.node_count as usize, self.zone_count)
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
        let config = build_admin_config(build_connection_config(options.node_count as usize));
        let admin = Admin::open(config, ClientOptions::default(), network.create_transport("operator")).unwrap();
        let cluster =
            Self { simulation, network, layout: options.create_layout(), options, admin, nodes: Mutex::default() };
        for index in 0..cluster.options.node_count {
            cluster.start_node(index).await;
        }
        cluster
    }

    pub fn create_spec(&self) -> ClusterSpec {
        let sites = (0..SITE_COUNT).map(|index| format!("site-{index}"));
        build_cluster_spec(self.layout.clone(), self.options.list_node_specs(), sites, self.options.settings.clone())
    }

    /// Starts a new node, or restarts one on its disk.
    pub async fn start_node(&self, index: u32) {
        self.start_node_with_capacity(index, None).await;
    }

    pub async fn start_node_with_capacity(&self, index: u32, capacity: Option<Capacity>) {
        let previous = self.nodes.lock().remove(&index).inspect(|node| node.process.crash());
        let disk = previous.map_or_else(|| self.simulation.create_disk(), |node| node.disk);
        let (spec, mut nodes) = (self.options.create_node_spec(index), self.options.list_node_specs());
        nodes.extend((index >= self.options.node_count).then(|| spec.clone()));
        let config =
            NodeConfig { capacity, resources: self.options.resources.clone(), ..build_node_config(spec.id, nodes) };
        let (process, node) = test_cluster::start_node(
            &self.simulation,
            &self.network,
            config,
            self.options.tuning.clone(),
            disk.clone(),
        )
        .await;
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
        test_cluster::wait_for_status(&self.admin, description, predicate).await
    }

    pub async fn wait_until_ready(&self) -> ClusterStatus {
        test_cluster::wait_until_ready(&self.admin).await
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
        let config = build_site_config(&name, build_connection_config(self.options.node_count as usize));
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

    pub async fn verify_version(&self, version: Version, receipts: &[Receipt]) {
        test_cluster::verify_version(&self.admin, version, receipts).await;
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
