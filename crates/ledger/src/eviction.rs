//! Forgets pending submissions whose chunks and reservations fill the disks, or whose refusal cannot be recorded.
//!
//! An evicted submission gets no verdict, and its site may begin it again under the same id. The eviction changes an
//! epoch, so a commit that rests on the chunks of the earlier attempt fails.

use moefed_protocol::limits::MAX_PENDING_PER_BASE;
use moefed_protocol::{FeatureLevel, SubmissionId, Version};

use crate::{Ledger, Outcome, Response};

impl Ledger {
    /// Returns the pending submissions, unless the close of the open round will free space without an eviction.
    pub fn list_evictable_submissions(&self) -> Vec<SubmissionId> {
        if self.feature_level < FeatureLevel::V2 || self.is_waiting_for_close() {
            return Vec::new();
        }
        self.submissions.iter().filter(|(_, record)| record.round.is_none()).map(|(id, _)| *id).collect()
    }

    /// Returns whether the open round has a submission, and every earlier round is published.
    pub(crate) fn is_waiting_for_close(&self) -> bool {
        self.get_closing_round().is_none() && self.get_acknowledged_count() > 0
    }

    /// Makes room for a new submission of a site that has exhausted its refusals, and so cannot supersede its oldest one.
    pub(crate) fn forget_unrecordable_submission(&mut self, site: &str, base_version: Version) {
        let (feature_level, next_epoch) = (self.feature_level, self.placement.epoch + 1);
        let history = self.get_history_mut(site, base_version);
        if feature_level >= FeatureLevel::V3
            && history.pending.len() == MAX_PENDING_PER_BASE
            && history.has_reached_refusal_limit(feature_level)
        {
            // No stripe's epoch changes, because that would make other sites repeat their commits.
            history.min_commit_epoch = next_epoch;
            let oldest_id = history.pending.remove(0);
            self.submissions.remove(&oldest_id);
            self.placement.epoch = next_epoch;
        }
    }

    pub(crate) fn evict_submissions(&mut self, ids: &[SubmissionId]) -> Response {
        for id in ids {
            let Some(record) = self.submissions.get(id).filter(|record| record.round.is_none()) else { continue };
            let manifest = record.manifest.clone();
            self.submissions.remove(id);
            self.get_history_mut(&manifest.site, manifest.base_version).pending.retain(|pending_id| pending_id != id);
            self.placement.epoch += 1;
            self.placement.stripes[manifest.chunks[0].stripe.to_usize()].epoch = self.placement.epoch;
        }
        Ok(Outcome::Applied)
    }
}
