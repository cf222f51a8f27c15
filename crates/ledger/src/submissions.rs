//! The begin and the commit of a submission.
//!
//! A site has at most one acknowledged submission per base. One entry commits a whole submission, and the entry's
//! position relative to the close fixes its round.

use std::sync::Arc;

use moefed_protocol::limits::MAX_PENDING_PER_BASE;
use moefed_protocol::magnitude::SubmissionSize;
use moefed_protocol::{
    ApiError, FeatureLevel, Magnitude, Manifest, ManifestSummary, ModelLayout, Outlier, Receipt, RefusalReason,
    SubmissionId, Verdict, Version, quote_excerpt,
};
use serde::{Deserialize, Serialize};

use crate::receipts::create_refusal;
use crate::state::create_conflict;
use crate::{Ledger, MAX_REFUSALS_PER_BASE, MAX_UNKNOWN_BASE_COUNT, Outcome, Response, SubmissionLookup};

/// A submission whose manifest is in the state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SubmissionRecord {
    pub manifest: Arc<ManifestSummary>,
    /// `None` while the submission is pending.
    pub round: Option<Version>,
    /// The limit on a delta's magnitude when the submission began.
    pub max_abs_delta: f32,
    pub committed_at_ms: Option<u64>,
    /// Set by the commit, from feature level 2 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub magnitude: Option<Magnitude>,
    /// The submission is pending, and is evicted if its disk space is needed.
    #[serde(default, skip_serializing_if = "moefed_protocol::is_default")]
    pub lacks_lease: bool,
}

impl Ledger {
    /// A refusal that cannot be recorded would not be final.
    fn check_refusal_limit(&self, site: &str, base_version: Version) -> Result<(), ApiError> {
        if self.get_history(site, base_version).is_none_or(|it| !it.has_reached_refusal_limit(self.feature_level)) {
            return Ok(());
        }
        Err(create_conflict(format!(
            "site {site} has reached the limit of {MAX_REFUSALS_PER_BASE} refused submissions for base version \
             {base_version}: submit one that is no outlier and has no reserved expert, or use a later base"
        )))
    }

    /// Returns `None` once the manifest is archived, which is soon after the publication of its round.
    pub fn get_submission(&self, id: &SubmissionId) -> Option<&SubmissionRecord> {
        self.submissions.get(id)
    }

    /// Yields the retained submissions whose manifests are not archived. Their base versions are retained.
    pub fn iterate_submissions(&self) -> impl Iterator<Item = (&SubmissionId, &SubmissionRecord)> {
        self.submissions.iter()
    }

    fn insert_submission(&mut self, id: SubmissionId, record: SubmissionRecord) {
        if let Some(account) = &mut self.storage {
            account.add_chunks(record.get_chunk_class(), &record.manifest);
        }
        self.submissions.insert(id, record);
    }

    /// The submission must be pending. The caller removes it from its history.
    pub(crate) fn remove_submission(&mut self, id: SubmissionId) -> SubmissionRecord {
        let record = self.submissions.remove(&id).expect("a pending submission has a record");
        if let Some(account) = &mut self.storage {
            account.remove_chunks(record.get_chunk_class(), &record.manifest);
        }
        record
    }

    /// The submission must be pending.
    pub(crate) fn update_submission(&mut self, id: SubmissionId, update: impl FnOnce(&mut SubmissionRecord)) {
        let mut record = self.remove_submission(id);
        update(&mut record);
        self.insert_submission(id, record);
    }

    /// Returns the number of submissions in the open round.
    pub fn get_acknowledged_count(&self) -> usize {
        self.get_round(self.get_open_round()).map_or(0, |round| round.submissions.len())
    }

    pub fn get_pending_count(&self) -> usize {
        self.submissions.len() + self.archived_submissions.len()
            - self.rounds.values().map(|round| round.submissions.len()).sum::<usize>()
    }

    /// Checks a manifest against the cluster, the model and the current limits.
    pub fn validate_manifest(&self, manifest: &Manifest) -> Result<(), ApiError> {
        manifest.validate(self.get_cluster_layout(&manifest.cluster_id)?, self.settings.max_token_count)
    }

    /// Fails unless `cluster_id` identifies this study.
    fn get_cluster_layout(&self, cluster_id: &str) -> Result<&ModelLayout, ApiError> {
        let layout = self.layout.as_ref().ok_or_else(|| ApiError::unavailable("the cluster has not been created"))?;
        let study_id = self.format_study_id();
        if cluster_id != study_id {
            return Err(ApiError::invalid_input(format!(
                "the manifest is for cluster {}, but this is cluster {study_id:?}",
                quote_excerpt(cluster_id)
            )));
        }
        Ok(layout)
    }

