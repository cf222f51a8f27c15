//! The ledger's state, the creation of a cluster, and the dispatch of commands.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_protocol::admin::{Account, AccountSpec, Genesis, Role};
use moefed_protocol::limits::{REPLICA_COUNT, validate_name};
use moefed_protocol::study::StudyMembers;
use moefed_protocol::{
    ApiError, ErrorCode, FeatureLevel, Hash, ModelLayout, NodeId, NodeSpec, Outlier, Placement, RefusalReason,
    Settings, SubmissionId, Version, is_default,
};
use moefed_record::encode_message;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::accounts::Accounts;
use crate::actions::ActionLog;
use crate::archive::ArchiveRecords;
use crate::automatic_reservations::SiteFits;
use crate::enrolment::Enrolment;
use crate::evaluations::Evaluations;
use crate::manifests::ArchivedSubmission;
use crate::outlier_window::OutlierWindow;
use crate::placement::compute_initial_placement;
use crate::privacy::PrivacyState;
use crate::ranked_sizes::RankedSizes;
use crate::receipts::create_duplicate_refusal;
use crate::reservations::FormerReservations;
use crate::rounds::Revert;
use crate::shared::Shared;
use crate::storage::StorageAccount;
use crate::studies::Studies;
use crate::timelines::Timelines;
use crate::training_configs::OfferedRates;
use crate::version_series::VersionSeries;
use crate::{BaseHistory, Command, NodeRecord, NodeState, Operation, Outcome, Response, Round, SubmissionRecord};

/// One study, with the cluster's accounts and nodes. The default study's is the replicated state: it owns those, and
/// contains the [named studies](crate::studies).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, remote = "Self")]
pub struct Ledger {
    pub(crate) cluster_id: String,
    /// `None` in the default study.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) study_name: Option<String>,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) members: StudyMembers,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) studies: Studies,
    /// The disk space that the other studies claim.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) withheld_bytes: BTreeMap<NodeId, u64>,
    /// In a named study, the size of one version and the space that its import takes on each node.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) import_bytes: (u64, BTreeMap<NodeId, u64>),
    /// The hash of the command that created the cluster, by which a retry of it is recognized.
    pub(crate) genesis_hash: Option<Hash>,
    pub(crate) layout: Option<Arc<ModelLayout>>,
    pub(crate) settings: Settings,
    #[serde(skip_serializing_if = "Shared::is_copy")]
    pub(crate) accounts: Shared<Accounts>,
    /// By the id of the invitation.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) enrolments: BTreeMap<Hash, Enrolment>,
    pub(crate) actions: ActionLog,
    #[serde(skip_serializing_if = "Shared::is_copy")]
    pub(crate) nodes: Shared<BTreeMap<NodeId, NodeRecord>>,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) silent_nodes: BTreeSet<NodeId>,
    pub(crate) removed_nodes: BTreeSet<NodeId>,
    /// Those of `removed_nodes` that left from feature level 4 on.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) removed_node_specs: Vec<NodeSpec>,
    pub(crate) placement: Placement,
    /// Submissions that are pending, or whose round is in `rounds`, apart from `archived_submissions`.
    pub(crate) submissions: BTreeMap<SubmissionId, SubmissionRecord>,
    /// By site, then by base version from `min_base` on.
    pub(crate) histories: BTreeMap<String, BTreeMap<Version, BaseHistory>>,
    /// By site, the latest refusals of archived bases whose own history is archived, each with that history's version.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) archived_late_refusals: BTreeMap<String, BTreeSet<(Version, SubmissionId)>>,
    /// The oldest base that is not archived. It never decreases, so the histories of older bases are immutable.
    pub(crate) min_base: Version,
    /// The open round, the closing round, and the published rounds whose chunks are retained.
    pub(crate) rounds: BTreeMap<Version, Round>,
    /// The refusals of the entry that is being applied. It is empty between entries.
    #[serde(skip)]
    pub(crate) new_refusals: Vec<moefed_protocol::Receipt>,
    pub(crate) open_round: Version,
    pub(crate) latest_version: Version,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) first_version: Version,
    pub(crate) is_paused: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) is_finished: bool,
    /// The final version when the finished study was last backed up.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) read_only_version: Option<Version>,
    pub(crate) revert: Option<Revert>,
    /// The latest version that a revert published from feature level 2 on, or 0.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) republished_version: Version,
    /// Versions that clients are downloading. Unlike pinned ones, they yield when the disks are full.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) held_versions: BTreeSet<Version>,
    pub(crate) versions: BTreeMap<Version, Arc<[Hash]>>,
    pub(crate) pinned_versions: BTreeSet<Version>,
    #[serde(skip_serializing_if = "moefed_protocol::is_default")]
    pub(crate) version_series: VersionSeries,
    /// Submissions of published rounds in `rounds` whose manifests are in the archive.
    #[serde(skip_serializing_if = "moefed_protocol::is_default")]
    pub(crate) archived_submissions: BTreeMap<SubmissionId, ArchivedSubmission>,
    /// Released submissions whose manifests are still in the archive.
    #[serde(skip_serializing_if = "moefed_protocol::is_default")]
    pub(crate) released_manifests: Vec<SubmissionId>,
    /// For each restore, the version that it published and the version of its backup.
    pub(crate) restores: BTreeMap<Version, Version>,
    /// The keys of `restores` below `first_version` that are known to have begun a study.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) earlier_first_versions: BTreeSet<Version>,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) timelines: Timelines,
    /// The records that the creation or a restore has yet to import.
    pub(crate) missing_archive_keys: BTreeSet<String>,
    /// The records that a restore imported as lost, each with its correct hash if the backup had that.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) lost_records: Arc<BTreeMap<String, Option<Hash>>>,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) feature_level: FeatureLevel,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) outlier_window: OutlierWindow,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) site_sizes: RankedSizes,
    /// By round, then by site.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) merged_outliers: BTreeMap<Version, BTreeMap<String, Outlier>>,
    /// Oldest first.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) former_reservations: Vec<FormerReservations>,
    /// The nodes that the most recent restore or study left out.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) former_nodes: Vec<NodeSpec>,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) privacy: PrivacyState,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) evaluations: Evaluations,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) site_fits: SiteFits,
    /// The records from before feature level 4 that [`crate::archive_index`] has yet to read.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) unindexed_keys: BTreeSet<String>,
    /// Present in an open cluster from feature level 5 on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) storage: Option<StorageAccount>,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) offered_rates: OfferedRates,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) packages: moefed_protocol::package::PackageCatalog,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) replaced_packages: Vec<crate::packages::ReplacedPackage>,
}

