//! Whole nodes, with their operator and sites.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use moefed_client::{
    Admin, BackupDirectory, ClientOptions, ClusterSpec, KnownAccounts, Predecessor, Site, StripeSource, StudySpec,
    list_model_stripes,
};
use moefed_platform::simulation::{Simulation, run_simulation};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::config::*;
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::study::{DEFAULT_STUDY_NAME, StudyMembers};
use moefed_protocol::*;
use moefed_server::{Node, NodeTuning};
use tokio::time::timeout;

use crate::config::*;
use crate::hosts::Hosts;
use crate::link::TestLink;
use crate::requests::{TestNode, serve_node};
use crate::site::TestSite;
use crate::status::{wait_for_status, wait_until_ready};
use crate::study::TestStudy;
use crate::workload::{SITE_COUNT, create_layout, create_source};

/// The number of nodes that a test can add.
const SPARE_HOST_COUNT: usize = 16;
/// Simulated time. A test that waits for a version which is never published would otherwise run forever.
const TEST_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone)]
pub struct ClusterOptions {
    pub node_count: u32,
    /// With 0 the nodes have no zones.
    pub zone_count: u32,
    /// The gate and each expert have one stripe of this length.
    pub parameter_count: u64,
    /// Replaces the default model.
    pub layout: Option<ModelLayout>,
    pub sites: Vec<String>,
    /// Whether the operator's requests pass through [`TestCluster::admin_link`].
    pub uses_admin_link: bool,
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
            layout: None,
            sites: (0..SITE_COUNT).map(|index| format!("site-{index}")).collect(),
            uses_admin_link: false,
            settings: build_settings(),
            resources: NodeResources::default(),
            tuning: NodeTuning { checks_invariants: true, ..NodeTuning::default() },
        }
    }
}

pub struct TestCluster {
    hosts: Hosts<Router>,
    pub options: ClusterOptions,
    pub layout: Arc<ModelLayout>,
    pub admin: Admin,
    pub admin_link: Arc<TestLink>,
}

impl Deref for TestCluster {
    type Target = Hosts<Router>;

    fn deref(&self) -> &Self::Target {
        &self.hosts
    }
}

/// `MOEFED_TEST_SEED` selects another schedule.
pub fn get_test_seed() -> u64 {
    std::env::var("MOEFED_TEST_SEED").map_or(1, |seed| seed.parse().unwrap())
}

pub fn run_with_cluster(options: ClusterOptions, test: impl AsyncFnOnce(TestCluster)) {
    run_simulation(get_test_seed(), async |simulation| {
        let cluster = TestCluster::start_empty(simulation, options).await;
        cluster.import_model(create_source(0)).await;
        timeout(TEST_TIMEOUT, test(cluster)).await.expect("the test exceeded TEST_TIMEOUT");
    });
}

impl ClusterOptions {
    pub fn create_node_spec(&self, index: u32) -> NodeSpec {
        build_node_spec(index, self.zone_count)
    }

    pub fn list_node_specs(&self) -> Vec<NodeSpec> {
        list_node_specs(self.node_count as usize, self.zone_count)
    }
}

impl TestCluster {
    /// Returns the cluster with no node started.
    pub fn new(simulation: Simulation, options: ClusterOptions) -> Self {
        crate::install_log_subscriber();
        let hosts = Hosts::new(simulation, options.node_count as usize + SPARE_HOST_COUNT);
        let transport = hosts.network.create_transport(OPERATOR);
        let admin_link = TestLink::new(transport.clone());
        let transport = if options.uses_admin_link { admin_link.clone() } else { transport };
        let config = build_admin_config(build_connection_config(options.node_count as usize));
        let admin = Admin::open(config, ClientOptions::default(), transport).unwrap();
        let layout = options.layout.clone().unwrap_or_else(|| create_layout(options.parameter_count)).into();
        Self { hosts, options, layout, admin, admin_link }
    }

    pub async fn start_empty(simulation: Simulation, options: ClusterOptions) -> Self {
        Self::new(simulation, options).start_nodes().await
    }

    pub async fn start_nodes(self) -> Self {
        for index in 0..self.options.node_count {
            self.start_node(index).await;
        }
        self
    }

    pub fn create_spec(&self) -> ClusterSpec {
        let ClusterOptions { sites, settings, .. } = self.options.clone();
        build_cluster_spec((*self.layout).clone(), self.options.list_node_specs(), sites, settings)
    }

    /// Creates the cluster on empty nodes.
    pub async fn import_model(&self, weights: Arc<dyn StripeSource>) {
        self.admin.create_cluster(self.create_spec(), weights).await.unwrap();
        self.wait_until_ready().await;
    }