    /// Returns whether a begin by `site` for `base_version` would register a submission rather than refuse it.
    pub fn is_base_acceptable(&self, site: &str, base_version: Version) -> bool {
        base_version <= self.latest_version
            && !self.is_finished
            && !self.is_base_stale(site, base_version)
            && self.get_history(site, base_version).is_none_or(|history| history.acknowledged.is_none())
    }

    pub(crate) fn begin_submission(
        &mut self,
        id: SubmissionId,
        manifest: Arc<ManifestSummary>,
        time_ms: u64,
    ) -> Response {
        let (site, base_version) = (manifest.site.as_str(), manifest.base_version);
        self.check_site(site)?;
        let lookup = self.look_up_submission(site, id, base_version);
        if lookup != SubmissionLookup::Unknown {
            return Ok(Outcome::Submission(lookup));
        }
        manifest.validate(self.get_cluster_layout(&manifest.cluster_id)?, self.settings.max_token_count)?;
        let history = self.get_history(site, base_version);
        let lookup = if let Some(refusal) =
            history.and_then(|history| history.create_duplicate_refusal(id, self.get_receipt_timeline()))
        {
            let feature_level = self.feature_level;
            self.get_history_mut(site, base_version).record_derivable_refusal(
                refusal.clone(),
                feature_level,
                time_ms,
            )?;
            SubmissionLookup::Decided(refusal)
        } else if self.is_base_stale(site, base_version) {
            SubmissionLookup::Decided(self.refuse_stale_base(site, id, base_version, time_ms)?)
        } else if base_version > self.latest_version {
            SubmissionLookup::Decided(self.refuse_unknown_base(site, id, base_version)?)
        } else if let Some(reason) = self.find_refusal_reason(&manifest) {
            self.check_refusal_limit(site, base_version)?;
            let package_hash = manifest.package_hash.filter(|_| reason == RefusalReason::WrongPackage);
            let refusal = Receipt { package_hash, ..self.create_refusal(site, id, base_version, reason) };
            self.get_history_mut(site, base_version).refusals.push(refusal.clone());
            SubmissionLookup::Decided(refusal)
        } else {
            self.admit_submission(&manifest)?;
            self.register_submission(id, &manifest)?;
            return Ok(Outcome::Registered);
        };
        if let SubmissionLookup::Decided(refusal) = &lookup {
            self.new_refusals.push(refusal.clone());
        }
        Ok(Outcome::Submission(lookup))
    }

    fn find_refusal_reason(&self, manifest: &ManifestSummary) -> Option<RefusalReason> {
        if self.is_finished {
            Some(RefusalReason::StudyFinished)
        } else if self.has_wrong_package(manifest) {
            Some(RefusalReason::WrongPackage)
        } else {
            self.violates_reservations(manifest).then_some(RefusalReason::ReservedExpert)
        }
    }

    /// The refusal is recorded, because it must still hold once the base is published.
    fn refuse_unknown_base(
        &mut self,
        site: &str,
        id: SubmissionId,
        base_version: Version,
    ) -> Result<Receipt, ApiError> {
        let unpublished = self.iterate_histories(site).filter(|(base, _)| *base > self.latest_version);
        let refusals = unpublished.flat_map(|(_, history)| &history.refusals);
        if refusals.filter(|refusal| refusal.reason == Some(RefusalReason::UnknownBase)).count()
            >= MAX_UNKNOWN_BASE_COUNT
        {
            return Err(ApiError::invalid_input(format!(
                "base version {base_version} is not published: the latest version is {}",
                self.latest_version
            )));
        }
        let refusal = self.create_refusal(site, id, base_version, RefusalReason::UnknownBase);
        self.get_history_mut(site, base_version).refusals.push(refusal.clone());
        Ok(refusal)
    }

    /// Makes room for a new submission of a site that has exhausted its refusals, and so cannot supersede its oldest one.
    fn forget_unrecordable_submission(&mut self, site: &str, base_version: Version) {
        let (feature_level, next_epoch) = (self.feature_level, self.placement.epoch + 1);
        let history = self.get_history_mut(site, base_version);
        if feature_level >= FeatureLevel::V3
            && history.pending.len() == MAX_PENDING_PER_BASE
            && history.has_reached_refusal_limit(feature_level)
        {
            // No stripe's epoch changes, because that would make other sites repeat their commits.
            history.min_commit_epoch = next_epoch;
            let oldest_id = history.pending.remove(0);
            self.remove_submission(oldest_id);
            self.placement.epoch = next_epoch;
        }
    }

