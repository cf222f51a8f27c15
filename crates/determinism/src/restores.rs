//! Loses a cluster and restores it, repeatedly, while disks from before each restore return.
//!
//! Each restore takes any earlier backup, onto the same, some or none of the previous machines, whose clocks may be
//! years off. A broken promise is a panic, which [`crate::run_restore_seed`] reports.

use std::collections::BTreeMap;
use std::future::pending;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use moefed_client::{
    Admin, BackupDirectory, ClientOptions, ListedReceipt, Predecessor, Site, SubmissionInput, read_receipts,
};
use moefed_platform::simulation::{
    DiskSnapshot, NetworkFaults, ProcessExit, SimulatedDisk, SimulatedNetwork, SimulatedProcess, Simulation,
};
use moefed_protocol::admin::{AccountState, AdminAction};
use moefed_protocol::api::RoundInfo;
use moefed_protocol::config::ConnectionConfig;
use moefed_protocol::{Encoding, ExpertIndex, MergePolicy, NodeSpec, Receipt, RefusalReason, TokenCounts, Version};
use moefed_server::Node;
use moefed_test_cluster::{self as test_cluster, OPERATOR};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Coverage;
use crate::history::Input;
use crate::model::{Parameters, build_layout};
use crate::scenario::choose_item;

const MACHINE_COUNT: usize = 8;
const RUN_TIMEOUT: Duration = Duration::from_secs(600);
const TRAINING_SITE: &str = "site-0";
const REVOKED_SITE: &str = "site-1";
const YEAR_MILLIS: i64 = 365 * 86_400_000;

/// What the cluster is expected to hold. A restore returns to the copy that was taken with its backup.
#[derive(Clone)]
struct ExpectedState {
    version: Version,
    weights: Parameters,
    receipts: Vec<Receipt>,
}

struct RestoreRun {
    simulation: Simulation,
    network: SimulatedNetwork,
    disks: Vec<Arc<SimulatedDisk>>,
    site_disk: Arc<SimulatedDisk>,
    members: Vec<NodeSpec>,
    /// The current process of each started node, by node id.
    processes: Arc<Mutex<BTreeMap<usize, SimulatedProcess>>>,
    /// The supervisors and the readers of the current incarnation.
    tasks: JoinSet<()>,
    initial_weights: Parameters,
    expected: ExpectedState,
    backups: Vec<(Arc<BackupDirectory>, ExpectedState)>,
    submissions: Vec<(SubmissionInput, Receipt)>,
    /// What the operator's directory would hold.
    predecessor: Predecessor,
    /// Each with its node and the members of its incarnation.
    old_disks: Vec<(NodeSpec, Vec<NodeSpec>, DiskSnapshot)>,
    coverage: Coverage,
}

pub async fn run_restores(simulation: Simulation) -> Coverage {
    let weights = Parameters::generate(&simulation, 0.05, false);
    let mut run = RestoreRun {
        network: simulation.create_network(),
        disks: (0..MACHINE_COUNT).map(|_| simulation.create_disk()).collect(),
        site_disk: simulation.create_disk(),
        members: Vec::new(),
        processes: Arc::default(),
        tasks: JoinSet::new(),
        initial_weights: weights.clone(),
        expected: ExpectedState { version: Version(0), weights, receipts: Vec::new() },
        backups: Vec::new(),
        submissions: Vec::new(),
        predecessor: Predecessor::default(),
        old_disks: Vec::new(),
        coverage: Coverage::new(),
        simulation,
    };
    let steps = async {
        run.create_cluster().await;
        for _ in 0..=run.simulation.choose_index(2) {
            run.use_cluster().await;
            run.lose_cluster().await;
            run.restore_cluster().await;
            run.return_old_disks().await;
            run.check_receipts().await;
        }
    };
    timeout(RUN_TIMEOUT, steps).await.expect("progress: the run exceeded RUN_TIMEOUT");
    run.coverage
}

