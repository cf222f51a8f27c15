//! The entries of the replicated log and their results.
//!
//! A released operation never changes its encoding, nor its effect at a released feature level.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use moefed_protocol::admin::{ActionRecord, ActionRequest, Genesis};
use moefed_protocol::backup::Restore;
use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::fit::FitReport;
use moefed_protocol::plan::RoundPlan;
use moefed_protocol::privacy::SitePrivacy;
use moefed_protocol::study::NewStudy;
use moefed_protocol::{
    ApiError, FeatureLevel, Hash, Magnitude, Manifest, ManifestSummary, NodeId, Receipt, RequiredLevel, StripeIndex,
    StudyIndex, SubmissionId, TimelineId, Version, combine_levels,
};
use serde::{Deserialize, Serialize};

use crate::planner::{MovePlan, SubstitutionPlan};
use crate::{NodeStorage, SubmissionLookup};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Command {
    /// Unix time on the proposer's clock. It affects deadlines, expiries and records, never a submission's verdict.
    pub time_ms: u64,
    pub operation: Operation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "an operation lives for one entry")]
pub enum Operation {
    CreateCluster(Arc<Genesis>),
    /// Creates the cluster from a backup, whose records and weights must be imported before it opens.
    RestoreCluster(Arc<Restore>),
    ImportArchiveRecord {
        key: String,
        value: Bytes,
    },
    ImportArchiveRecords(Vec<(String, Bytes)>),
    /// Brings the values of [`crate::Ledger::iterate_unindexed_keys`]. That of an absent or lost record is empty.
    IndexArchiveRecords(Vec<(String, Bytes)>),
    /// Ends the import of the model and starts the first round.
    OpenCluster,
    /// The form of `RegisterSubmission` at feature level 1, for which each node computes the id.
    BeginSubmission(Arc<Manifest>),
    /// The proposer found every chunk durable under the placement of `placement_epoch`.
    CommitSubmission {
        site: String,
        id: SubmissionId,
        base_version: Version,
        placement_epoch: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        magnitude: Option<Magnitude>,
    },
    /// Adds a `stale_base` refusal, which the proposer derived from the archive, to the site's receipts.
    RecordStaleRefusal {
        site: String,
        id: SubmissionId,
        base_version: Version,
    },
    /// Like `RecordStaleRefusal`, for a `duplicate` of the archived acknowledgement `original`.
    RecordDuplicateRefusal {
        id: SubmissionId,
        original: Box<Receipt>,
    },
    /// Closes `round` if its deadline has passed, or gives it another period if it has no result to publish.
    CheckDeadline {
        round: Version,
    },
    /// Up to feature level 4: releases the chunks of `round` ahead of retention.
    ReleaseRound {
        round: Version,
    },
    /// Up to feature level 4: releases those of the versions that nothing requires.
    ReleaseVersions(BTreeSet<Version>),
    /// Moves these submissions' manifests to the archive if their round is published, and deletes the released ones.
    ArchiveManifests(Vec<SubmissionId>),
    /// The proposer found the weights with `hashes` durable under the placement of `placement_epoch`.
    PublishRound {
        round: Version,
        placement_epoch: u64,
        hashes: Arc<[Hash]>,
        /// From feature level 5 on, `hashes` has only the stripes from each start up to each end, and the others stay.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        stripe_ranges: Option<Vec<[u32; 2]>>,
    },
    /// Replaces the set of versions that retention keeps because clients are downloading them.
    HoldVersions(BTreeSet<Version>),
    /// Forgets those of the submissions that are pending, and releases their chunks.
    EvictSubmissions(Vec<SubmissionId>),
    ExecuteAction {
        operator: String,
        request: ActionRequest,
    },
    /// Gives the invited site this token, or records that its invitation was presented with a second one.
    EnrolSite {
        invitation_id: Hash,
        token_hash: Hash,
    },
    /// Records that a node has been down for `replace_node_after`, or that it is back.
    SetNodeFailed {
        node: NodeId,
        is_failed: bool,
    },
    /// Replaces [`crate::Ledger::get_silent_nodes`].
    SetSilentNodes(BTreeSet<NodeId>),
    ApplyMovePlan(MovePlan),
    ApplySubstitutionPlan(SubstitutionPlan),
    /// Each stripe comes with the epoch in which its holders allowed [`moefed_protocol::StripePlacement::complete_transition`].
    CompleteMoves(Vec<(StripeIndex, u64)>),
    /// Applies a `CreateCluster` or a `RestoreCluster` at `feature_level`. Without this wrapper they start at level 1.
    Initialize {
        feature_level: FeatureLevel,
        operation: Box<Operation>,
    },
    /// Applies a client's operation only if its token is still that of an active account.
    CheckToken {
        token_hash: Hash,
        operation: Box<Operation>,
    },
    /// The proposer found that every node supports `feature_level`.
    RaiseFeatureLevel {
        feature_level: FeatureLevel,
    },
    /// Begins a submission under the id that the proposer computed from the whole manifest, which it has validated.
    RegisterSubmission {
        id: SubmissionId,
        manifest: Arc<ManifestSummary>,
    },
    ReportMetrics {
        site: String,
        report: MetricReport,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        sequence: Option<u64>,
    },
    WitnessCharges {
        site: String,
        privacy: SitePrivacy,
    },
    ReportFit {
        site: String,
        report: FitReport,
    },
    StorePackageBlock(Bytes),
    /// Ends the reports and charges of a finished study, until a revert or a resume.
    SetStudyReadOnly,
    /// At feature level 4: releases a base within `max_staleness`.
    ReleaseFreshBase(Version),
    /// At feature level 4: extends the deadline of `round`, if it is open, as if its predecessor were published by this entry.
    ExtendDeadline {
        round: Version,
    },
    /// Like `ExtendDeadline`, once for each publication. The proposer has applied that publication.
    StartPeriod {
        round: Version,
    },
    DeclareStorage(BTreeMap<NodeId, NodeStorage>),
    /// Ends the leases of the pending submissions with `false`, and gives those with `true` their sites' free leases.
    SetLeases(Vec<(SubmissionId, bool)>),
    /// Brings the disk space of each stripe's chunks in [`crate::Ledger::find_uncounted_round`].
    RecordRoundBytes {
        round: Version,
        stripe_bytes: Vec<u64>,
    },
    /// Applies `operation` to a named study. Without this wrapper it applies to the default study.
    InStudy {
        study: StudyIndex,
        operation: Box<Operation>,
    },
    /// Adds a named study, whose records and weights must be imported before it opens.
    CreateStudy {
        operator: String,
        study: Arc<NewStudy>,
        timeline: TimelineId,
    },
}