    fn register_submission(&mut self, id: SubmissionId, manifest: &Arc<ManifestSummary>) -> Result<(), ApiError> {
        let (site, base_version) = (manifest.site.as_str(), manifest.base_version);
        self.forget_unrecordable_submission(site, base_version);
        let (limit_check, timeline) = (self.check_refusal_limit(site, base_version), self.get_receipt_timeline());
        let history = self.get_history_mut(site, base_version);
        let mut superseded_id = None;
        if history.pending.len() == MAX_PENDING_PER_BASE {
            limit_check?;
            let oldest_id = *superseded_id.insert(history.pending.remove(0));
            history.refusals.push(create_refusal(site, oldest_id, base_version, RefusalReason::Superseded, timeline));
        }
        if let Some(superseded_id) = superseded_id {
            self.new_refusals.push(self.create_refusal(site, superseded_id, base_version, RefusalReason::Superseded));
            self.remove_submission(superseded_id);
        }
        let max_abs_delta = self.settings.max_abs_delta;
        let record = SubmissionRecord {
            manifest: manifest.clone(),
            round: None,
            max_abs_delta,
            committed_at_ms: None,
            magnitude: None,
            lacks_lease: self.storage.is_some() && self.has_lease(site),
        };
        self.get_history_mut(site, base_version).pending.push(id);
        self.insert_submission(id, record);
        Ok(())
    }

    fn refuse_outlier(&mut self, site: &str, id: SubmissionId, base_version: Version, outlier: Outlier) -> Response {
        self.check_refusal_limit(site, base_version)?;
        let refusal = self.create_refusal(site, id, base_version, RefusalReason::Outlier);
        let history = self.get_history_mut(site, base_version);
        let refusal = Receipt { outlier: Some(Box::new(outlier)), ..refusal };
        history.pending.retain(|pending_id| *pending_id != id);
        history.refusals.push(refusal.clone());
        self.remove_submission(id);
        self.new_refusals.push(refusal.clone());
        Ok(Outcome::Submission(SubmissionLookup::Decided(refusal)))
    }

    pub(crate) fn commit_submission(
        &mut self,
        site: &str,
        id: SubmissionId,
        base_version: Version,
        placement_epoch: u64,
        magnitude: Option<Magnitude>,
        time_ms: u64,
    ) -> Response {
        self.check_site(site)?;
        let lookup = self.look_up_submission(site, id, base_version);
        if lookup != SubmissionLookup::Pending {
            return Ok(Outcome::Submission(lookup));
        }
        if self.get_history(site, base_version).is_some_and(|history| history.min_commit_epoch > placement_epoch) {
            return Ok(Outcome::PlacementChanged);
        }
        let record = &self.submissions[&id];
        if record.manifest.iterate_stripes().any(|stripe| self.placement.get_stripe(stripe).epoch > placement_epoch) {
            return Ok(Outcome::PlacementChanged);
        }
        let round = self.open_round;
        if self.feature_level >= FeatureLevel::V2 {
            let size = SubmissionSize::new(&record.manifest, magnitude);
            let training = self.describe_training(&record.manifest);
            if let Some(outlier) = self.find_outlier(site, training, &size) {
                let response = self.refuse_outlier(site, id, base_version, outlier);
                return response.inspect(|_| self.record_size(site, training, size, Some(outlier)));
            }
            self.record_size(site, training, size, None);
        }
        self.privacy.record_acknowledgement(round, &self.submissions[&id].manifest);
        self.update_submission(id, |record| {
            (record.round, record.committed_at_ms) = (Some(round), Some(time_ms));
            (record.magnitude, record.lacks_lease) = (magnitude, false);
        });
        self.get_open_round_mut().submissions.push(id);
        let receipt = Receipt {
            status: if base_version.get_next() == round { Verdict::Accepted } else { Verdict::Deferred },
            submission_id: id,
            site: site.to_owned(),
            base_version,
            round: Some(round),
            reason: None,
            original: None,
            outlier: None,
            encoding: self.submissions[&id].manifest.encoding,
            package_hash: self.submissions[&id].manifest.package_hash,
            max_epsilon: self.submissions[&id]
                .manifest
                .get_noise()
                .map(|noise| self.get_receipt_epsilon(site, noise.max_epsilon)),
            timeline: self.get_receipt_timeline(),
        };
        let history = self.get_history_mut(site, base_version);
        history.acknowledged = Some(receipt.clone());
        let duplicate_ids: Vec<_> = history.pending.drain(..).filter(|pending_id| *pending_id != id).collect();
        for duplicate_id in &duplicate_ids {
            history.refusals.extend(history.create_duplicate_refusal(*duplicate_id, receipt.timeline));
        }
        for duplicate_id in &duplicate_ids {
            self.new_refusals.push(self.create_refusal(site, *duplicate_id, base_version, RefusalReason::Duplicate));
            self.remove_submission(*duplicate_id);
        }
        Ok(Outcome::Submission(SubmissionLookup::Decided(receipt)))
    }
}