impl Serialize for Ledger {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Ledger {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut ledger = Self::deserialize(deserializer)?;
        ledger.share_cluster_state();
        Ok(ledger)
    }
}

pub(crate) fn create_conflict(message: impl Into<String>) -> ApiError {
    ApiError::new(ErrorCode::Conflict, message)
}

impl Ledger {
    /// Applies one log entry, and appends the records that it makes permanent to `archive`.
    pub fn apply(&mut self, command: Command, archive: &mut ArchiveRecords) -> Response {
        let response = self.apply_operation(command.operation, command.time_ms, archive);
        self.record_new_refusals(command.time_ms);
        self.settle_storage();
        if self.is_default_study() {
            let outdated_studies = self.share_cluster_state();
            self.settle_shares(outdated_studies);
        }
        response
    }

    fn apply_operation(&mut self, operation: Operation, time_ms: u64, archive: &mut ArchiveRecords) -> Response {
        self.check_feature_level(&operation)?;
        let (initial_level, operation) = match operation {
            Operation::Initialize { feature_level, operation } => (feature_level, *operation),
            operation => (FeatureLevel::V1, operation),
        };
        if operation.requires_open_cluster() {
            self.check_open()?;
        }
        match operation {
            Operation::CreateCluster(genesis) => {
                self.adopt_first_state(Self::from_genesis(&genesis, initial_level)?).map(|_| Outcome::Applied)
            }
            Operation::RestoreCluster(restore) => self.restore_cluster(&restore, initial_level, time_ms, archive),
            Operation::ImportArchiveRecord { key, value } => self.import_archive_record(key, value, archive),
            Operation::ImportArchiveRecords(records) => self.import_archive_records(records, archive),
            Operation::IndexArchiveRecords(records) => self.index_archive_records(records),
            Operation::OpenCluster => self.open_cluster(time_ms, archive),
            Operation::BeginSubmission(manifest) => {
                self.begin_submission(manifest.compute_id(), manifest.summarize(FeatureLevel::V1).into(), time_ms)
            }
            Operation::RegisterSubmission { id, manifest } => self.begin_submission(id, manifest, time_ms),
            Operation::CommitSubmission { site, id, base_version, placement_epoch, magnitude } => {
                self.commit_submission(&site, id, base_version, placement_epoch, magnitude, time_ms)
            }
            Operation::RecordStaleRefusal { site, id, base_version } => self
                .record_late_refusal(self.create_refusal(&site, id, base_version, RefusalReason::StaleBase), time_ms),
            Operation::RecordDuplicateRefusal { id, original } => {
                self.record_late_refusal(create_duplicate_refusal(id, original, self.get_receipt_timeline()), time_ms)
            }
            Operation::CheckDeadline { round } => self.check_deadline(round, time_ms, archive),
            Operation::ExtendDeadline { round } => self.extend_deadline(round, time_ms),
            Operation::StartPeriod { round } => self.start_period_after_publication(round, time_ms),
            Operation::ArchiveManifests(ids) => self.archive_manifests(&ids, archive),
            Operation::ReleaseFreshBase(version) => self.release_fresh_base(version),
            Operation::ReleaseVersions(versions) => self.release_versions_early(&versions),
            Operation::ReleaseRound { round } => self.release_round_early(round),
            Operation::PublishRound { round, placement_epoch, hashes, stripe_ranges } => {
                self.publish_round(round, placement_epoch, hashes, stripe_ranges, time_ms, archive)
            }
            Operation::ReportMetrics { site, report, sequence } => self.report_metrics(site, report, sequence),
            Operation::HoldVersions(versions) => self.hold_versions(versions),
            Operation::WitnessCharges { site, privacy } => self.witness_charges(site, privacy),
            Operation::ReportFit { site, report } => self.report_fit(site, report),
            Operation::DeclareStorage(declarations) => self.declare_storage(&declarations),
            Operation::SetLeases(leases) => self.set_leases(leases),
            Operation::RecordRoundBytes { round, stripe_bytes } => self.record_round_bytes(round, stripe_bytes),
            Operation::StorePackageBlock(block) => self.store_package_block(&block, archive),
            Operation::SetStudyReadOnly => self.set_read_only(),
            Operation::EvictSubmissions(ids) => self.evict_submissions(&ids),
            Operation::ExecuteAction { operator, request } => self.execute_action(operator, request, time_ms, archive),
            Operation::EnrolSite { invitation_id, token_hash } => {
                self.enrol_site(invitation_id, token_hash, time_ms, archive)
            }
            Operation::SetSilentNodes(nodes) => self.set_silent_nodes(nodes),
            Operation::SetNodeFailed { node, is_failed } => self.set_node_failed(node, is_failed),
            Operation::ApplyMovePlan(plan) => self.apply_move_plan(plan),
            Operation::ApplySubstitutionPlan(plan) => self.apply_substitution_plan(&plan),
            Operation::CompleteMoves(moves) => self.complete_moves(&moves),
            Operation::CheckToken { token_hash, operation } => {
                self.authenticate_token(&token_hash)?;
                self.apply_operation(*operation, time_ms, archive)
            }
            Operation::InStudy { study, operation } => self.apply_in_study(study, *operation, time_ms, archive),
            Operation::CreateStudy { operator, study, timeline } => {
                self.create_study(operator, &study, timeline, time_ms, archive)
            }
            Operation::Initialize { .. } => Err(ApiError::invalid_input("an Initialize operation contains another")),
            Operation::RaiseFeatureLevel { feature_level } => self.raise_feature_level(feature_level),
        }
    }