    /// Restores and confirms `backup` as an operator who has recorded nothing since. Without `version`, the node chooses it.
    pub async fn restore_backup(
        &self,
        backup: &BackupDirectory,
        version: Option<Version>,
    ) -> moefed_client::Result<Version> {
        let predecessor = read_predecessor(backup).await;
        let (mut restore, damage) =
            self.admin.plan_restore(backup, self.options.list_node_specs(), &predecessor).await?;
        restore.version = version.unwrap_or_default();
        let version = self.admin.begin_restore(&restore, &damage).await?;
        self.admin.complete_restore(backup, &damage).await?;
        self.admin
            .restore_named_studies(backup, version)
            .await
            .into_values()
            .try_for_each(|result| result.map(drop))?;
        self.admin.execute(AdminAction::ConfirmRestore).await.map(|_| version)
    }

    pub async fn disable_version_history(&self) {
        let settings = Settings { version_history: Some(Duration::ZERO), ..build_settings() };
        self.admin.execute(AdminAction::UpdateSettings { settings }).await.unwrap();
    }

    /// Starts a new node, or restarts one on its disk.
    pub async fn start_node(&self, index: u32) {
        self.start_node_with_capacity(index, None).await;
    }

    pub async fn start_node_with_capacity(&self, index: u32, capacity: Option<Capacity>) {
        let mut nodes = self.options.list_node_specs();
        nodes.extend((index >= self.options.node_count).then(|| self.options.create_node_spec(index)));
        self.start_configured_node(index, nodes, capacity).await;
    }

    /// Starts a node whose configuration lists `nodes`.
    pub async fn start_configured_node(&self, index: u32, nodes: Vec<NodeSpec>, capacity: Option<Capacity>) {
        self.crash_node(index as usize);
        let spec = self.options.create_node_spec(index);
        let config =
            NodeConfig { capacity, resources: self.options.resources.clone(), ..build_node_config(spec.id, nodes) };
        let start = self.start_service(index as usize, async |process, disk, transport| {
            let start = Node::start_with_tuning(config, self.options.tuning.clone(), disk, transport);
            let node = process.run(start).await.expect("no crash is injected during the start");
            node.inspect(|node| serve_node(&self.network, process, &spec, node)).map(|node| node.get_api_router())
        });
        start.await.expect("the node starts");
    }

    pub fn get_node(&self, index: u32) -> TestNode {
        self.nodes.lock()[&(index as usize)].clone()
    }

    pub async fn execute_action(&self, action: AdminAction) -> Option<Version> {
        self.admin.execute(action).await.unwrap().version
    }

    pub async fn wait_for_status(
        &self,
        description: &str,
        predicate: impl Fn(&ClusterStatus) -> bool,
    ) -> ClusterStatus {
        wait_for_status(&self.admin, description, predicate).await
    }

    pub async fn wait_until_ready(&self) -> ClusterStatus {
        wait_until_ready(&self.admin).await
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

    pub fn select_study(&self, name: &str) -> TestStudy<'_> {
        TestStudy { cluster: self, admin: self.admin.select_study(name).unwrap() }
    }

    /// Adds a study with the layout, the settings and the weights that the cluster began with.
    pub async fn create_study(&self, name: &str, members: StudyMembers) -> TestStudy<'_> {
        let (layout, settings) = ((*self.layout).clone(), self.options.settings.clone());
        let spec = StudySpec { name: name.into(), members, layout, settings };
        TestStudy { cluster: self, admin: self.admin.create_study(spec, create_source(0)).await.unwrap() }
    }

    /// This and the methods that call `select_study` are those of the default study.
    pub async fn open_site(&self, index: usize) -> Site {
        self.select_study(DEFAULT_STUDY_NAME).open_site(index).await
    }

    pub async fn submit_accepted(&self, site_index: usize) -> Receipt {
        self.select_study(DEFAULT_STUDY_NAME).submit_accepted(site_index).await
    }

    pub async fn verify_version(&self, version: Version, receipts: &[Receipt]) {
        self.select_study(DEFAULT_STUDY_NAME).verify_version(version, receipts).await;
    }

    pub async fn close_and_verify_round(&self, receipts: &[Receipt]) {
        self.select_study(DEFAULT_STUDY_NAME).close_and_verify_round(receipts).await;
    }

    pub async fn run_round(&self) -> [Receipt; 2] {
        self.select_study(DEFAULT_STUDY_NAME).run_round().await
    }

    /// Crashes the node and empties its disk.
    pub fn wipe_node(&self, index: usize) {
        self.crash_node(index);
        self.disks[index].wipe();
    }

    /// Unlike that of [`Self::open_site`], this site can be opened again, and its link can be shaped or fail.
    pub fn create_site(&self, name: &str) -> TestSite {
        TestSite {
            config: build_site_config(name, build_connection_config(self.options.node_count as usize)),
            options: ClientOptions { timeout: Duration::from_secs(20), ..ClientOptions::default() },
            disk: self.simulation.create_disk(),
            link: TestLink::new(self.network.create_transport(name)),
            process: self.simulation.start_process(name),
        }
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

/// Returns what an operator who has only `backup` knows of its cluster.
pub async fn read_predecessor(backup: &BackupDirectory) -> Predecessor {
    let accounts = KnownAccounts::default().merge_backup(backup.get_ledger(), &backup.read_actions().await.unwrap());
    Predecessor { accounts, ..Predecessor::default() }
}
