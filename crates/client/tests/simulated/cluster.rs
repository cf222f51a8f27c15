//! Simulated nodes, five by default, with a small synthetic model, and the sites that use them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use moefed_client::{Admin, ClientOptions, Site, StripeSource, SubmissionInput, list_model_stripes};
use moefed_platform::simulation::{SimulatedDisk, SimulatedNetwork, SimulatedProcess, Simulation, run_simulation};
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::{
    Dtype, Encoding, ExpertIndex, Hash, ModelLayout, NodeId, NodeSpec, Receipt, Settings, StripeIndex, TensorInfo,
    TensorRole, TokenCounts, Verdict, Version,
};
use moefed_server::NodeTuning;
use moefed_test_cluster::{
    self as test_cluster, build_admin_config, build_cluster_spec, build_connection_config, build_node_config,
    build_settings, build_site_config,
};

use crate::link::TestLink;

pub const NODE_COUNT: usize = 5;
pub const EXPERT_COUNT: u32 = 12;
/// The gate and the frozen tensors have one stripe each.
pub const STRIPES_PER_EXPERT: usize = 4;

pub struct TestCluster {
    pub simulation: Simulation,
    pub network: SimulatedNetwork,
    pub layout: Arc<ModelLayout>,
    pub admin: Admin,
    pub admin_link: Arc<TestLink>,
    pub nodes: Vec<(SimulatedProcess, Arc<SimulatedDisk>)>,
}

pub struct TestSite {
    pub config: SiteConfig,
    pub options: ClientOptions,
    pub disk: Arc<SimulatedDisk>,
    pub link: Arc<TestLink>,
    process: SimulatedProcess,
}

pub fn run_with_cluster(test: impl AsyncFnOnce(TestCluster)) {
    run_simulation(std::env::var("MOEFED_TEST_SEED").map_or(1, |seed| seed.parse().unwrap()), async |simulation| {
        let disks = (0..NODE_COUNT).map(|_| simulation.create_disk()).collect();
        let cluster =
            TestCluster::start_nodes(simulation, create_layout(EXPERT_COUNT, 64 << 10), disks, NodeTuning::default())
                .await;
        cluster.import_model().await;
        test(cluster).await;
    });
}

/// Returns pseudorandom values in `-scale..scale` that depend on `seed` and the stripe alone.
pub fn create_source(seed: u64, scale: f32) -> Arc<dyn StripeSource> {
    Arc::new(move |stripe: StripeIndex, output: &mut [f32]| {
        let mut words = vec![0i32; output.len()];
        let mut hasher = blake3::Hasher::new();
        hasher.update(format!("{seed} {stripe}").as_bytes()).finalize_xof().fill(bytemuck::cast_slice_mut(&mut words));
        output.iter_mut().zip(words).for_each(|(value, word)| *value = word as f32 / i32::MAX as f32 * scale);
        Ok(())
    })
}

pub fn create_input(base_version: u64, experts: impl IntoIterator<Item = u32>, seed: u64) -> SubmissionInput {
    let tokens = TokenCounts(experts.into_iter().map(|expert| (ExpertIndex(expert), 100 + seed as u32)).collect());
    let deltas = create_source(seed, 0.001);
    SubmissionInput { base_version: Version(base_version), tokens, encoding: Encoding::Lossless, deltas }
}

pub fn select_experts(experts: impl IntoIterator<Item = u32>) -> BTreeSet<ExpertIndex> {
    experts.into_iter().map(ExpertIndex).collect()
}

pub fn create_layout(expert_count: u32, expert_parameter_count: u64) -> ModelLayout {
    let create_tensor = |name: String, shape: Vec<u64>, role| TensorInfo { name, dtype: Dtype::F32, shape, role };
    let mut tensors = vec![
        create_tensor(
            "gate.weight".into(),
            vec![expert_count.into(), 8],
            TensorRole::Router { first_expert: ExpertIndex(0) },
        ),
        create_tensor("backbone".into(), vec![100], TensorRole::Frozen),
    ];
    tensors.extend((0..expert_count).map(ExpertIndex).map(|expert| {
        create_tensor(format!("experts.{expert}.weight"), vec![expert_parameter_count], TensorRole::Expert { expert })
    }));
    ModelLayout::new(expert_count, tensors, Default::default()).unwrap()
}

pub fn list_node_specs(node_count: usize) -> Vec<NodeSpec> {
    test_cluster::list_node_specs(node_count, 0)
}

async fn start_node(
    simulation: &Simulation,
    network: &SimulatedNetwork,
    index: usize,
    node_count: usize,
    disk: Arc<SimulatedDisk>,
    tuning: NodeTuning,
) -> SimulatedProcess {
    let config = build_node_config(NodeId(index as u32), list_node_specs(node_count));
    test_cluster::start_node(simulation, network, config, tuning, disk).await.0
}

