//! The machines of one run, their configuration, and the state that the test drivers share.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::FutureExt;
use moefed_client::{Admin, ClientOptions};
use moefed_platform::simulation::{SimulatedNetwork, SimulatedProcess, Simulation, get_current_process};
use moefed_protocol::config::{AdminConfig, ConnectionConfig, NodeConfig};
use moefed_protocol::study::DEFAULT_STUDY_NAME;
use moefed_protocol::{NodeId, NodeSpec, Receipt, Version};
use moefed_server::Node;
use moefed_test_cluster::{self as test_cluster, OPERATOR, build_admin_config, serve_node};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::concurrent_studies;
use crate::durability::watch_ledger;
use crate::machine::Machine;
use crate::request_monitor::{self, RequestMonitor};
use crate::scenario::{Scenario, choose_item};
use crate::study::Study;
use crate::{Coverage, RECOVERY_TIMEOUT};

/// What the sites and the operator do besides the scenario's faults and actions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Variant {
    Plain,
    Quantization,
    Mistakes,
    Outages,
    Studies,
}

pub struct World {
    pub simulation: Simulation,
    pub network: SimulatedNetwork,
    pub scenario: Scenario,
    pub variant: Variant,
    /// The initial nodes, then the spares. The index is the node id.
    pub nodes: Vec<Machine>,
    started_node_count: AtomicUsize,
    pub sites: Vec<Machine>,
    /// The default study, which has all sites, is the first.
    pub studies: Vec<Arc<Study>>,
    pub violations: Mutex<Vec<String>>,
    pub coverage: Mutex<Coverage>,
    pub request_monitor: RequestMonitor,
    pub have_faults_stopped: watch::Sender<bool>,
    /// Owns the drivers' tasks that must outlive the process that starts them.
    pub main_process: SimulatedProcess,
}

fn create_studies(simulation: &Simulation, scenario: &Scenario, variant: Variant) -> Vec<Arc<Study>> {
    let all_sites = (0..scenario.site_count).collect();
    let mut studies = vec![Study::new(simulation, 0, DEFAULT_STUDY_NAME, all_sites, scenario.settings.clone())];
    if variant == Variant::Studies {
        studies.extend(concurrent_studies::choose_named_studies(simulation, scenario));
    }
    studies.into_iter().map(Arc::new).collect()
}

impl World {
    pub fn create(simulation: Simulation, variant: Variant) -> Arc<Self> {
        let mut scenario = Scenario::choose(&simulation);
        if variant == Variant::Mistakes {
            // The outlier rule needs other sites to compare with.
            scenario.site_count += 2;
        }
        if variant == Variant::Studies {
            scenario.site_count = scenario.site_count.max(3);
        }
        if variant == Variant::Outages {
            scenario.add_outages(&simulation);
        }
        let create_machines = |kind: &str, count: usize| {
            (0..count).map(|index| Machine::new(&simulation, format!("{kind}-{index}"))).collect()
        };
        Arc::new(Self {
            network: simulation.create_network(),
            nodes: create_machines("node", scenario.initial_node_count + scenario.spare_node_count),
            started_node_count: AtomicUsize::new(0),
            sites: create_machines("site", scenario.site_count),
            studies: create_studies(&simulation, &scenario, variant),
            violations: Mutex::default(),
            coverage: Mutex::default(),
            request_monitor: RequestMonitor::default(),
            have_faults_stopped: watch::Sender::new(false),
            main_process: get_current_process().expect("the world is created inside the simulation"),
            scenario,
            variant,
            simulation,
        })
    }

    pub fn report_violation(&self, description: String) {
        tracing::error!(description, "violation");
        self.violations.lock().push(description);
    }

    pub fn count_event(&self, name: &str) {
        *self.coverage.lock().entry(name.into()).or_default() += 1;
    }

    pub fn report_study_violation(&self, study: &Study, description: String) {
        self.report_violation(format!("{description} (study {})", study.name));
    }

    pub fn record_receipt(&self, study: &Study, receipt: &Receipt) {
        let first = study.history.lock().receipts.entry(receipt.submission_id).or_insert(receipt.clone()).clone();
        if first != *receipt {
            self.report_study_violation(study, format!("P2: the receipt changed from {first:?} to {receipt:?}"));
        }
    }

