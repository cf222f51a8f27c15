//! What the ledger remembers of each site's submissions for each base version.
//!
//! A decision is final: an id that has a receipt gets the same receipt for ever. Refusals for `duplicate` and
//! `stale_base` follow from facts that never change, so below feature level 4 they may go unrecorded. From that level on
//! their rate is limited instead. All other refusals are recorded, and a site that has exhausted its limit of them gets
//! an error instead of a refusal. A valid submission is still acknowledged.

use std::collections::BTreeMap;

use moefed_protocol::{
    ApiError, ErrorCode, FeatureLevel, Receipt, RefusalReason, SubmissionId, TimelineId, Verdict, Version,
};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::archive::{ArchiveRecords, SiteHistories, encode_value, format_history_key};

/// The limit on one site's recorded refusals for one base, apart from those of its last pending submissions.
pub const MAX_REFUSALS_PER_BASE: usize = 32;
/// The limit on one site's recorded refusals for bases that are not published.
pub const MAX_UNKNOWN_BASE_COUNT: usize = 8;
/// Beyond `MAX_REFUSALS_PER_BASE` derivable refusals, a history takes one more in this interval.
const MIN_REFUSAL_INTERVAL_MS: u64 = 30_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseHistory {
    pub acknowledged: Option<Receipt>,
    /// Also holds refusals of archived bases that arrived while this base was the latest version.
    pub refusals: Vec<Receipt>,
    /// Oldest first.
    pub pending: Vec<SubmissionId>,
    /// The base then stays stale for this site, whatever `max_staleness` becomes.
    #[serde(default, skip_serializing_if = "moefed_protocol::is_default")]
    pub has_unrecorded_stale_refusal: bool,
    /// A commit whose chunks were checked under an earlier placement epoch may rest on those of a forgotten submission.
    #[serde(default, skip_serializing_if = "moefed_protocol::is_default")]
    pub min_commit_epoch: u64,
    /// The time of the latest derivable refusal that the rate limit admitted since the latest publication.
    /// It is `None` below feature level 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rate_limited_at_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubmissionLookup {
    Unknown,
    Pending,
    Decided(Receipt),
    /// The base is stale, so the site's history for it is in the archive.
    Archived,
}

pub(crate) fn create_refusal(
    site: &str,
    id: SubmissionId,
    base_version: Version,
    reason: RefusalReason,
    timeline: Option<TimelineId>,
) -> Receipt {
    Receipt {
        status: Verdict::Refused,
        submission_id: id,
        site: site.to_owned(),
        base_version,
        round: None,
        reason: Some(reason),
        original: None,
        outlier: None,
        encoding: None,
        max_epsilon: None,
        package_hash: None,
        timeline,
    }
}

pub(crate) fn create_duplicate_refusal(
    id: SubmissionId,
    original: Box<Receipt>,
    timeline: Option<TimelineId>,
) -> Receipt {
    let refusal = create_refusal(&original.site, id, original.base_version, RefusalReason::Duplicate, timeline);
    Receipt { original: Some(original), ..refusal }
}

fn is_derivable(refusal: &Receipt) -> bool {
    matches!(refusal.reason, Some(RefusalReason::Duplicate | RefusalReason::StaleBase))
}

impl BaseHistory {
    pub fn iterate_receipts(&self) -> impl Iterator<Item = &Receipt> {
        self.acknowledged.iter().chain(&self.refusals)
    }

    pub fn find_receipt(&self, id: SubmissionId) -> Option<&Receipt> {
        self.iterate_receipts().find(|receipt| receipt.submission_id == id)
    }

    /// Returns the refusal of `id` as a duplicate, if the site has an acknowledged submission for this base.
    pub(crate) fn create_duplicate_refusal(&self, id: SubmissionId, timeline: Option<TimelineId>) -> Option<Receipt> {
        Some(create_duplicate_refusal(id, Box::new(self.acknowledged.clone()?), timeline))
    }

    /// Returns the verdict on a submission whose base is stale, given the site's archived history for that base.
    pub fn decide_archived(
        &self,
        site: &str,
        id: SubmissionId,
        base_version: Version,
        timeline: Option<TimelineId>,
    ) -> Receipt {
        let receipt = self.find_receipt(id).cloned().or_else(|| self.create_duplicate_refusal(id, timeline));
        receipt.unwrap_or_else(|| create_refusal(site, id, base_version, RefusalReason::StaleBase, timeline))
    }

    /// Returns whether `refusal` is the duplicate of an archived base. Those have a limit of their own.
    fn is_late_duplicate(&self, refusal: &Receipt) -> bool {
        refusal.reason == Some(RefusalReason::Duplicate)
            && self.acknowledged.as_ref().is_none_or(|receipt| receipt.base_version != refusal.base_version)
    }

    pub(crate) fn has_reached_refusal_limit(&self, feature_level: FeatureLevel) -> bool {
        let is_exempt = |refusal: &Receipt| match feature_level >= FeatureLevel::V4 {
            true => is_derivable(refusal),
            false => self.is_late_duplicate(refusal),
        };
        self.refusals.iter().filter(|refusal| !is_exempt(refusal)).count() >= MAX_REFUSALS_PER_BASE
    }

