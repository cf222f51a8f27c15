//! Decides what becomes of an input that the site has seen before, and of the spool after a restart.
//!
//! A repeated input gets its stored receipt, unless that is a refusal whose cause has ended, or a restore has discarded
//! it and the current timeline must give its own verdict. It is encoded again if its
//! spool is damaged or no longer is what the caller asks for. Only the latest input for a base is resumed.

use std::sync::Arc;

use moefed_platform::process::{run_blocking, run_compute};
use moefed_protocol::api::{RoundInfo, SubmissionState};
use moefed_protocol::magnitude::OutlierMeasure;
use moefed_protocol::{Ancestry, Encoding, ErrorCode, Receipt, RefusalReason, Version};

use super::SubmissionInput;
use super::prepare::Prepared;
use super::spool::SpooledSubmission;
use super::state_directory::StateDirectory;
use super::submissions::{InputKey, InputRecord};
use super::submitter::Submitter;
use crate::{ClientError, Result};

pub(super) enum InputLookup {
    Found(Prepared),
    /// The input must be encoded. The record is that of an earlier submission of it, which may have been committed.
    Missing(Option<InputRecord>),
}

pub(super) fn warn_of_other_encoding(receipt: &Receipt, requested: Encoding) {
    if let Some(counted) = receipt.encoding.filter(|counted| *counted != requested && receipt.round.is_some()) {
        let [counted, requested] = [counted, requested].map(|encoding| serde_json::json!(encoding));
        tracing::warn!("these deltas already count with the encoding {counted}, so they are not sent as {requested}");
    }
}

pub(super) fn is_base_usable(base_version: Version, round: &RoundInfo) -> bool {
    round.final_version.is_none()
        && base_version >= round.republished_version.max(round.first_version)
        && round.version.0.saturating_sub(base_version.0) <= round.settings.max_staleness
}

/// Returns whether the cluster could now accept `input`, which it has refused with `refusal`.
fn has_refusal_cause_ended(refusal: &Receipt, input: &SubmissionInput, round: &RoundInfo) -> bool {
    let settings = &round.settings;
    is_base_usable(input.base_version, round)
        && match refusal.reason {
            Some(RefusalReason::StudyFinished) => true,
            Some(RefusalReason::ReservedExpert) => {
                input.tokens.iterate_experts().all(|expert| !round.excluded_experts.contains(&expert))
            }
            Some(RefusalReason::Outlier) => refusal.outlier.as_ref().is_some_and(|outlier| {
                let factor = match outlier.measure {
                    OutlierMeasure::TokenCount => settings.outlier_count_factor,
                    OutlierMeasure::Rms | OutlierMeasure::GroupRms => settings.outlier_rms_factor,
                };
                // A factor of 0 disables its check.
                factor.is_some_and(|factor| factor == 0.0 || factor > outlier.factor)
            }),
            _ => false,
        }
}

/// Returns whether the current timeline would answer with `receipt`. A `stale_base` that names no timeline may be the
/// verdict of a restore that another has undone.
fn is_current_verdict(receipt: &Receipt, ancestry: &Ancestry) -> bool {
    let may_be_undone = (receipt.timeline, receipt.reason) == (None, Some(RefusalReason::StaleBase))
        && receipt.base_version < ancestry.current.initial_version;
    ancestry.has_receipt(receipt) && !may_be_undone
}

impl Submitter {
    /// Returns the directories that may have the records of inputs for `base_version`.
    pub(super) fn list_input_directories(&self, base_version: Version) -> Vec<StateDirectory> {
        let others = self.other_study_directories.iter().filter(|_| base_version < self.rounds.get_first_version());
        others.chain([&self.study_directory]).cloned().collect()
    }