/// No pattern has `..`, so a new field does not compile until its level is given here.
impl RequiredLevel for Operation {
    fn get_required_level(&self) -> FeatureLevel {
        match self {
            Self::CreateCluster(genesis) => combine_levels!(V1, genesis),
            Self::RestoreCluster(restore) => combine_levels!(V1, restore),
            Self::ImportArchiveRecord { key: _, value: _ } | Self::OpenCluster => FeatureLevel::V1,
            Self::ImportArchiveRecords(_) => FeatureLevel::V2,
            Self::IndexArchiveRecords(_) => FeatureLevel::V4,
            Self::BeginSubmission(manifest) => combine_levels!(V1, manifest),
            Self::CommitSubmission { site, id, base_version, placement_epoch, magnitude } => {
                combine_levels!(V1, site, id, base_version, placement_epoch, magnitude)
            }
            Self::RecordStaleRefusal { site, id, base_version } => combine_levels!(V1, site, id, base_version),
            Self::RecordDuplicateRefusal { id, original: _ } => combine_levels!(V4, id),
            Self::CheckDeadline { round } | Self::ReleaseRound { round } => combine_levels!(V1, round),
            Self::ReleaseVersions(versions) | Self::HoldVersions(versions) => combine_levels!(V2, versions),
            Self::ArchiveManifests(ids) | Self::EvictSubmissions(ids) => combine_levels!(V2, ids),
            Self::PublishRound { round, placement_epoch, hashes: _, stripe_ranges: None } => {
                combine_levels!(V1, round, placement_epoch)
            }
            Self::PublishRound { round: _, placement_epoch: _, hashes: _, stripe_ranges: Some(_) } => FeatureLevel::V5,
            Self::ExecuteAction { operator, request } => combine_levels!(V1, operator, request),
            Self::EnrolSite { invitation_id, token_hash } => combine_levels!(V5, invitation_id, token_hash),
            Self::SetSilentNodes(_) => FeatureLevel::V5,
            Self::SetNodeFailed { node, is_failed } => combine_levels!(V1, node, is_failed),
            Self::ApplyMovePlan(MovePlan { placement_epoch, changes }) => combine_levels!(V1, placement_epoch, changes),
            Self::ApplySubstitutionPlan(_) => FeatureLevel::V5,
            Self::CompleteMoves(moves) => combine_levels!(V1, moves),
            Self::Initialize { feature_level, operation } => combine_levels!(V2, operation).max(*feature_level),
            Self::CheckToken { token_hash: _, operation } => combine_levels!(V4, operation),
            // This entry stops a node that lacks the new level, which is its purpose.
            Self::RaiseFeatureLevel { feature_level: _ } => FeatureLevel::V1,
            Self::WitnessCharges { site, privacy } => combine_levels!(V3, site, privacy),
            Self::ReportFit { site, report } => combine_levels!(V5, site, report),
            Self::InStudy { study: _, operation } => combine_levels!(V5, operation),
            Self::CreateStudy { operator, study, timeline } => combine_levels!(V5, operator, study, timeline),
            Self::StorePackageBlock(_) => FeatureLevel::V5,
            Self::SetStudyReadOnly => FeatureLevel::V4,
            Self::StartPeriod { round } => combine_levels!(V5, round),
            Self::DeclareStorage(_) | Self::SetLeases(_) => FeatureLevel::V5,
            Self::RecordRoundBytes { round, stripe_bytes } => combine_levels!(V5, round, stripe_bytes),
            Self::ExtendDeadline { round } => combine_levels!(V4, round),
            Self::ReleaseFreshBase(version) => combine_levels!(V4, version),
            Self::RegisterSubmission { id, manifest } => combine_levels!(V2, id, manifest),
            Self::ReportMetrics { site, report, sequence: None } => combine_levels!(V2, site, report),
            Self::ReportMetrics { site, report, sequence: Some(_) } => combine_levels!(V3, site, report),
        }
    }
}

