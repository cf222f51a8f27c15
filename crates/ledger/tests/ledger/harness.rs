//! A ledger with its archive and a clock. Every command is applied twice, to check that a repetition changes nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::archive::{SiteHistories, decode_value, format_history_key, format_round_key, parse_study_key};
use moefed_ledger::planner::{MovePlan, Planner};
use moefed_ledger::{Command, Ledger, NodeStorage, Operation, Outcome, Response, SubmissionLookup};
use moefed_protocol::admin::{AccountSpec, ActionRequest, AdminAction, Genesis, Role};
use moefed_protocol::layout::Striping;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::*;
use moefed_record::{decode_exact, decode_message, encode_message};

use crate::recorded_logs::{LogRecorder, hash_effects};

pub const PERIOD_MS: u64 = 10_000;
pub const STRIPES_PER_EXPERT: u64 = 4;
/// The disk space of any chunk, and of any stripe's weights.
pub const RECORD_BYTES: u64 = 4096;

pub fn create_node(index: u32, zone: Option<u32>) -> NodeSpec {
    NodeSpec {
        id: NodeId(index),
        name: format!("node-{index}"),
        zone: zone.map(|zone| format!("zone-{zone}")),
        api_address: format!("node-{index}:1"),
        peer_address: format!("node-{index}:2"),
    }
}

pub fn create_account(name: &str, role: Role) -> AccountSpec {
    AccountSpec { name: name.into(), role, token_hash: Hash::compute(name.as_bytes()) }
}

/// With a `zone_count` of 0 the nodes have no zones.
pub fn create_genesis(node_count: u32, zone_count: u32, expert_count: u32) -> Genesis {
    let first_expert = ExpertIndex(0);
    let create_tensor = |name: &str, shape, role| TensorInfo { name: name.into(), dtype: Dtype::F32, shape, role };
    let tensors = vec![
        create_tensor(
            "experts",
            vec![expert_count.into(), STRIPES_PER_EXPERT],
            TensorRole::FusedExperts { first_expert },
        ),
        create_tensor("gate", vec![STRIPES_PER_EXPERT], TensorRole::Shared),
    ];
    let striping = Striping { max_stripe_bytes: 4, stripe_count_multiple: 1, min_stripe_bytes: 4 };
    let layout = ModelLayout::new(expert_count, tensors, striping).unwrap();
    let sites = (0..4).map(|index| create_account(&format!("site-{index}"), Role::Site));
    Genesis {
        timeline: None,
        previous_study: None,
        cluster_id: "test".into(),
        stripe_hashes: vec![Hash::default(); layout.get_stripe_count()],
        layout,
        nodes: (0..node_count).map(|index| create_node(index, index.checked_rem(zone_count))).collect(),
        accounts: sites.chain([create_account("operator", Role::Operator)]).collect(),
        settings: Settings { round_duration: Duration::from_millis(PERIOD_MS), ..Settings::default() },
    }
}

pub fn create_first_operation(genesis: Genesis) -> Operation {
    Operation::CreateCluster(Arc::new(genesis)).wrap_first_entry(FeatureLevel::LATEST)
}

#[derive(Default)]
pub struct Harness {
    pub ledger: Ledger,
    /// The study that the methods address.
    pub study: StudyIndex,
    pub archive: BTreeMap<String, Vec<u8>>,
    pub time_ms: u64,
    /// By node id. Nodes beyond the end have 100.
    pub capacity_percents: Vec<u32>,
    /// The magnitude of the next commits.
    pub magnitude: Option<Magnitude>,
    /// What the next manifests declare.
    pub training_config_hash: Option<Hash>,
    pub package_hash: Option<Hash>,
    /// The last request id or nonce.
    pub counter: u64,
    log: LogRecorder,
}

impl Harness {
    pub fn new() -> Self {
        Self::from_genesis(create_genesis(5, 0, 2))
    }

    pub fn from_genesis(genesis: Genesis) -> Self {
        let mut harness = Self::default();
        harness.apply(create_first_operation(genesis)).unwrap();
        harness.apply(Operation::OpenCluster).unwrap();
        harness
    }

    pub fn with_feature_level(feature_level: FeatureLevel) -> Self {
        Self::from_genesis_at_level(create_genesis(5, 0, 2), feature_level)
    }

    /// Creates the cluster with the first entry that the release of `feature_level` proposes.
    pub fn from_genesis_at_level(mut genesis: Genesis, feature_level: FeatureLevel) -> Self {
        let mut harness = Self::default();
        genesis.settings = genesis.settings.restrict_to(feature_level);
        harness.apply(Operation::CreateCluster(Arc::new(genesis)).wrap_first_entry(feature_level)).unwrap();
        harness.apply(Operation::OpenCluster).unwrap();
        harness
    }