/// Returns the latest version according to `node`, if it serves `account`.
async fn read_version(network: &SimulatedNetwork, node: &NodeSpec, account: &str) -> Option<Version> {
    let request = http::Request::get(format!("https://{}/v1/round", node.api_address));
    let request = request.header("authorization", format!("Bearer {account}")).body(Default::default()).unwrap();
    let response = network.create_transport("reader").send(request).await.ok()?;
    serde_json::from_slice::<RoundInfo>(response.body()).ok().map(|round| round.version)
}

impl RestoreRun {
    fn count_event(&mut self, name: &str) {
        *self.coverage.entry(name.into()).or_default() += 1;
    }

    fn build_connection_config(&self) -> ConnectionConfig {
        let addresses = self.members.iter().map(|node| node.api_address.clone()).collect();
        ConnectionConfig { addresses, ..test_cluster::build_connection_config(0) }
    }

    fn open_admin(&self) -> Admin {
        let config = test_cluster::build_admin_config(self.build_connection_config());
        Admin::open(config, ClientOptions::default(), self.network.create_transport(OPERATOR)).unwrap()
    }

    /// Each submission runs in a new process, as a command does, so the site has not always seen the latest restore.
    async fn submit_input(&self, input: SubmissionInput, is_synced_first: bool) -> Receipt {
        let config = test_cluster::build_site_config(TRAINING_SITE, self.build_connection_config());
        let (disk, transport) = (self.site_disk.clone(), self.network.create_transport(TRAINING_SITE));
        let process = self.simulation.start_process(TRAINING_SITE);
        let submit = async move {
            let site = Site::open(config, ClientOptions::default(), disk, transport).await?;
            if is_synced_first {
                site.wait_and_sync(input.base_version, None).await?;
            }
            site.submit(input).await
        };
        let receipt = process.run(submit).await.unwrap().unwrap();
        process.crash();
        receipt
    }

    /// Runs `node`, and starts it again after every crash, until the cluster is lost.
    fn start_node(&mut self, node: NodeSpec, members: Vec<NodeSpec>) {
        let (simulation, network, processes) = (self.simulation.clone(), self.network.clone(), self.processes.clone());
        let (disk, config) =
            (self.disks[node.id.0 as usize].clone(), test_cluster::build_node_config(node.id, members));
        let clock_offset_millis = choose_item(&simulation, &[0, 0, -50 * YEAR_MILLIS, 3_600_000, YEAR_MILLIS]);
        self.tasks.spawn(async move {
            loop {
                let process = simulation.start_process(&node.name);
                process.set_clock_offset_millis(clock_offset_millis);
                processes.lock().insert(node.id.0 as usize, process.clone());
                let start = Node::start(config.clone(), disk.clone(), network.create_transport(&node.name));
                let (network, own_process, spec) = (network.clone(), process.clone(), node.clone());
                process.spawn(async move {
                    let node = start.await.expect("the node starts");
                    test_cluster::serve_node(&network, &own_process, &spec, &node);
                    pending::<()>().await
                });
                assert!(matches!(process.wait_for_exit().await, ProcessExit::Crashed), "{} stopped", node.name);
                if simulation.choose_bool(0.5) {
                    disk.lose_power();
                }
                sleep(simulation.choose_duration(Duration::from_millis(300)) + Duration::from_millis(1)).await;
            }
        });
    }

    async fn start_empty_members(&mut self) {
        let (first_index, count) =
            (choose_item(&self.simulation, &[0, 0, 1, 3]), choose_item(&self.simulation, &[3, 3, 4, 5]));
        self.members = test_cluster::list_node_specs(first_index + count, 0).split_off(first_index);
        self.predecessor.nodes.extend(self.members.clone());
        for node in self.members.clone() {
            self.disks[node.id.0 as usize].wipe();
            self.start_node(node, self.members.clone());
        }
        sleep(Duration::from_millis(1)).await;
    }

    fn get_process(&self, node: &NodeSpec) -> SimulatedProcess {
        self.processes.lock()[&(node.id.0 as usize)].clone()
    }

