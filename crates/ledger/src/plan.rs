//! Copies what aggregation needs out of the ledger, so that aggregation never reads it.

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_protocol::plan::{RoundPhase, RoundPlan, SubmissionPlan};
use moefed_protocol::{ManifestSummary, SubmissionId, Version};

use crate::Ledger;

/// Returns `None` if `round` has been released, is a revert, or has an archived manifest that `archived_manifests` lacks.
pub fn plan_round(
    ledger: &Ledger,
    round: Version,
    archived_manifests: &BTreeMap<SubmissionId, Arc<ManifestSummary>>,
) -> Option<RoundPlan> {
    let state = ledger.get_round(round)?;
    let phase = match round {
        _ if round == ledger.get_open_round() => RoundPhase::Open,
        _ if round > ledger.get_latest_version() => RoundPhase::Closing,
        _ => RoundPhase::Published,
    };
    let pending =
        ledger.iterate_submissions().filter(|(_, record)| phase == RoundPhase::Open && record.round.is_none());
    let find_manifest = |id: &SubmissionId| {
        let manifest = ledger.get_submission(id).map(|record| &record.manifest).or(archived_manifests.get(id))?;
        Some((*id, manifest.clone()))
    };
    let ids = state.submissions.iter().chain(pending.map(|(id, _)| id));
    Some(RoundPlan {
        round,
        phase,
        policy: state.policy,
        feature_level: state.feature_level,
        layout: ledger.get_layout()?.clone(),
        placement: ledger.get_placement().clone(),
        versions: ledger.versions.clone(),
        submissions: ids.map(find_manifest).collect::<Option<_>>()?,
    })
}

/// Returns `None` unless the submission's manifest is in the ledger's state.
pub fn plan_submission(ledger: &Ledger, id: SubmissionId) -> Option<SubmissionPlan> {
    let record = ledger.get_submission(&id)?;
    Some(SubmissionPlan {
        id,
        manifest: record.manifest.clone(),
        round: record.round.unwrap_or(ledger.get_open_round()),
        max_abs_delta: record.max_abs_delta,
        feature_level: ledger.get_feature_level(),
        layout: ledger.get_layout()?.clone(),
        base_hashes: ledger.get_version(record.manifest.base_version)?.clone(),
    })
}
