//! A replicated list of numbers, and the checks that no acknowledged one is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moefed_consensus::{Consensus, ConsensusConfig, ConsensusError, ConsensusStatus, Member, StateMachine, Tuning};
use moefed_platform::simulation::Simulation;
use moefed_test_cluster::{Hosts, format_host};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

/// Every value that is a multiple of this is also archived.
pub const ARCHIVE_STRIDE: u64 = 8;
/// A list with this value has snapshots of a format that no node reads.
pub const LATER_FORMAT_VALUE: u64 = 987_654_321;
pub const DIRECTORY: &str = "/ledger";
/// Simulated time after which a wait is reported as a lack of progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NumberList {
    members: Vec<Member>,
    /// The log index at which each value was first applied.
    pub indexes: BTreeMap<u64, u64>,
    membership_version: u64,
    failed_ids: BTreeSet<u32>,
    /// Only enlarges the snapshot.
    padding: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    SetMembers { version: u64, members: Vec<Member> },
    Add { value: u64, padding: Bytes },
    UpdateArchive { added: Vec<u64>, deleted: Vec<u64> },
    MarkFailed(u32),
    PadSnapshot { byte_count: usize },
}

impl StateMachine for NumberList {
    type Command = Command;
    type Response = u64;

    fn get_format_version(&self) -> u32 {
        Self::LATEST_FORMAT_VERSION + u32::from(self.indexes.contains_key(&LATER_FORMAT_VALUE))
    }

    fn compute_proposal_key(command: &Command) -> Option<[u8; 32]> {
        matches!(command, Command::Add { .. }).then(|| moefed_record::hash_message(command).into())
    }

    fn apply(&mut self, log_index: u64, command: Command, archive: &mut Vec<(String, Vec<u8>)>) -> u64 {
        match command {
            Command::SetMembers { version, members } => {
                if version > self.membership_version {
                    (self.membership_version, self.members) = (version, members);
                }
                self.membership_version
            }
            Command::UpdateArchive { added, deleted } => {
                archive.extend(added.into_iter().map(|value| (value.to_string(), create_archive_value(value))));
                archive.extend(deleted.into_iter().map(|value| (value.to_string(), Vec::new())));
                log_index
            }
            Command::MarkFailed(node_id) => {
                self.failed_ids.insert(node_id);
                log_index
            }
            Command::PadSnapshot { byte_count } => {
                self.padding = vec![1; byte_count].into();
                log_index
            }
            Command::Add { value, .. } => *self.indexes.entry(value).or_insert_with(|| {
                if value.is_multiple_of(ARCHIVE_STRIDE) {
                    archive.push((value.to_string(), create_archive_value(value)));
                }
                log_index
            }),
        }
    }

    fn list_members(&self) -> Vec<Member> {
        self.members.clone()
    }

    fn has_member_failed(&self, node_id: u32) -> bool {
        self.failed_ids.contains(&node_id)
    }
}

pub fn create_archive_value(value: u64) -> Vec<u8> {
    format!("record {value}; ").repeat(100).into_bytes()
}

fn get_address(node_id: usize) -> String {
    format!("{}:1", format_host(node_id))
}

pub struct Cluster {
    hosts: Hosts<Consensus<NumberList>>,
    pub assume_no_disk_rollback: bool,
    pub padding_bytes: usize,
    pub snapshot_entry_count: u64,
    /// The request bytes that each node has received from any peer, by operation.
    pub received_bytes: Arc<Mutex<BTreeMap<(usize, String), usize>>>,
    /// Peer operations that no node serves.
    pub refused_operations: Arc<Mutex<Vec<&'static str>>>,
    /// The first log index of every acknowledged value.
    acknowledged: Mutex<BTreeMap<u64, u64>>,
    last_number: Mutex<u64>,
}

impl Deref for Cluster {
    type Target = Hosts<Consensus<NumberList>>;

    fn deref(&self) -> &Self::Target {
        &self.hosts
    }
}

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < PROGRESS_TIMEOUT, "no progress while waiting until {description}");
        sleep(Duration::from_millis(20)).await;
    }
}