    /// Returns the ledger that `genesis` creates, or the reason why it is invalid.
    pub fn from_genesis(genesis: &Genesis, feature_level: FeatureLevel) -> Result<Self, ApiError> {
        let mut ledger = Self::create_cluster(&genesis.cluster_id, &genesis.nodes, &genesis.accounts, feature_level)?;
        ledger.genesis_hash = Some(compute_genesis_hash(genesis.clone()));
        ledger.initialize_model(&genesis.layout, &genesis.stripe_hashes, &genesis.settings)?;
        genesis.previous_study.iter().try_for_each(|previous| ledger.continue_after_study(previous))?;
        ledger.timelines.random_ids.extend(genesis.timeline.map(|id| (ledger.first_version, id)));
        Ok(ledger)
    }

    /// Returns a ledger that has no model yet.
    pub(crate) fn create_cluster(
        cluster_id: &str,
        nodes: &[NodeSpec],
        accounts: &[AccountSpec],
        feature_level: FeatureLevel,
    ) -> Result<Self, ApiError> {
        validate_name("cluster", cluster_id)?;
        if nodes.is_empty() {
            return Err(ApiError::invalid_input("the cluster has no nodes"));
        }
        if !accounts.iter().any(|account| account.role == Role::Operator) {
            return Err(ApiError::invalid_input("the cluster has no operator account"));
        }
        let mut ledger = Self { cluster_id: cluster_id.into(), feature_level, ..Self::default() };
        ledger.accounts.add_accounts(accounts)?;
        nodes.iter().try_for_each(|node| ledger.insert_node(node.clone()))?;
        ledger.choose_voters();
        Ok(ledger)
    }

