//! Maintains the spool whenever the site syncs, waits or submits.
//!
//! If the cluster reports lost chunks, or a round has closed without publishing, its submissions ask which chunks to send
//! again. A submission without a receipt asks for one once its round has closed.

use std::sync::Arc;

use moefed_platform::process::run_blocking;
use moefed_protocol::api::{RoundInfo, SubmissionState};
use moefed_protocol::{ErrorCode, Receipt, SubmissionId, Version};

use super::repetition::warn_of_other_encoding;
use super::spool::SpooledSubmission;
use super::submitter::Submitter;
use crate::Result;
use crate::connection::Request;

impl Submitter {
    pub async fn maintain_spool(&self) -> Result<()> {
        let round = self.rounds.refresh_round().await?;
        let _maintenance_guard = self.maintenance_lock.lock().await;
        for submission in self.spool.list_submissions() {
            self.maintain_submission(&submission, &round).await?;
        }
        Ok(())
    }

    /// Maintenance as a side effect of another call, which its failure must not fail.
    pub(super) async fn maintain_spool_best_effort(&self, round: RoundInfo) {
        self.maintain_submissions_best_effort(self.spool.list_submissions(), &round).await;
    }

    /// Runs the `upload` of `submission`, and maintains the other submissions meanwhile.
    pub(super) async fn maintain_spool_during<T>(
        &self,
        submission: &Arc<SpooledSubmission>,
        upload: impl Future<Output = T>,
    ) -> T {
        tokio::join!(biased; upload, self.maintain_other_submissions(submission)).0
    }

    async fn maintain_other_submissions(&self, excluded: &Arc<SpooledSubmission>) {
        if self.spool.list_submissions().iter().all(|submission| Arc::ptr_eq(submission, excluded)) {
            return;
        }
        let Ok(round) = self.rounds.refresh_round().await else { return };
        let mut submissions = self.spool.list_submissions();
        submissions.retain(|submission| !Arc::ptr_eq(submission, excluded));
        self.maintain_submissions_best_effort(submissions, &round).await;
    }

    async fn maintain_submissions_best_effort(&self, submissions: Vec<Arc<SpooledSubmission>>, round: &RoundInfo) {
        let Ok(_maintenance_guard) = self.maintenance_lock.try_lock() else { return };
        for submission in submissions {
            if let Err(error) = self.maintain_submission(&submission, round).await {
                tracing::warn!(%error, submission_id = %submission.get_id(), "cannot maintain a spooled submission");
            }
            // Closing a removed file frees its pages and blocks, which would stall the transfers of this task.
            if let Some(removed) = Arc::into_inner(submission) {
                run_blocking(move || drop(removed)).await;
            }
        }
    }

    async fn maintain_submission(&self, submission: &Arc<SpooledSubmission>, round: &RoundInfo) -> Result<()> {
        let (id, base_version) = (submission.get_id(), submission.entry.key.base_version);
        let is_round_closing = round.open_round > round.version.get_next();
        let is_base_stale = round.version.0.saturating_sub(base_version.0) > round.settings.max_staleness;
        let receipt = submission.receipt.lock().clone();
        let must_query = match receipt {
            Some(receipt) if self.is_settled(&receipt) => {
                self.remove_spooled(submission).await;
                false
            }
            Some(receipt) => round.has_lost_chunks || (is_round_closing && receipt.round < Some(round.open_round)),
            // The commit may have succeeded and its reply been lost.
            None => is_round_closing || round.has_lost_chunks || round.version > base_version,
        };
        if !must_query || self.is_held(id).await? {
            return Ok(());
        }
        self.check_charge(submission).await?;
        let state = match self.look_up_submission(id, base_version).await? {
            Some(state) => state,
            None if !is_base_stale => return Ok(()),
            None if submission.entry.has_lower_floors(self.config.privacy.get_floors()) => {
                self.remove_spooled(submission).await;
                return Ok(());
            }
            // The submission never began. Beginning it now gets the receipt that says why it does not count.
            None => self.begin_submission(submission).await?,
        };
        let state = match state {
            // The nodes may have lost the hashes of these chunks too.
            SubmissionState::Decided { lost_stripes, .. } if !lost_stripes.is_empty() => {
                self.begin_submission(submission).await?
            }
            state => state,
        };
        if matches!(state, SubmissionState::Pending { .. }) {
            return Ok(());
        }
        let receipt = self.upload_missing(submission, state).await?;
        if let Some(receipt) = receipt.filter(|_| submission.receipt.lock().is_none()) {
            self.record_receipt(submission, receipt).await;
        }
        Ok(())
    }

    /// Returns `None` if the cluster has no record of the submission.
    pub(super) async fn look_up_submission(
        &self,
        id: SubmissionId,
        base_version: Version,
    ) -> Result<Option<SubmissionState>> {
        let request = Request::get(format!("/v1/submissions/{id}?base_version={base_version}"));
        match self.connection.request_json(request).await {
            Err(error) if error.get_api_code() == Some(ErrorCode::NotFound) => Ok(None),
            result => result.map(Some),
        }
    }

    pub(super) async fn remove_spooled(&self, submission: &Arc<SpooledSubmission>) {
        submission.wait_until_complete().await;
        let (submitter, submission) = (self.clone(), submission.clone());
        run_blocking(move || {
            submitter.spool.remove_submission(&submission);
            let spooled_bases =
                submitter.spool.list_submissions().into_iter().map(|other| other.entry.key.base_version);
            let end_version = spooled_bases.fold(submitter.rounds.get_high_water_mark(), Version::min);
            if let Err(error) = submitter.study_directory.prune_submissions(end_version) {
                tracing::warn!(%error, "cannot prune the records of old submissions");
            }
        })
        .await;
    }

    /// Returns the original receipt if `receipt` refuses `submission` as a duplicate of an earlier one of the same input.
    pub(super) async fn resolve_duplicate(&self, submission: &SpooledSubmission, receipt: Receipt) -> Receipt {
        let Some(original) = receipt.original.as_deref() else { return receipt };
        let (directory, key, id) = (self.study_directory.clone(), submission.entry.key, original.submission_id);
        let is_same_input = submission.entry.record.replaced_ids.contains(&id)
            || run_blocking(move || directory.has_fingerprint(key, id)).await;
        if !is_same_input {
            return receipt;
        }
        submission.entry.manifest.encoding.inspect(|encoding| warn_of_other_encoding(original, *encoding));
        original.clone()
    }
}