impl Cluster {
    pub fn new(simulation: Simulation, node_count: usize) -> Self {
        Self {
            hosts: Hosts::new(simulation, node_count),
            assume_no_disk_rollback: false,
            padding_bytes: 100,
            snapshot_entry_count: 40,
            received_bytes: Arc::default(),
            refused_operations: Arc::default(),
            acknowledged: Mutex::default(),
            last_number: Mutex::new(0),
        }
    }

    /// Starts all nodes and creates a cluster whose voters are the first `voter_count` of them.
    pub async fn create(self, voter_count: usize) -> Self {
        self.start_stopped_nodes().await;
        let command = self.build_members_command(0..self.disks.len(), &(0..voter_count).collect());
        self.call_node(0, |node| async move { node.create_cluster(command).await }).await.unwrap().unwrap();
        self.wait_for_settled_roles().await;
        self
    }

    pub fn build_config(&self, node_id: usize) -> ConsensusConfig {
        ConsensusConfig {
            node_id: node_id as u32,
            cluster_id: "test".into(),
            peer_address: get_address(node_id),
            seed_addresses: (0..self.disks.len().min(5)).map(get_address).collect(),
            directory: DIRECTORY.into(),
            assume_no_disk_rollback: self.assume_no_disk_rollback,
            tuning: Tuning {
                snapshot_entry_count: self.snapshot_entry_count,
                retained_entry_count: 16,
                segment_bytes: 8 << 10,
                archive_scrub_interval: Duration::from_secs(10),
                ..Tuning::default()
            },
        }
    }

    pub async fn try_start_node(&self, node_id: usize, config: ConsensusConfig) -> Result<(), ConsensusError> {
        let start = self.start_service(node_id, async |process, disk, transport| {
            let rpc = config.create_rpc(transport);
            let own_rpc = rpc.clone();
            let start = async move { Consensus::<NumberList>::start(config, disk, own_rpc.clone(), &own_rpc).await };
            let consensus = process.run(start).await.expect("no fault is injected during the start")?;
            let (received_bytes, refused_operations) = (self.received_bytes.clone(), self.refused_operations.clone());
            self.network.serve(&get_address(node_id), process, move |mut request| {
                let operation = request.uri().path().strip_prefix("/peer/consensus/").unwrap();
                let (exact_operation, operation) = (operation, operation.trim_end_matches("-next").to_owned());
                if refused_operations.lock().iter().any(|name| [exact_operation, &operation].contains(name)) {
                    *request.uri_mut() = http::Uri::from_static("/peer/refused");
                }
                *received_bytes.lock().entry((node_id, operation)).or_default() += request.body().len();
                let rpc = rpc.clone();
                async move { rpc.serve_request(request).await }
            });
            Ok(consensus)
        });
        start.await
    }

    pub async fn start_node(&self, node_id: usize) {
        self.crash_node(node_id);
        self.try_start_node(node_id, self.build_config(node_id)).await.unwrap();
    }

    pub async fn start_stopped_nodes(&self) {
        for node_id in 0..self.disks.len() {
            if self.get_running_node(node_id).is_none() {
                self.start_node(node_id).await;
            }
        }
    }

    pub fn get_status(&self, node_id: usize) -> ConsensusStatus {
        self.get_running_node(node_id).map(|node| node.service.get_status()).unwrap_or_default()
    }

    pub fn get_leader(&self) -> usize {
        (0..self.disks.len()).find(|node_id| self.get_status(*node_id).is_leader).unwrap()
    }

    /// Runs `call` in the node's process. Returns `None` if the node is down or crashes meanwhile.
    pub async fn call_node<F: Future<Output: Send + 'static> + Send + 'static>(
        &self,
        node_id: usize,
        call: impl FnOnce(Consensus<NumberList>) -> F,
    ) -> Option<F::Output> {
        let node = self.get_running_node(node_id)?;
        node.process.run(call(node.service)).await
    }

