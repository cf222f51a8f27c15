//! Random actions, backups, rollbacks of the disk and restores, against a model that applies every acknowledged action
//! in the order of the acknowledgements.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use moefed_client::{
    ActionLogCopy, Admin, BackupDirectory, HistoryEntry, HistoryStore, OperatorHistory, Result, SentAction,
};
use moefed_platform::simulation::run_simulation;
use moefed_protocol::admin::{Account, AccountSpec, AccountState, AdminAction, Role};
use moefed_protocol::{ErrorCode, Hash, Settings, Version};
use moefed_test_cluster::{
    ClusterOptions, Fault, TestCluster, build_admin_config, build_connection_config, create_source, get_test_seed,
    run_with_cluster,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const SEED_COUNT: u64 = 40;
/// In these, a later snapshot brings back a rolled-back action that a backup contains, but not its successors.
const ROLL_FORWARD_SEEDS: [u64; 2] = [145, 320];
const STEP_COUNT: u64 = 80;
const SITES: [&str; 2] = ["site-0", "site-1"];

#[derive(Default)]
struct MemoryStore(Mutex<OperatorHistory>);

impl MemoryStore {
    fn replace_entry(&self, request_id: u64, entry: HistoryEntry) -> Result<()> {
        let entries = &mut self.0.lock().entries;
        match entries
            .iter_mut()
            .find(|it| matches!(it, HistoryEntry::Sent(sent) if sent.record.request_id == request_id))
        {
            Some(stored) => *stored = entry,
            None => entries.push(entry),
        }
        Ok(())
    }
}

impl HistoryStore for MemoryStore {
    fn write_action(&self, sent: &SentAction) -> Result<()> {
        self.replace_entry(sent.record.request_id, HistoryEntry::Sent(sent.clone()))
    }

    fn remove_action(&self, request_id: u64) -> Result<()> {
        self.replace_entry(request_id, HistoryEntry::Empty)
    }

    fn count_entries(&self) -> Result<usize> {
        Ok(self.0.lock().entries.len())
    }

    fn read_log(&self, incarnation: Version) -> Result<Option<ActionLogCopy>> {
        Ok(self.0.lock().logs.get(&incarnation).cloned())
    }

    fn read_history(&self) -> Result<OperatorHistory> {
        Ok(self.0.lock().clone())
    }

    fn write_log(&self, incarnation: Version, log: &ActionLogCopy) -> Result<()> {
        if log.can_replace(&self.read_log(incarnation)?.unwrap_or_default()) {
            self.0.lock().logs.insert(incarnation, log.clone());
        }
        Ok(())
    }
}

struct Scenario {
    cluster: TestCluster,
    store: Arc<MemoryStore>,
    /// The client with the history. `cluster.admin` is that of another directory.
    admin: Admin,
    random: StdRng,
    expected_accounts: BTreeMap<String, Account>,
    expected_settings: Settings,
    /// The accounts that a rotation has made active. A ledger that had lost the revocation may have kept a suspension.
    readmitted_names: BTreeSet<String>,
    trace: Vec<String>,
}

impl Scenario {
    /// A client refuses an incarnation that is older than one which it has seen, but each command is a new client.
    fn reopen_clients(&mut self) {
        let config = build_admin_config(build_connection_config(1));
        self.cluster.admin = Admin::open(config, Default::default(), self.cluster.admin_link.clone()).unwrap();
        self.admin = self.cluster.admin.clone().with_history(self.store.clone());
    }

    /// Returns whether the cluster has acknowledged `action`.
    async fn execute_action(&mut self, action: AdminAction, description: String) -> bool {
        let is_foreign = self.random.random_ratio(1, 4);
        let fails_copy = !is_foreign && self.random.random_ratio(1, 5);
        let mut is_failing = fails_copy && self.random.random();
        self.trace.push(format!(
            "{description}: is_foreign={is_foreign}, fails_copy={fails_copy}, fails_first_copy={is_failing}"
        ));
        self.cluster.admin_link.set_faults(move |request| {
            is_failing |= fails_copy && request.starts_with("POST");
            (is_failing && request.contains("/v1/actions?")).then(|| Fault::Respond(200, "invalid JSON".into()))
        });
        let result = if is_foreign { &self.cluster.admin } else { &self.admin }.execute(action).await;
        self.cluster.admin_link.clear_faults();
        if is_foreign {
            self.admin.update_history().await.unwrap();
        }
        result.inspect_err(|error| assert_eq!(error.get_api_code(), Some(ErrorCode::Conflict), "{error}")).is_ok()
    }

    async fn change_account(&mut self, step: u64) {
        use AccountState::*;
        let name = SITES.choose(&mut self.random).unwrap().to_string();
        let mut account = self.expected_accounts[&name].clone();
        if let Some(state) = *[Some(Active), Some(Suspended), Some(Revoked), None].choose(&mut self.random).unwrap() {
            let action = AdminAction::SetAccountState { name: name.clone(), state };
            if self.execute_action(action, format!("set {name} to {state:?}")).await && account.state != Revoked {
                account.state = state;
                self.readmitted_names.remove(&name);
            }
        } else {
            let token_hash = Hash::compute(&step.to_le_bytes());
            let action = AdminAction::RotateToken { name: name.clone(), token_hash };
            assert!(self.execute_action(action, format!("rotate {name}")).await);
            self.readmitted_names.extend((account.state == Revoked).then(|| name.clone()));
            account.replace_token(token_hash);
        }
        self.expected_accounts.insert(name, account);
    }

    async fn change_settings(&mut self, step: u64) {
        let (mut settings, key_index) =
            (self.admin.get_round().await.unwrap().settings, self.random.random_range(0..3));
        match key_index {
            0 => settings.retained_rounds = 10 + step,
            1 => settings.max_token_count = 10 + step as u32,
            _ => settings.policy.site_token_cap = Some(10 + step),
        }
        // An action carries all settings, so it also replaces a rolled-back change of another key (case TD1).
        self.expected_settings = settings.clone();
        let description = format!("set key {key_index} to {}", 10 + step);
        assert!(self.execute_action(AdminAction::UpdateSettings { settings }, description).await);
    }

    async fn restore_backup(&self, backup: &BackupDirectory) {
        let Self { cluster, admin, store, .. } = self;
        cluster.cut_power([0]);
        cluster.disks[0].wipe();
        cluster.start_node(0).await;
        let history = store.read_history().unwrap();
        let (restore, damage) = admin.plan_restore(backup, cluster.options.list_node_specs(), &history).await.unwrap();
        let version = admin.begin_restore(&restore, &damage).await.unwrap();
        store.0.lock().entries.push(HistoryEntry::Restore(version));
        admin.complete_restore(backup, &damage).await.unwrap();
        admin.update_history().await.unwrap();

        for info in admin.list_accounts().await.unwrap() {
            let spec = AccountSpec { name: info.name, role: info.role, token_hash: info.token_hash.unwrap() };
            self.check_account("the restored cluster", &Account { spec, state: info.state });
        }
        assert_eq!(admin.get_round().await.unwrap().settings, self.expected_settings, "{:#?}", self.trace);
    }

    fn check_account(&self, source: &str, actual: &Account) {
        let expected = &self.expected_accounts[&actual.spec.name];
        let is_correct = match actual.state {
            AccountState::Revoked => expected.state == AccountState::Revoked,
            AccountState::Suspended if self.readmitted_names.contains(&actual.spec.name) => {
                actual.spec == expected.spec
            }
            _ => actual == expected,
        };
        assert!(is_correct, "{source} has {actual:?}, expected {expected:?}, after {:#?}", self.trace);
    }

    async fn run_steps(mut self) {
        let (mut backups, mut snapshots) = (Vec::new(), Vec::new());
        for step in 0..STEP_COUNT {
            tokio::time::sleep(Duration::from_millis(10)).await;
            match if step < 2 { step } else { self.random.random_range(0..14) } {
                0 => {
                    self.trace.push(format!("create backup {}", backups.len()));
                    let disk = self.cluster.simulation.create_disk();
                    backups.push(self.admin.create_backup(Path::new("/backup"), disk).await.unwrap());
                    self.admin.update_history().await.unwrap();
                }
                1 => {
                    self.trace.push(format!("take snapshot {}", snapshots.len()));
                    self.cluster.cut_power([0]);
                    snapshots.push(self.cluster.disks[0].take_snapshot());
                    self.cluster.start_node(0).await;
                }
                2 | 3 => {
                    let index = self.random.random_range(0..snapshots.len());
                    self.trace.push(format!("roll back to snapshot {index}"));
                    self.cluster.cut_power([0]);
                    self.cluster.disks[0].restore_snapshot(&snapshots[index]);
                    self.reopen_clients();
                    self.cluster.start_node(0).await;
                }
                4 => {
                    let index = self.random.random_range(0..backups.len());
                    self.trace.push(format!("restore backup {index}"));
                    self.restore_backup(&backups[index]).await;
                }
                5 | 6 => self.change_settings(step).await,
                _ => self.change_account(step).await,
            }
            // A second `cluster init` takes these accounts.
            let accounts = self.store.0.lock().list_accounts(self.cluster.create_spec().accounts);
            let sites = accounts.iter().filter(|account| account.spec.role == Role::Site);
            sites.for_each(|account| self.check_account("the history", account));
        }
    }
}

#[test]
fn restore_applies_acknowledged_actions_in_order_after_any_rollbacks() {
    for seed in (0..SEED_COUNT).map(|index| get_test_seed() * SEED_COUNT + index).chain(ROLL_FORWARD_SEEDS) {
        run_simulation(seed, async |simulation| {
            let sites = SITES.map(String::from).into();
            let options = ClusterOptions { node_count: 1, sites, uses_admin_link: true, ..Default::default() };
            let (cluster, store) = (TestCluster::start_empty(simulation, options).await, Arc::<MemoryStore>::default());
            cluster.import_model(create_source(0)).await;
            let create_entry = |spec: AccountSpec| (spec.name.clone(), Account { spec, state: AccountState::Active });
            let scenario = Scenario {
                admin: cluster.admin.clone().with_history(store.clone()),
                random: StdRng::seed_from_u64(seed),
                expected_accounts: cluster.create_spec().accounts.into_iter().map(create_entry).collect(),
                expected_settings: cluster.admin.get_round().await.unwrap().settings,
                readmitted_names: BTreeSet::new(),
                trace: vec![format!("seed {seed}")],
                cluster,
                store,
            };
            scenario.admin.update_history().await.unwrap();
            scenario.run_steps().await;
        });
    }
}

#[test]
fn earlier_action_with_a_later_timestamp_does_not_supersede_an_unconfirmed_revocation() {
    run_with_cluster(ClusterOptions { node_count: 1, uses_admin_link: true, ..Default::default() }, async |cluster| {
        let store = Arc::<MemoryStore>::default();
        let admin = cluster.admin.clone().with_history(store.clone());
        let backup = admin.create_backup(Path::new("/backup"), cluster.simulation.create_disk()).await.unwrap();
        let mut is_link_down = false;
        cluster.admin_link.set_faults(move |request| {
            let fault = is_link_down.then_some(Fault::Refuse);
            is_link_down |= request.starts_with("POST");
            fault
        });
        let rotation = AdminAction::RotateToken { name: SITES[0].into(), token_hash: Hash::compute(b"new token") };
        admin.execute(rotation.clone()).await.unwrap();
        // The node's clock was one hour ahead.
        match &mut store.0.lock().entries[..] {
            [.., HistoryEntry::Sent(sent)] => sent.record.time_ms += 3_600_000,
            entries => panic!("expected the entry of the rotation, got {entries:?}"),
        }
        let revocation = AdminAction::SetAccountState { name: SITES[0].into(), state: AccountState::Revoked };
        admin.execute(revocation.clone()).await.unwrap_err();
        let history = store.read_history().unwrap();
        let (restore, _) = admin.plan_restore(&backup, cluster.options.list_node_specs(), &history).await.unwrap();
        assert_eq!(Vec::from_iter(restore.later_actions.into_iter().map(|it| it.action)), [rotation, revocation]);
    });
}