    /// The command passes through its log encoding. An error must leave the state unchanged.
    pub fn apply(&mut self, operation: Operation) -> Response {
        let operation = operation.wrap_in_study(self.study);
        let command: Command = decode_exact(&encode_message(&Command { time_ms: self.time_ms, operation })).unwrap();
        let (previous_ledger, mut records) = (self.ledger.clone(), Vec::new());
        let response = self.ledger.apply(command.clone(), &mut records);
        self.log.0.push((encode_message(&command).into(), hash_effects(&self.ledger, &response, &records)));
        assert!(
            response.is_ok() || (self.ledger == previous_ledger && records.is_empty()),
            "{response:?} had an effect"
        );
        self.ledger.check_invariants();
        let mut repeated_ledger = self.ledger.clone();
        let _ = repeated_ledger.apply(command.clone(), &mut records);
        assert!(repeated_ledger == self.ledger, "{command:?} is not idempotent");
        for (key, value) in records {
            if value.is_empty() {
                let is_deleted = self.ledger.is_study_deleted(parse_study_key(&key).0);
                assert!(
                    self.archive.remove(&key).is_some() || is_deleted,
                    "the deleted archive record {key} does not exist"
                );
            } else {
                assert!(self.archive.insert(key.clone(), value).is_none(), "archive record {key} was written twice");
            }
        }
        decode_message(&encode_message(&response)).unwrap()
    }

    pub fn get_study(&self) -> &Ledger {
        self.ledger.get_study(self.study).unwrap()
    }

    pub fn execute(&mut self, action: AdminAction) -> Result<Option<Version>, ApiError> {
        self.counter += 1;
        self.execute_request(self.counter, action)
    }

    pub fn execute_request(&mut self, request_id: u64, action: AdminAction) -> Result<Option<Version>, ApiError> {
        let request = ActionRequest { request_id, expected_settings: None, action };
        match self.apply(Operation::ExecuteAction { operator: "operator".into(), request })? {
            Outcome::Action(record) => Ok(record.version),
            outcome => panic!("unexpected {outcome:?}"),
        }
    }

    pub fn update_settings(&mut self, update: impl FnOnce(&mut Settings)) {
        let mut settings = self.get_study().get_settings().clone();
        update(&mut settings);
        self.execute(AdminAction::UpdateSettings { settings }).unwrap();
    }

    pub fn create_manifest(&mut self, site: usize, base_version: u64) -> Arc<Manifest> {
        self.counter += 1;
        let stripes = self.get_study().get_layout().unwrap().list_submission_stripes([ExpertIndex(0)]);
        Arc::new(Manifest {
            cluster_id: self.get_study().format_study_id(),
            site: format!("site-{site}"),
            base_version: Version(base_version),
            tokens: TokenCounts([(ExpertIndex(0), 10)].into()),
            chunks: stripes.into_iter().map(|stripe| ChunkInfo { stripe, hash: Hash::default(), length: 4 }).collect(),
            nonce: self.counter,
            encoding: None,
            privacy: None,
            unused_tensors: Default::default(),
            training_config_hash: self.training_config_hash,
            package_hash: self.package_hash,
        })
    }

    /// Returns `None` while the submission is pending.
    pub fn begin(&mut self, manifest: &Arc<Manifest>) -> Result<Option<Receipt>, ApiError> {
        let operation = match self.ledger.get_feature_level() {
            FeatureLevel::V1 => Operation::BeginSubmission(manifest.clone()),
            _ => self.create_registration(manifest),
        };
        let outcome = self.apply(operation)?;
        Ok(self.resolve_outcome(manifest, outcome))
    }

    pub fn create_registration(&self, manifest: &Manifest) -> Operation {
        let summary = manifest.summarize(self.ledger.get_feature_level());
        Operation::RegisterSubmission { id: manifest.compute_id(), manifest: summary.into() }
    }

    pub fn create_commit(&self, manifest: &Manifest) -> Operation {
        Operation::CommitSubmission {
            site: manifest.site.clone(),
            id: manifest.compute_id(),
            base_version: manifest.base_version,
            placement_epoch: self.get_study().get_placement().epoch,
            magnitude: self.magnitude,
        }
    }

    pub fn commit(&mut self, manifest: &Manifest) -> Option<Receipt> {
        let outcome = self.apply(self.create_commit(manifest)).unwrap();
        self.resolve_outcome(manifest, outcome)
    }

    fn resolve_outcome(&self, manifest: &Manifest, outcome: Outcome) -> Option<Receipt> {
        match outcome {
            Outcome::Submission(SubmissionLookup::Decided(receipt)) => Some(receipt),
            Outcome::Submission(SubmissionLookup::Archived) => {
                let encoded = self.archive.get(&format_history_key(manifest.base_version));
                let mut histories: SiteHistories =
                    encoded.map(|value| decode_value(value).unwrap()).unwrap_or_default();
                let history = histories.remove(&manifest.site).unwrap_or_default();
                Some(history.decide_archived(
                    &manifest.site,
                    manifest.compute_id(),
                    manifest.base_version,
                    self.get_study().get_receipt_timeline(),
                ))
            }
            _ => None,
        }
    }

    pub fn begin_pending(&mut self, site: usize, base_version: u64) -> Arc<Manifest> {
        let manifest = self.create_manifest(site, base_version);
        assert_eq!(self.begin(&manifest), Ok(None));
        manifest
    }