impl Operation {
    /// Returns the entry that publishes `hashes`, which are those of all stripes, at `level`.
    pub fn create_publication(plan: &RoundPlan, hashes: Vec<Hash>, level: FeatureLevel) -> Self {
        let (round, placement_epoch) = (plan.round, plan.placement.epoch);
        if level < FeatureLevel::V5 {
            return Self::PublishRound { round, placement_epoch, hashes: hashes.into(), stripe_ranges: None };
        }
        let (mut ranges, mut changed_hashes) = (Vec::<[u32; 2]>::new(), Vec::new());
        let stripes = (0..).zip(hashes.iter().zip(&*plan.versions[&plan.get_previous_version()]));
        for (stripe, (hash, _)) in stripes.filter(|(_, (hash, previous_hash))| hash != previous_hash) {
            let start = ranges.pop_if(|[_, end]| *end == stripe).map_or(stripe, |[start, _]| start);
            ranges.push([start, stripe + 1]);
            changed_hashes.push(*hash);
        }
        Self::PublishRound { round, placement_epoch, hashes: changed_hashes.into(), stripe_ranges: Some(ranges) }
    }

    /// Returns the entry that applies this `CreateCluster` or `RestoreCluster` at `feature_level`.
    pub fn wrap_first_entry(self, feature_level: FeatureLevel) -> Self {
        match feature_level {
            FeatureLevel::V1 => self,
            _ => Self::Initialize { feature_level, operation: Box::new(self) },
        }
    }

    /// Returns the entry that applies this operation to `study`, or to the cluster if it concerns no single study.
    pub fn wrap_in_study(self, study: StudyIndex) -> Self {
        match self {
            _ if study == StudyIndex::DEFAULT => self,
            Self::CheckToken { token_hash, operation } => {
                Self::CheckToken { token_hash, operation: operation.wrap_in_study(study).into() }
            }
            _ if self.is_cluster_wide() => self,
            _ => Self::InStudy { study, operation: self.into() },
        }
    }

    /// Returns the study and the operation inside any `CheckToken` and `InStudy`.
    pub fn unwrap_study(&self) -> (StudyIndex, &Self) {
        match self {
            Self::CheckToken { operation, .. } => operation.unwrap_study(),
            Self::InStudy { study, operation } => (*study, operation),
            _ => (StudyIndex::DEFAULT, self),
        }
    }

    pub(crate) fn is_cluster_wide(&self) -> bool {
        matches!(self, Self::ExecuteAction { request, .. } if request.action.is_cluster_wide())
            || matches!(
                self,
                Self::Initialize { .. }
                    | Self::CheckToken { .. }
                    | Self::InStudy { .. }
                    | Self::CreateCluster(_)
                    | Self::RestoreCluster(_)
                    | Self::CreateStudy { .. }
                    | Self::EnrolSite { .. }
                    | Self::RaiseFeatureLevel { .. }
                    | Self::SetNodeFailed { .. }
                    | Self::SetSilentNodes(_)
                    | Self::DeclareStorage(_)
            )
    }

    pub(crate) fn requires_open_cluster(&self) -> bool {
        !matches!(
            self,
            Self::Initialize { .. }
                | Self::CheckToken { .. }
                | Self::CreateCluster(_)
                | Self::RestoreCluster(_)
                | Self::ImportArchiveRecord { .. }
                | Self::ImportArchiveRecords(_)
                | Self::OpenCluster
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Applied,
    /// The placement changed after the proposer's check. It must check again.
    PlacementChanged,
    /// This entry began the submission, so no replica holds any of its chunks.
    Registered,
    Submission(SubmissionLookup),
    Action(ActionRecord),
}

pub type Response = Result<Outcome, ApiError>;