    async fn execute_action(&self, action: AdminAction) {
        self.open_admin().execute(action).await.unwrap();
    }

    async fn create_cluster(&mut self) {
        self.start_empty_members().await;
        let (sites, settings) = ([TRAINING_SITE, REVOKED_SITE], test_cluster::build_settings());
        let spec = test_cluster::build_cluster_spec(build_layout(), self.members.clone(), sites, settings);
        self.open_admin().create_cluster(spec, Arc::new(self.initial_weights.clone())).await.unwrap();
        self.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
    }

    async fn run_round(&mut self) {
        let reference = Input {
            site: TRAINING_SITE.into(),
            base_version: Version(0),
            tokens: TokenCounts([(ExpertIndex(1), 5)].into()),
            encoding: Encoding::Lossless,
            deltas: Parameters::generate(&self.simulation, 0.001, false),
        };
        // The reference merge indexes its bases by version, so the only base has the number 0 there.
        let bases = [self.expected.weights.clone()];
        self.expected.weights = bases[0].merge_round(&[&reference], &bases, MergePolicy::default());
        let Input { tokens, encoding, deltas, .. } = reference;
        let input = SubmissionInput { base_version: self.expected.version, tokens, encoding, deltas: Arc::new(deltas) };
        let receipt = self.submit_input(input.clone(), true).await;
        // A leader whose clock is ahead may have closed the round already.
        let (admin, round) = (self.open_admin(), self.expected.version.get_next());
        admin.execute(AdminAction::CloseRound { round }).await.unwrap();
        self.expected.version = admin.wait_for_version(round).await.unwrap().version;
        assert_eq!(receipt.round, Some(self.expected.version), "P2: {receipt:?}");
        self.expected.receipts.push(receipt.clone());
        self.submissions.push((input, receipt));
        self.check_weights().await;
    }

    async fn check_weights(&self) {
        let record = self.open_admin().get_round_record(self.expected.version).await.unwrap();
        assert_eq!(record.version_hash, Some(self.expected.weights.compute_version_hash()), "P3: {record:?}");
    }

    /// Takes a backup, and then does what the restore must discard or keep.
    async fn use_cluster(&mut self) {
        self.run_round().await;
        let backup = self.open_admin().create_backup(Path::new("/backup"), self.simulation.create_disk()).await;
        self.backups.push((Arc::new(backup.unwrap()), self.expected.clone()));
        for _ in 0..self.simulation.choose_index(4) {
            // Elections give the old disks a higher term than the restored cluster will have.
            self.get_process(&choose_item(&self.simulation, &self.members)).crash();
            self.run_round().await;
        }
        if self.simulation.choose_bool(0.3) {
            self.count_event("revert after the backup");
            self.execute_action(AdminAction::RevertModel { version: Version(0) }).await;
        }
        self.execute_action(AdminAction::SetAccountState { name: REVOKED_SITE.into(), state: AccountState::Revoked })
            .await;
        self.predecessor.accounts.revoke_tokens(self.open_admin().list_revoked_tokens().await.unwrap());
    }

    async fn lose_cluster(&mut self) {
        self.tasks.shutdown().await;
        std::mem::take(&mut *self.processes.lock()).values().for_each(SimulatedProcess::crash);
        for node in &self.members {
            self.old_disks.push((node.clone(), self.members.clone(), self.disks[node.id.0 as usize].take_snapshot()));
        }
    }

