//! Which base versions are stale.
//!
//! From feature level 2 on, a change of `max_staleness` applies at once, so a stale base can become fresh again until its
//! histories are archived. Until then its refusals are recorded, because they must stay final.

use moefed_protocol::limits::MAX_STALENESS;
use moefed_protocol::{ApiError, FeatureLevel, Receipt, RefusalReason, SubmissionId, Version};

use crate::archive::{ArchiveRecords, SiteHistories};
use crate::{Ledger, Outcome, Response};

/// The limit on one site's entries in `archived_late_refusals`.
pub const MAX_INDEXED_REFUSAL_COUNT: usize = 128;

impl Ledger {
    /// Returns the oldest base that is within `max_staleness` and not archived.
    pub(crate) fn get_min_fresh_base(&self) -> Version {
        match self.feature_level {
            FeatureLevel::V1 => self.min_base,
            _ => self.min_base.max(self.get_base_of_age(self.settings.max_staleness)),
        }
    }

    /// The version from which the open round starts has age 0.
    fn get_base_of_age(&self, age: u64) -> Version {
        Version(self.open_round.0.saturating_sub(1 + age))
    }

    pub(crate) fn is_base_stale(&self, site: &str, base_version: Version) -> bool {
        base_version < self.get_min_fresh_base()
            || (base_version <= self.latest_version && !self.versions.contains_key(&base_version))
            || self.get_history(site, base_version).is_some_and(|history| history.has_unrecorded_stale_refusal)
    }

    /// Follows the close of a round.
    pub(crate) fn advance_stale_bases(&mut self, archive: &mut ArchiveRecords) {
        // The weights of the last `retained_rounds` stale bases are retained, so a higher limit could use them.
        let spare_count = if self.feature_level == FeatureLevel::V1 { 0 } else { self.settings.retained_rounds };
        let min_base = self.get_base_of_age((self.settings.max_staleness + spare_count).min(MAX_STALENESS));
        self.raise_min_base(min_base, RefusalReason::Expired, archive);
        self.expire_pending_submissions();
    }

    pub(crate) fn expire_pending_submissions(&mut self) {
        self.refuse_pending_submissions(self.get_min_fresh_base(), RefusalReason::Expired);
    }

    /// The base must not be archived.
    pub(crate) fn refuse_stale_base(
        &mut self,
        site: &str,
        id: SubmissionId,
        base_version: Version,
        time_ms: u64,
    ) -> Result<Receipt, ApiError> {
        let (refusal, feature_level) =
            (self.create_refusal(site, id, base_version, RefusalReason::StaleBase), self.feature_level);
        let history = self.get_history_mut(site, base_version);
        history.record_derivable_refusal(refusal.clone(), feature_level, time_ms)?;
        history.has_unrecorded_stale_refusal |= history.find_receipt(id).is_none();
        Ok(refusal)
    }

    /// Indexes the refusals of earlier bases in the archived `histories` of `version`.
    pub(crate) fn index_late_refusals(&mut self, version: Version, histories: &SiteHistories) {
        if self.feature_level < FeatureLevel::V4 {
            return;
        }
        for (site, history) in histories {
            for refusal in history.refusals.iter().filter(|refusal| refusal.base_version < version) {
                let entries = self.archived_late_refusals.entry(site.clone()).or_default();
                entries.insert((version, refusal.submission_id));
                if entries.len() > MAX_INDEXED_REFUSAL_COUNT {
                    entries.pop_first();
                }
            }
        }
    }

    /// Lists a refusal for an archived base among the receipts of the latest version.
    pub(crate) fn record_late_refusal(&mut self, refusal: Receipt, time_ms: u64) -> Response {
        let (site, id, base_version) = (&refusal.site.clone(), refusal.submission_id, refusal.base_version);
        self.accounts.get_account(site)?;
        let is_recorded = self.iterate_histories(site).any(|(_, history)| history.find_receipt(id).is_some())
            || self.archived_late_refusals.get(site).into_iter().flatten().any(|(_, other_id)| *other_id == id);
        if base_version < self.min_base && !is_recorded {
            let feature_level = self.feature_level;
            let history = self.get_history_mut(site, self.latest_version.max(self.min_base));
            history.record_derivable_refusal(refusal.clone(), feature_level, time_ms)?;
            self.new_refusals.push(refusal);
        }
        Ok(Outcome::Applied)
    }
}