    pub(super) async fn look_up_input(&self, key: InputKey, input: &SubmissionInput) -> Result<InputLookup> {
        let (directories, mut spooled) =
            (self.list_input_directories(key.base_version), self.spool.find_submission(key));
        let read_records = move || {
            let records: Result<Vec<_>> =
                directories.iter().map(|directory| directory.read_input_with_receipt(key)).collect();
            Ok::<_, ClientError>(
                records?.into_iter().find(|records| records.1.is_some() || records.0.is_some()).unwrap_or_default(),
            )
        };
        let (record, mut stored_receipt) = run_blocking(read_records).await?;
        if let Some(stored) = stored_receipt.clone() {
            warn_of_other_encoding(&stored, input.encoding);
            if key.base_version < self.rounds.get_first_version() {
                return Ok(InputLookup::Found(Prepared::Decided(stored)));
            }
            let round = match self.rounds.try_refresh_round().await {
                // A site keeps its receipts after its account is suspended, and after their study.
                Err(ClientError::Api(_)) => None,
                Err(ClientError::StudyReplaced(first_version)) if key.base_version < first_version => None,
                result => result?,
            };
            let (is_settled, is_current) =
                (self.is_settled(&stored), is_current_verdict(&stored, &self.rounds.get_ancestry()));
            if let Some(spooled) = spooled.take_if(|_| is_settled || !is_current) {
                self.remove_spooled(&spooled).await;
            }
            if !is_current {
                let directory = self.study_directory.clone();
                run_blocking(move || directory.retire_receipt(key, &stored)).await?;
                stored_receipt = None;
            } else if is_settled || round.is_none() {
                if round.is_none() {
                    tracing::warn!(
                        "the cluster does not confirm the stored receipt; a restore may have discarded its round"
                    );
                }
                if round.is_some_and(|round| has_refusal_cause_ended(&stored, input, &round))
                    && self.release_refused_input(key, stored.clone()).await?
                {
                    return Ok(InputLookup::Missing(None));
                }
                return Ok(InputLookup::Found(Prepared::Decided(stored)));
            }
        }
        let Some(spooled) = spooled else { return Ok(InputLookup::Missing(record)) };
        let is_as_requested = spooled.entry.manifest.encoding.is_none_or(|encoding| encoding == input.encoding)
            && !spooled.entry.has_lower_floors(self.config.privacy.get_floors());
        let reader = spooled.clone();
        if (is_as_requested || stored_receipt.is_some()) && run_compute(move || reader.has_intact_chunks()).await {
            self.record_latest_input(key).await?;
            self.announce_submission(&spooled);
            return Ok(InputLookup::Found(Prepared::Spooled(spooled)));
        }
        Ok(InputLookup::Missing(Some(spooled.entry.record.clone())))
    }

    /// Returns false if another input counts for the base, so that a new id would only be refused as a duplicate.
    async fn release_refused_input(&self, key: InputKey, refusal: Receipt) -> Result<bool> {
        let directory = self.study_directory.clone();
        run_blocking(move || {
            let is_counted =
                |other: &Receipt| other.base_version == key.base_version && other.get_counted_round().is_some();
            if directory.list_stored_receipts()?.iter().any(is_counted) {
                return Ok(false);
            }
            directory.release_input(key, &refusal).map(|()| true)
        })
        .await
    }

    /// Records that `key` replaces the other inputs for its base, if there are any.
    pub(super) async fn record_latest_input(&self, key: InputKey) -> Result<()> {
        let mut spooled_keys = self.spool.list_submissions().into_iter().map(|submission| submission.entry.key);
        let has_other_input = spooled_keys.any(|other| other.base_version == key.base_version && other != key);
        let directory = self.study_directory.clone();
        run_blocking(move || {
            if has_other_input || directory.is_input_replaced(key)? {
                directory.write_latest_input(key)
            } else {
                Ok(())
            }
        })
        .await
    }

    pub async fn resume_submissions(&self) -> Result<Vec<Receipt>> {
        let (mut submissions, mut receipts) = (Vec::new(), Vec::new());
        for submission in self.spool.list_submissions().into_iter().filter(|it| it.receipt.lock().is_none()) {
            if self.is_held(submission.get_id()).await? {
                continue;
            }
            let (directory, key) = (self.study_directory.clone(), submission.entry.key);
            submissions.push((submission, run_blocking(move || directory.is_input_replaced(key)).await?));
        }
        submissions.sort_by_key(|(submission, is_replaced)| (submission.entry.key.base_version, *is_replaced));
        for (submission, is_replaced) in submissions {
            self.announce_submission(&submission);
            match self.resume_submission(&submission, is_replaced).await {
                Err(error @ ClientError::SpoolDamaged(_)) => {
                    tracing::warn!(%error, base_version = %submission.entry.key.base_version, "cannot resume a submission");
                    self.remove_spooled(&submission).await;
                }
                // The study is read-only, or its receipts of this base are lost. The spool stays for a later verdict.
                Err(error) if error.get_api_code() == Some(ErrorCode::Released) => {
                    tracing::warn!(%error, submission_id = %submission.get_id(), "a spooled submission has no verdict");
                }
                result => receipts.extend(result?),
            }
        }
        Ok(receipts)
    }

    /// Returns `None` if `submission` must not be committed, and the cluster has no verdict on it.
    async fn resume_submission(
        &self,
        submission: &Arc<SpooledSubmission>,
        is_replaced: bool,
    ) -> Result<Option<Receipt>> {
        let (submission_id, base_version) = (submission.get_id(), submission.entry.key.base_version);
        let (state, cause) = if submission.entry.has_lower_floors(self.config.privacy.get_floors()) {
            (self.look_up_submission(submission_id, base_version).await?, "the kit's privacy floors have been raised")
        } else if is_replaced {
            self.check_charge(submission).await?;
            (Some(self.begin_submission(submission).await?), "a later input for its base has replaced it")
        } else {
            return self.upload_submission(submission.clone()).await.map(Some);
        };
        if let Some(SubmissionState::Decided { receipt, .. }) = state {
            return Ok(Some(self.record_receipt(submission, receipt).await));
        }
        tracing::warn!(%submission_id, %base_version, "a spooled submission is not resumed, because {cause}");
        Ok(None)
    }
}