    async fn restore_cluster(&mut self) {
        self.start_empty_members().await;
        let probability = choose_item(&self.simulation, &[0.0, 0.01]);
        self.network.set_faults(NetworkFaults {
            loss_probability: probability,
            duplication_probability: 5.0 * probability,
            stall_probability: probability,
            ..NetworkFaults::default()
        });
        let step_count = self.simulation.choose_index(300) as u64;
        self.get_process(&choose_item(&self.simulation, &self.members)).crash_after_steps(Some(step_count));
        let (admin, (backup, expected)) = (self.open_admin(), choose_item(&self.simulation, &self.backups));
        let accounts =
            self.predecessor.accounts.merge_backup(backup.get_ledger(), &backup.read_actions().await.unwrap());
        let predecessor = Predecessor { accounts, ..self.predecessor.clone() };
        let (restore, damage) = admin.plan_restore(&backup, self.members.clone(), &predecessor).await.unwrap();
        let version = admin.begin_restore(&restore, &damage).await.unwrap();
        admin.complete_restore(&backup, &damage).await.unwrap();
        assert!(version > self.expected.version.get_next(), "P4: {version} follows {}", self.expected.version);
        self.predecessor.known_version = version;
        for node in &self.members {
            assert_eq!(
                read_version(&self.network, node, TRAINING_SITE).await,
                None,
                "an unconfirmed restore served a site"
            );
        }
        self.execute_action(AdminAction::ConfirmRestore).await;
        self.expected = ExpectedState { version, ..expected };
        self.check_weights().await;
        for node in self.members.clone() {
            let network = self.network.clone();
            self.tasks.spawn(async move {
                loop {
                    let latest = read_version(&network, &node, OPERATOR).await;
                    assert!(latest.is_none_or(|latest| latest >= version), "P4: {} served {latest:?}", node.name);
                    assert_eq!(read_version(&network, &node, REVOKED_SITE).await, None, "a revoked site was served");
                    sleep(Duration::from_millis(200)).await;
                }
            });
        }
    }

    /// One member and every former node return with a disk of an earlier incarnation.
    async fn return_old_disks(&mut self) {
        test_cluster::wait_until_ready(&self.open_admin()).await;
        let (member_disks, former_disks): (Vec<_>, Vec<_>) =
            self.old_disks.iter().cloned().partition(|(node, ..)| self.members.contains(node));
        if !member_disks.is_empty() {
            self.count_event("member with an old disk");
            let (node, _, snapshot) = choose_item(&self.simulation, &member_disks);
            self.get_process(&node).crash();
            self.disks[node.id.0 as usize].restore_snapshot(&snapshot);
            if self.simulation.choose_bool(0.4) {
                self.count_event("old disk during a restart of all members");
                self.members.iter().for_each(|node| self.get_process(node).crash());
            }
        }
        for (node, members, _) in former_disks.iter().rev() {
            if !self.processes.lock().contains_key(&(node.id.0 as usize)) {
                self.count_event("former node");
                self.start_node(node.clone(), members.clone());
                sleep(Duration::from_millis(1)).await;
            }
        }
        self.run_round().await;
        self.network.set_faults(NetworkFaults::default());
        test_cluster::wait_until_ready(&self.open_admin()).await;
        sleep(Duration::from_secs(1)).await;
        for (node, ..) in &former_disks {
            assert_eq!(read_version(&self.network, node, OPERATOR).await, None, "former {} still serves", node.name);
        }
        if let Some(Err(error)) = self.tasks.try_join_next() {
            std::panic::resume_unwind(error.into_panic());
        }
    }

    async fn check_receipts(&mut self) {
        for (input, first_receipt) in self.submissions.clone() {
            let receipt = self.submit_input(input, false).await;
            let is_in_model = self.expected.receipts.contains(&first_receipt);
            let listed = ListedReceipt { receipt: first_receipt.clone(), is_in_model };
            let config = test_cluster::build_site_config(TRAINING_SITE, self.build_connection_config());
            let stored = read_receipts(&config, self.site_disk.clone()).unwrap();
            assert!(stored.contains(&listed), "P2: {listed:?} is not among the site's receipts {stored:?}");
            if is_in_model {
                assert_eq!(receipt, first_receipt, "P2: the receipt of a restored round changed");
            } else {
                self.count_event("receipt of a discarded round");
                assert_eq!(receipt.reason, Some(RefusalReason::StaleBase), "P5: the round of {receipt:?} is discarded");
            }
        }
    }
}
