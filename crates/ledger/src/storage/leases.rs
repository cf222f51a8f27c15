//! The leases of pending submissions on their disk space.
//!
//! A site holds one lease, which the leader ends when the upload stalls. A submission without a lease stays pending
//! until its space is needed. It is then evicted without a verdict, and its site may begin it again under the same id.

use moefed_protocol::SubmissionId;

use super::ChunkClass;
use crate::manifests::take_entry_submissions;
use crate::{Ledger, Operation, Outcome, Response, SubmissionRecord};

impl SubmissionRecord {
    pub(crate) fn get_chunk_class(&self) -> ChunkClass {
        let pending = ChunkClass::Pending { base_version: self.manifest.base_version, has_lease: !self.lacks_lease };
        self.round.map_or(pending, ChunkClass::Round)
    }
}

impl Ledger {
    pub(crate) fn has_lease(&self, site: &str) -> bool {
        let mut pending_ids = self.iterate_histories(site).flat_map(|(_, history)| &history.pending);
        pending_ids.any(|id| !self.submissions[id].lacks_lease)
    }

    fn can_change_lease(&self, record: &SubmissionRecord, is_active: bool) -> bool {
        record.round.is_none()
            && record.lacks_lease == is_active
            && !(is_active && self.has_lease(&record.manifest.site))
    }

    /// Returns the next `SetLeases`, if a stalled upload has a lease or an active one can get it.
    pub fn plan_lease_changes(&self, is_active: impl Fn(&SubmissionId) -> bool) -> Option<Operation> {
        let changed = self.submissions.iter().filter(|(id, record)| self.can_change_lease(record, is_active(id)));
        let leases = Vec::from_iter(take_entry_submissions(changed).into_iter().map(|id| (id, is_active(&id))));
        (!leases.is_empty()).then_some(Operation::SetLeases(leases))
    }

    pub(crate) fn set_leases(&mut self, mut leases: Vec<(SubmissionId, bool)>) -> Response {
        // A lease that ends can pass to another submission of the same site.
        leases.sort_by_key(|(_, is_active)| *is_active);
        for (id, is_active) in leases {
            if self.submissions.get(&id).is_some_and(|record| self.can_change_lease(record, is_active)) {
                self.update_submission(id, |record| record.lacks_lease = !is_active);
            }
        }
        // Otherwise the uploads would share the freed space, stall again, and wait for their leases to end once more.
        for id in self.list_excess_leases() {
            self.update_submission(id, |record| record.lacks_lease = true);
        }
        Ok(Outcome::Applied)
    }

    /// Returns their number. A commit that rests on the chunks of an evicted attempt fails, because of the new epoch.
    pub(super) fn evict_submissions_without_lease(&mut self) -> u64 {
        let evicted = Vec::from_iter(self.submissions.extract_if(.., |_, record| record.lacks_lease));
        self.placement.epoch += u64::from(!evicted.is_empty());
        let epoch = self.placement.epoch;
        for (id, record) in &evicted {
            let history = self.get_history_mut(&record.manifest.site, record.manifest.base_version);
            history.pending.retain(|pending_id| pending_id != id);
            history.min_commit_epoch = epoch;
            if let Some(account) = &mut self.storage {
                account.chunks.remove(&record.get_chunk_class());
            }
        }
        evicted.len() as u64
    }

    /// The eviction changes an epoch, so a commit that rests on the chunks of the earlier attempt fails.
    pub(crate) fn evict_submissions(&mut self, ids: &[SubmissionId]) -> Response {
        for id in ids {
            let Some(record) = self.submissions.get(id).filter(|record| record.round.is_none()) else { continue };
            let manifest = record.manifest.clone();
            self.remove_submission(*id);
            self.get_history_mut(&manifest.site, manifest.base_version).pending.retain(|pending_id| pending_id != id);
            self.placement.epoch += 1;
            let first_stripe = manifest.iterate_stripes().next().expect("a submission has the gate's chunks");
            self.placement.update_stripe(first_stripe, |_| {});
        }
        Ok(Outcome::Applied)
    }
}