    pub fn submit(&mut self, site: usize, base_version: u64) -> (Arc<Manifest>, Receipt) {
        let manifest = self.create_manifest(site, base_version);
        let receipt = self.begin(&manifest).unwrap().or_else(|| self.commit(&manifest)).unwrap();
        (manifest, receipt)
    }

    pub fn close_round(&mut self) -> Result<Option<Version>, ApiError> {
        self.execute(AdminAction::CloseRound { round: self.get_study().get_open_round() })
    }

    pub fn list_placements(&self) -> Vec<moefed_protocol::StripePlacement> {
        self.get_study().get_placement().stripes.iter().cloned().collect()
    }

    pub fn create_publication(&self, round: Version) -> Operation {
        let placement = self.get_study().get_placement();
        let hashes = vec![Hash::compute(&round.0.to_le_bytes()); placement.stripes.len()].into();
        Operation::PublishRound { round, placement_epoch: placement.epoch, hashes, stripe_ranges: None }
    }

    pub fn publish_round(&mut self) {
        let operation = self.create_publication(self.get_study().get_closing_round().unwrap());
        assert_eq!(self.apply(operation), Ok(Outcome::Applied));
        if self.ledger.get_feature_level() >= FeatureLevel::V5 {
            self.apply(Operation::StartPeriod { round: self.get_study().get_open_round() }).unwrap();
        }
    }

    /// Runs rounds in which site 3 alone submits.
    pub fn run_rounds(&mut self, round_count: usize) {
        for _ in 0..round_count {
            self.submit(3, self.get_study().get_latest_version().0);
            self.close_round().unwrap();
            self.publish_round();
        }
    }

    /// Returns the entry that brings up to `record_count` of the records that the rise to feature level 4 asks for.
    pub fn create_indexing(&self, record_count: usize) -> Operation {
        let keys = self.ledger.iterate_unindexed_keys().take(record_count);
        let read_record = |key: &String| (key.clone(), self.archive.get(key).cloned().unwrap_or_default().into());
        Operation::IndexArchiveRecords(keys.map(read_record).collect())
    }

    pub fn upgrade_ledger(&mut self) {
        self.apply(Operation::RaiseFeatureLevel { feature_level: FeatureLevel::LATEST }).unwrap();
        while self.ledger.iterate_unindexed_keys().next().is_some() {
            self.apply(self.create_indexing(50)).unwrap();
        }
    }

    pub fn read_round_record(&self, round: u64) -> RoundRecord {
        decode_value(&self.archive[&format_round_key(Version(round))]).unwrap()
    }

    pub fn list_versions(&self) -> Vec<u64> {
        self.get_study().iterate_versions().map(|(version, _)| version.0).collect()
    }

    /// Gives each of `nodes` space for `record_count` records, and no reserve.
    pub fn declare_storage(&mut self, nodes: impl IntoIterator<Item = u32>, record_count: u64) {
        let storage = NodeStorage {
            disk_bytes: u64::MAX,
            storage_bytes: record_count * RECORD_BYTES,
            reserved_bytes: 0,
            is_available: true,
        };
        self.apply(Operation::DeclareStorage(nodes.into_iter().map(|node| (NodeId(node), storage)).collect())).unwrap();
    }

    pub fn plan_moves(&self, down_nodes: &[u32]) -> MovePlan {
        let up_nodes =
            self.ledger.iterate_nodes().map(|node| node.spec.id).filter(|node| !down_nodes.contains(&node.0));
        let get_capacity = |node: NodeId| self.capacity_percents.get(node.0 as usize).copied().unwrap_or(100);
        let capacities = up_nodes.map(|node| (node, get_capacity(node).try_into().unwrap())).collect();
        Planner::new(self.get_study(), capacities).unwrap().plan_moves()
    }

    /// Returns the number of stripes that changed.
    pub fn begin_moves(&mut self, down_nodes: &[u32]) -> usize {
        let plan = self.plan_moves(down_nodes);
        let change_count = plan.changes.len();
        if change_count > 0 {
            assert_eq!(self.apply(Operation::ApplyMovePlan(plan)), Ok(Outcome::Applied));
        }
        change_count
    }

    pub fn complete_moves(&mut self) {
        let moves =
            self.get_study().get_placement().iterate_stripes().map(|(index, stripe)| (index, stripe.epoch)).collect();
        self.apply(Operation::CompleteMoves(moves)).unwrap();
    }

    /// Plans and completes moves until none is left, and returns their number.
    pub fn settle_placement(&mut self, down_nodes: &[u32]) -> usize {
        let mut move_count = 0;
        for _ in 0..50 {
            self.complete_moves();
            match self.begin_moves(down_nodes) {
                0 => return move_count,
                change_count => move_count += change_count,
            }
        }
        panic!("the planner does not converge");
    }
}

#[track_caller]
pub fn assert_error<T: std::fmt::Debug>(result: Result<T, ApiError>, code: ErrorCode, expected_text: &str) {
    let error = result.unwrap_err();
    assert!(error.code == code && error.message.contains(expected_text), "unexpected {error:?}");
}