impl TestCluster {
    /// Starts one node on each of `disks`.
    pub async fn start_nodes(
        simulation: Simulation,
        layout: ModelLayout,
        disks: Vec<Arc<SimulatedDisk>>,
        tuning: NodeTuning,
    ) -> Self {
        let network = simulation.create_network();
        let (node_count, mut nodes) = (disks.len(), Vec::new());
        for (index, disk) in disks.into_iter().enumerate() {
            nodes
                .push((start_node(&simulation, &network, index, node_count, disk.clone(), tuning.clone()).await, disk));
        }
        let config = build_admin_config(build_connection_config(node_count));
        let admin_link = TestLink::new(network.create_transport("operator"));
        let admin = Admin::open(config, ClientOptions::default(), admin_link.clone()).unwrap();
        Self { simulation, network, layout: layout.into(), admin, admin_link, nodes }
    }

    /// Creates the cluster on empty nodes.
    pub async fn import_model(&self) {
        let (layout, nodes) = ((*self.layout).clone(), list_node_specs(self.nodes.len()));
        let spec = build_cluster_spec(layout, nodes, ["north", "south"], build_settings());
        self.admin.create_cluster(spec, create_source(0, 0.05)).await.unwrap();
        self.wait_until_ready().await;
    }

    pub async fn disable_version_history(&self) {
        let settings = Settings { version_history: Some(Duration::ZERO), ..build_settings() };
        self.admin.execute(AdminAction::UpdateSettings { settings }).await.unwrap();
    }

    pub async fn wait_until_ready(&self) {
        test_cluster::wait_until_ready(&self.admin).await;
    }

    pub async fn restart_node(&mut self, index: usize) {
        self.nodes[index].0.crash();
        let (node_count, disk) = (self.nodes.len(), self.nodes[index].1.clone());
        self.nodes[index].0 =
            start_node(&self.simulation, &self.network, index, node_count, disk, NodeTuning::default()).await;
    }

    /// `name` is "north" or "south".
    pub fn create_site(&self, name: &str) -> TestSite {
        TestSite {
            config: build_site_config(name, build_connection_config(self.nodes.len())),
            options: ClientOptions { timeout: Duration::from_secs(20), ..ClientOptions::default() },
            disk: self.simulation.create_disk(),
            link: TestLink::new(self.network.create_transport(name)),
            process: self.simulation.start_process(name),
        }
    }

    /// Publishes one round in which site "south" changes `experts`.
    pub async fn publish_round(&self, experts: impl IntoIterator<Item = u32>) {
        let version = self.admin.get_round().await.unwrap().version.0;
        let site = self.create_site("south").open().await;
        let receipt = site.submit(create_input(version, experts, 1000 + version)).await.unwrap();
        assert_eq!(receipt.status, Verdict::Accepted);
        self.admin.close_round().await.unwrap();
    }

    /// Closes the round, and checks that it counts exactly the submission of `receipt`.
    pub async fn verify_round(&self, receipt: &Receipt) {
        let version = self.admin.close_round().await.unwrap();
        test_cluster::verify_version(&self.admin, version, std::slice::from_ref(receipt)).await;
    }

    /// Checks that `site` reads the published weights of `version`.
    pub async fn verify_weights(&self, site: &Site, version: u64, experts: Option<&BTreeSet<ExpertIndex>>) {
        let hashes = self.admin.get_stripe_hashes(Version(version)).await.unwrap();
        for stripe in list_model_stripes(&self.layout, experts) {
            let weights = site.read_stripe(Version(version), stripe).await.unwrap();
            assert_eq!(Hash::compute(bytemuck::cast_slice(&weights)), hashes[stripe.to_usize()], "stripe {stripe}");
        }
    }
}

impl TestSite {
    pub async fn try_open(&self) -> moefed_client::Result<Site> {
        let open = Site::open(self.config.clone(), self.options.clone(), self.disk.clone(), self.link.clone());
        self.process.run(open).await.unwrap()
    }

    pub async fn open(&self) -> Site {
        self.try_open().await.unwrap()
    }

    /// Opens the state directory as a new process would, with a link that has no faults and an empty log.
    pub async fn reopen(&self, previous: Site) -> Site {
        drop(previous);
        self.link.clear_faults();
        self.link.take_requests();
        self.open().await
    }

    pub fn list_files(&self, directory: &str) -> Vec<PathBuf> {
        let directory = Path::new("/state").join(directory);
        self.disk.list_directory(&directory).unwrap().iter().map(|name| directory.join(name)).collect()
    }

    /// Overwrites 16 bytes in the middle of the file.
    pub fn damage_file(&self, path: &Path) {
        let file = self.disk.open(path, OpenMode::Existing).unwrap();
        file.write_all_at(&[0x55; 16], file.get_length().unwrap() / 2).unwrap();
    }
}