    /// Makes `stripe_hashes` version 0, and places the stripes. Failed nodes get some only if too few others exist.
    pub(crate) fn initialize_model(
        &mut self,
        layout: &ModelLayout,
        stripe_hashes: &[Hash],
        settings: &Settings,
    ) -> Result<(), ApiError> {
        settings.validate()?;
        check_hash_count(stripe_hashes, layout.get_stripe_count())?;
        self.layout = Some(Arc::new(layout.clone()));
        self.settings = settings.convert_to(self.feature_level, &Settings::get_defaults(self.feature_level));
        self.open_round = Version(1);
        self.missing_archive_keys = layout.get_spec().files.iterate_block_keys().collect();
        self.versions = BTreeMap::from([(Version(0), stripe_hashes.into())]);
        self.check_reservations(settings)?;
        self.settings.limit_automatic_reservations();
        let has_enough_nodes = self.nodes.values().filter(|node| node.is_eligible()).count() >= REPLICA_COUNT;
        let nodes =
            self.nodes.values().filter(|it| it.state == NodeState::Active && !(it.is_failed && has_enough_nodes));
        self.placement =
            compute_initial_placement(nodes.map(|node| &node.spec), layout.get_stripe_count(), self.feature_level);
        Ok(())
    }

    /// Replaces the empty state with `ledger`. Returns false if an earlier attempt at the same creation has done so.
    pub(crate) fn adopt_first_state(&mut self, ledger: Self) -> Result<bool, ApiError> {
        match self.genesis_hash {
            None => *self = ledger,
            genesis_hash if genesis_hash == ledger.genesis_hash => return Ok(false),
            Some(_) => {
                return Err(create_conflict(format!(
                    "cluster {} already exists with another model, nodes, accounts or settings",
                    self.cluster_id
                )));
            }
        }
        Ok(true)
    }

    fn open_cluster(&mut self, time_ms: u64, archive: &mut ArchiveRecords) -> Response {
        if self.layout.is_none() {
            return Err(create_conflict("the cluster has not been created"));
        }
        if let Some(key) = self.missing_archive_keys.first() {
            return Err(create_conflict(format!("record {key} of the backup or the model has not been imported")));
        }
        if !self.is_open() {
            if self.latest_version == self.first_version {
                self.archive_import(time_ms, archive);
            }
            if self.feature_level >= FeatureLevel::V4 {
                self.finish_score_import();
            }
            self.start_round(self.open_round, time_ms, time_ms);
        }
        Ok(Outcome::Applied)
    }

    /// Returns whether the model is imported and a round is open.
    pub fn is_open(&self) -> bool {
        !self.rounds.is_empty()
    }

    pub fn check_open(&self) -> Result<(), ApiError> {
        let message = match self.study_name {
            None => "the cluster's model is not imported yet",
            Some(_) => "the study's model is not imported yet",
        };
        self.is_open().then_some(()).ok_or_else(|| ApiError::unavailable(message))
    }

    /// Returns the account that has this token, if it is active.
    pub fn authenticate_token(&self, token_hash: &Hash) -> Result<&Account, ApiError> {
        let account = self.find_account_by_token(token_hash).ok_or_else(|| {
            let message = format!("the token is unknown to cluster {}, or has been rotated", self.cluster_id);
            ApiError::new(ErrorCode::Unauthenticated, message)
        })?;
        account.check_active().and_then(|()| self.check_restore_confirmed(account)).map(|()| account)
    }

    pub fn get_cluster_id(&self) -> &str {
        &self.cluster_id
    }

    /// Returns `None` until the cluster is created.
    pub fn get_layout(&self) -> Option<&Arc<ModelLayout>> {
        self.layout.as_ref()
    }

    pub fn get_settings(&self) -> &Settings {
        &self.settings
    }

    pub fn get_placement(&self) -> &Placement {
        &self.placement
    }
}

/// A retry may choose another first version and timeline, and must still be recognized. The repetition of a directory's
/// first creation differs from it in `previous_study`.
fn compute_genesis_hash(mut genesis: Genesis) -> Hash {
    genesis.timeline = None;
    genesis.previous_study.take_if(|previous| previous.is_new_cluster);
    genesis.previous_study.iter_mut().for_each(|previous| previous.next_first_version = Version(0));
    Hash::compute(&encode_message(&genesis))
}

pub(crate) fn check_hash_count(hashes: &[Hash], stripe_count: usize) -> Result<(), ApiError> {
    if hashes.len() == stripe_count {
        return Ok(());
    }
    Err(ApiError::invalid_input(format!(
        "got {} stripe hashes, but the model has {stripe_count} stripes",
        hashes.len()
    )))
}