    /// Records a new refusal that can be derived again. Below feature level 4, a full history omits it.
    pub(crate) fn record_derivable_refusal(
        &mut self,
        refusal: Receipt,
        feature_level: FeatureLevel,
        time_ms: u64,
    ) -> Result<(), ApiError> {
        let is_late = self.is_late_duplicate(&refusal);
        let same_kind = self.refusals.iter().filter(|it| self.is_late_duplicate(it) == is_late);
        // Half of the limit stays free for superseded submissions, which must be recorded.
        let is_omitted = feature_level < FeatureLevel::V4 && same_kind.clone().count() >= MAX_REFUSALS_PER_BASE / 2;
        if is_omitted || self.find_receipt(refusal.submission_id).is_some() {
            return Ok(());
        }
        if same_kind.filter(|it| is_derivable(it)).count() >= MAX_REFUSALS_PER_BASE {
            // The proposers' clocks differ, so `time_ms` can decrease.
            if self.rate_limited_at_ms.is_some_and(|last_ms| last_ms.abs_diff(time_ms) < MIN_REFUSAL_INTERVAL_MS) {
                let message = format!(
                    "site {} has over {MAX_REFUSALS_PER_BASE} duplicate or stale submissions, so it gets one such \
                     refusal in {MIN_REFUSAL_INTERVAL_MS} ms: repeat this request for base version {} later",
                    refusal.site, refusal.base_version
                );
                return Err(ApiError::new(ErrorCode::Overloaded, message));
            }
            self.rate_limited_at_ms = Some(time_ms);
        }
        self.refusals.push(refusal);
        Ok(())
    }
}

impl Ledger {
    pub(crate) fn create_refusal(
        &self,
        site: &str,
        id: SubmissionId,
        base_version: Version,
        reason: RefusalReason,
    ) -> Receipt {
        create_refusal(site, id, base_version, reason, self.get_receipt_timeline())
    }

    /// Returns the oldest base whose histories are not in the archive. Every older base is stale for ever.
    pub fn get_min_base(&self) -> Version {
        self.min_base
    }

    /// Yields the site's histories that are not archived, by base version.
    pub fn iterate_histories(&self, site: &str) -> impl Iterator<Item = (Version, &BaseHistory)> {
        self.histories.get(site).into_iter().flatten().map(|(base_version, history)| (*base_version, history))
    }

    pub(crate) fn get_history(&self, site: &str, base_version: Version) -> Option<&BaseHistory> {
        self.histories.get(site)?.get(&base_version)
    }

    pub(crate) fn get_history_mut(&mut self, site: &str, base_version: Version) -> &mut BaseHistory {
        self.histories.entry(site.to_owned()).or_default().entry(base_version).or_default()
    }

    /// Another site's submission is never found.
    pub fn look_up_submission(&self, site: &str, id: SubmissionId, base_version: Version) -> SubmissionLookup {
        if base_version < self.min_base {
            return SubmissionLookup::Archived;
        }
        match self.get_history(site, base_version) {
            Some(history) if history.pending.contains(&id) => SubmissionLookup::Pending,
            history => history
                .and_then(|history| history.find_receipt(id).filter(|receipt| receipt.base_version == base_version))
                .map_or(SubmissionLookup::Unknown, |receipt| SubmissionLookup::Decided(receipt.clone())),
        }
    }

    /// Lets each history take one more derivable refusal, so that a site that waits for one can use a new version.
    pub(crate) fn reset_refusal_intervals(&mut self) {
        let histories = self.histories.values_mut().flat_map(BTreeMap::values_mut);
        histories.for_each(|history| history.rate_limited_at_ms = None);
    }

    pub(crate) fn refuse_pending_submissions(&mut self, min_base: Version, reason: RefusalReason) {
        let timeline = self.get_receipt_timeline();
        self.storage.iter_mut().for_each(|account| account.remove_stale_chunks(min_base));
        for (site, histories) in &mut self.histories {
            for (base_version, history) in histories.range_mut(..min_base) {
                for id in std::mem::take(&mut history.pending) {
                    self.submissions.remove(&id);
                    history.refusals.push(create_refusal(site, id, *base_version, reason, timeline));
                    self.new_refusals.extend(history.refusals.last().cloned());
                }
            }
        }
    }

    /// Makes every base below `min_base` stale: refuses its pending submissions for `reason` and archives its histories.
    pub(crate) fn raise_min_base(&mut self, min_base: Version, reason: RefusalReason, archive: &mut ArchiveRecords) {
        if min_base <= self.min_base {
            return;
        }
        self.min_base = min_base;
        self.refuse_pending_submissions(min_base, reason);
        let mut stale_histories = BTreeMap::<Version, SiteHistories>::new();
        for (site, histories) in &mut self.histories {
            for (base_version, history) in histories.extract_if(..min_base, |_, _| true) {
                stale_histories.entry(base_version).or_default().insert(site.clone(), history);
            }
        }
        self.histories.retain(|_, histories| !histories.is_empty());
        for (base_version, histories) in stale_histories {
            self.index_late_refusals(base_version, &histories);
            archive.push((format_history_key(base_version), encode_value(&histories)));
        }
    }
}