    pub async fn wait_for_settled_roles(&self) {
        for node_id in self.list_running_nodes() {
            wait_until(&format!("node {node_id} has settled in its role"), || {
                self.get_status(node_id).has_settled_role
            })
            .await;
        }
    }

    fn allocate_number(&self) -> u64 {
        let mut last_number = self.last_number.lock();
        *last_number += 1;
        *last_number
    }

    pub fn build_members_command(&self, node_ids: impl Iterator<Item = usize>, voter_ids: &BTreeSet<usize>) -> Command {
        let create_member =
            |id| Member { node_id: id as u32, peer_address: get_address(id), is_voter: voter_ids.contains(&id) };
        Command::SetMembers { version: self.allocate_number(), members: node_ids.map(create_member).collect() }
    }

    pub async fn set_members(&self, node_ids: &[usize], voter_ids: &[usize]) {
        let command = self.build_members_command(node_ids.iter().copied(), &voter_ids.iter().copied().collect());
        self.call_node(self.get_leader(), |node| async move { node.propose(command).await }).await.unwrap().unwrap();
    }

    pub async fn mark_failed(&self, proposer_id: usize, failed_id: u32) {
        let propose = |node: Consensus<NumberList>| async move { node.propose(Command::MarkFailed(failed_id)).await };
        self.call_node(proposer_id, propose).await.unwrap().unwrap();
    }

    pub async fn pad_snapshot(&self, byte_count: usize) {
        let propose =
            |node: Consensus<NumberList>| async move { node.propose(Command::PadSnapshot { byte_count }).await };
        self.call_node(self.get_leader(), propose).await.unwrap().unwrap();
    }

    /// Proposes a new value through `node_id`, and returns whether it was acknowledged.
    pub async fn try_add_value(&self, node_id: usize) -> bool {
        let value = self.allocate_number();
        let command = Command::Add { value, padding: vec![1; self.padding_bytes].into() };
        match self.call_node(node_id, |node| async move { node.propose(command).await }).await {
            Some(Ok((index, _))) => self.acknowledged.lock().insert(value, index).is_none(),
            Some(Err(error)) => {
                assert!(error.is_retryable(), "{error}");
                false
            }
            None => false,
        }
    }

    pub async fn add_values(&self, node_id: usize, value_count: usize) {
        for _ in 0..value_count {
            assert!(self.try_add_value(node_id).await, "{:?}", self.get_status(node_id));
        }
    }

    /// Returns whether a read barrier succeeded. The node must then have every value acknowledged before it.
    pub async fn try_check_node(&self, node_id: usize) -> bool {
        let expected = self.acknowledged.lock().clone();
        let read = |node: Consensus<NumberList>| async move {
            node.wait_for_read_barrier().await.ok().map(|_| node.read(|list, _| list.indexes.clone()))
        };
        let Some(actual) = self.call_node(node_id, read).await.flatten() else { return false };
        for (value, index) in &expected {
            assert_eq!(actual.get(value), Some(index), "value {value} on node {node_id}");
        }
        true
    }

    pub fn list_archived_values(&self) -> Vec<u64> {
        self.acknowledged.lock().keys().copied().filter(|value| value.is_multiple_of(ARCHIVE_STRIDE)).collect()
    }

    pub async fn read_archive(&self, node_id: usize, value: u64) -> Result<Option<Vec<u8>>, ConsensusError> {
        self.call_node(node_id, |node| async move { node.read_archive(&value.to_string()).await }).await.unwrap()
    }

    /// Checks that every running node settles, accepts a proposal, and has all acknowledged values and records.
    pub async fn check_running_nodes(&self) {
        self.wait_for_settled_roles().await;
        for node_id in self.list_running_nodes() {
            self.add_values(node_id, 1).await;
            assert!(self.try_check_node(node_id).await, "{:?}", self.get_status(node_id));
            for value in self.list_archived_values() {
                assert_eq!(self.read_archive(node_id, value).await.unwrap(), Some(create_archive_value(value)));
            }
        }
    }
}