    /// Records the latest `version` as read by a call that began when some client had already seen `minimum`.
    pub fn record_latest_version(&self, study: &Study, reader: &str, version: Version, minimum: Version) {
        if version < minimum {
            self.report_study_violation(
                study,
                format!("P4: {reader} read version {version} after version {minimum} was seen"),
            );
        }
        let mut history = study.history.lock();
        history.highest_version = history.highest_version.max(version);
    }

    pub fn choose_item<T: Clone>(&self, items: &[T]) -> T {
        choose_item(&self.simulation, items)
    }

    /// Returns the index of a node that has been started.
    pub fn choose_node(&self) -> usize {
        self.simulation.choose_index(self.count_started_nodes())
    }

    /// Spares start in order, so the started nodes are a prefix of `nodes`.
    pub fn count_started_nodes(&self) -> usize {
        self.started_node_count.load(Ordering::Relaxed)
    }

    pub async fn wait_until_created(&self) {
        self.studies[0].wait_until_created().await;
    }

    /// Draws no random number if there is only one study.
    pub fn choose_study(&self) -> Arc<Study> {
        if self.studies.len() == 1 { self.studies[0].clone() } else { self.choose_item(&self.studies) }
    }

    pub fn list_site_names(&self, study: &Study) -> Vec<String> {
        study.site_indexes.iter().map(|index| self.sites[*index].host.clone()).collect()
    }

    pub fn build_node_spec(&self, index: usize) -> NodeSpec {
        test_cluster::build_node_spec(index as u32, self.scenario.zone_count)
    }

    pub fn list_initial_nodes(&self) -> Vec<NodeSpec> {
        test_cluster::list_node_specs(self.scenario.initial_node_count, self.scenario.zone_count)
    }

    /// Lists the spares too, as a load balancer's configuration would, so some addresses refuse connections.
    pub fn build_connection_config(&self) -> ConnectionConfig {
        let connect_to_nodes = self.simulation.choose_bool(0.6);
        ConnectionConfig { connect_to_nodes, ..test_cluster::build_connection_config(self.nodes.len()) }
    }

    /// Returns a new client, which has seen no log index yet.
    pub fn open_admin(self: &Arc<Self>) -> Admin {
        self.open_study_admin(DEFAULT_STUDY_NAME)
    }

    pub fn open_study_admin(self: &Arc<Self>, study: &str) -> Admin {
        let config = AdminConfig { study: Some(study.into()), ..build_admin_config(self.build_connection_config()) };
        let options = ClientOptions { timeout: RECOVERY_TIMEOUT, ..ClientOptions::default() };
        Admin::open(config, options, request_monitor::create_transport(self, OPERATOR))
            .expect("the configuration is valid")
    }

    pub fn start_nodes(self: &Arc<Self>) {
        (0..self.scenario.initial_node_count).for_each(|_| self.start_next_node());
    }

    pub fn start_next_node(self: &Arc<Self>) {
        let (world, index) = (self.clone(), self.started_node_count.fetch_add(1, Ordering::Relaxed));
        self.main_process.spawn(async move {
            world.nodes[index].supervise(&world, 0, || world.clone().run_node(index).boxed()).await;
        });
    }

    async fn run_node(self: Arc<Self>, index: usize) {
        let (machine, spec) = (&self.nodes[index], self.build_node_spec(index));
        let process = get_current_process().expect("a node runs in a simulated process");
        let (config, tuning) = (self.build_node_config(index), self.scenario.tuning.clone());
        let transport = request_monitor::create_transport(&self, &machine.host);
        match Node::start_with_tuning(config, tuning, machine.disk.clone(), transport).await {
            Ok(node) => {
                serve_node(&self.network, &process, &spec, &node);
                watch_ledger(&self, node.get_ledger_view()).await;
            }
            // A full disk or an fsync error may fail a start. One that keeps failing is a lack of progress.
            Err(error) => {
                tracing::warn!(%error, "the node did not start");
                self.count_event("failed node start");
                process.crash();
            }
        }
        pending().await
    }

    fn build_node_config(&self, index: usize) -> NodeConfig {
        let node_count = self.scenario.initial_node_count.max(index + 1);
        let nodes = test_cluster::list_node_specs(node_count, self.scenario.zone_count);
        let choose_capacity = || choose_item(&self.simulation, &[30, 100, 300]).try_into().expect("it is in range");
        NodeConfig {
            capacity: self.scenario.has_uneven_capacities.then(choose_capacity),
            assume_no_disk_rollback: self.scenario.assume_no_disk_rollback,
            resources: self.scenario.resources.clone(),
            ..test_cluster::build_node_config(NodeId(index as u32), nodes)
        }
    }
}
