//! Takes a noisy result through its charge to the cluster.
//!
//! The order is: spool, log, charge, witness, send. A crash before the charge leaves a spool that is deleted unsent. A
//! crash after it leaves one whose same bytes are sent again. So no charge is refunded, repeated or wasted.
//! Metrics have no receipt that would show whether they were sent, so they are logged after their charge.
//! Under a hold, the log and the charge wait for the release.

use std::collections::BTreeMap;

use moefed_platform::process::run_blocking;
use moefed_protocol::evaluation::{MetricReport, ReportStatus};
use moefed_protocol::privacy::{DeclaredNoise, NoisySum, PrivacyConfig};
use moefed_protocol::{ErrorCode, FeatureLevel, TokenCounts, Version};

use super::prepare::{Prepared, SpoolMode};
use super::{PreparedSubmission, Site, SubmissionInput};
use crate::evaluations::send_report;
use crate::privacy::{CAMPAIGN_STEP_COUNT, Charge, ChargeTerms, PrivacyLogEntry, Release, Withheld};
use crate::{BudgetRequest, BudgetState, Result};

impl Site {
    /// Applies the epsilon and the delta of `config` to later charges, where they are lower than the current ones.
    pub async fn lower_budget(&self, config: &PrivacyConfig) -> Result<()> {
        let (epsilon, delta) = (config.get_epsilon(), config.get_delta());
        self.submitter.budget.execute(BudgetRequest::LowerBudget { epsilon, delta }).await
    }

    /// Returns `None` between campaigns, and in a study that accepts no more charges. It sends no request.
    pub async fn plan_charge(&self, terms: ChargeTerms, identifiers: Vec<Vec<u8>>) -> Result<Option<Charge>> {
        if self.rounds.get_last_round().is_some_and(|round| round.is_read_only) {
            tracing::warn!("nothing is computed or charged, because the study is finished and backed up");
            return Ok(None);
        }
        if !self.check_package()? {
            return Ok(None);
        }
        self.submitter.budget.plan_charge(terms, self.rounds.get_root_id(), identifiers).await
    }

    /// Keeps later charges in memory until [`Self::release_charges`]. None of their results can be sent before that.
    pub async fn hold_charges(&self) -> Result<()> {
        self.submitter.budget.execute(BudgetRequest::HoldCharges).await
    }

    /// Logs the held charges and makes them durable. It sends no request.
    pub async fn release_charges(&self) -> Result<()> {
        self.submitter.budget.execute(BudgetRequest::ReleaseCharges).await
    }

    pub(super) async fn commit_charge(
        &self,
        charge: Charge,
        release: Release,
        log_entry: Option<PrivacyLogEntry>,
    ) -> Result<()> {
        self.submitter
            .budget
            .execute(BudgetRequest::CommitCharge(charge.create_commit(release, log_entry).into()))
            .await
    }

    /// Spools `input` and `statistics`, which must follow from charged noisy sums, and commits `charge`. It does not use
    /// the network, which would show when the pass ended.
    pub async fn prepare_private_step(
        &self,
        input: SubmissionInput,
        charge: Charge,
        gradient_deviation: f32,
        delta_deviation: f32,
        mut statistics: BTreeMap<String, NoisySum>,
    ) -> Result<PreparedSubmission> {
        let (max_epsilon, remaining_steps) =
            (charge.compute_max_epsilon(), CAMPAIGN_STEP_COUNT - charge.campaign.step_count);
        if self.rounds.get_last_round().is_none_or(|round| round.get_feature_level() < FeatureLevel::V5) {
            statistics.clear();
        }
        let noise = DeclaredNoise { gradient_deviation, delta_deviation, max_epsilon, remaining_steps, statistics };
        let prepared = self.submitter.prepare_input(&input, SpoolMode::PrivateStep(noise)).await?;
        if let Prepared::Spooled(submission) = &prepared.0 {
            let (spool, submission) = (self.submitter.spool.clone(), submission.clone());
            run_blocking(move || spool.persist_submission(&submission)).await?;
        }
        let entry =
            PrivacyLogEntry::new(&self.config.privacy, input.base_version, input.tokens, None, Withheld::default());
        let entry = PrivacyLogEntry { submission_id: Some(prepared.get_id()), ..entry };
        self.commit_charge(charge, Release::Submission(prepared.get_id()), Some(entry)).await.map(|()| prepared)
    }

    /// Logs a round without a step. It commits `charge`, whose noisy sums decided that.
    pub async fn skip_private_step(&self, base_version: Version, cause: String, charge: Option<Charge>) -> Result<()> {
        let withheld = Withheld { tensors: [("all tensors".into(), cause)].into(), ..Withheld::default() };
        let entry = PrivacyLogEntry::new(&self.config.privacy, base_version, TokenCounts::default(), None, withheld);
        match charge {
            Some(charge) => self.commit_charge(charge, Release::Absence, Some(entry)).await,
            None => self.append_to_privacy_log(entry).await,
        }
    }

    /// Commits `charge`, of whose noisy sums the cluster sees only that the site sends nothing.
    pub async fn charge_absence(&self, charge: Charge) -> Result<()> {
        self.commit_charge(charge, Release::Absence, None).await
    }

    /// Commits `charge` for `reports` of one version, which must follow from its noisy sums. It sends no request.
    pub async fn charge_report(&self, charge: Charge, reports: Vec<MetricReport>) -> Result<()> {
        self.commit_charge(charge, Release::Reports(reports), None).await
    }

    /// Returns the charged or held reports of the version that was evaluated last.
    pub async fn list_charged_reports(&self) -> Result<Vec<MetricReport>> {
        Ok(self.get_own_results().await?.map(|state| state.latest_reports).unwrap_or_default())
    }

    /// Returns `None` if the charged results are those of a deleted study that had this one's name.
    pub(super) async fn get_own_results(&self) -> Result<Option<BudgetState>> {
        let state = self.submitter.budget.get_state().await?;
        if state.root_id.is_some() && !self.rounds.has_position() {
            self.rounds.refresh_round().await?;
        }
        Ok(Some(state).filter(|state| state.root_id == self.rounds.get_root_id()))
    }

    /// Leaves out the held reports, and returns the status of the last. Sending one again costs nothing.
    pub async fn send_charged_reports(&self) -> Result<ReportStatus> {
        let (reports, mut status) = (
            self.get_own_results().await?.map(|state| state.charged_reports).unwrap_or_default(),
            ReportStatus::Withheld,
        );
        match self.submitter.require_witness().await {
            Err(error) if error.get_api_code() == Some(ErrorCode::Released) => return Ok(ReportStatus::Refused),
            result => result?,
        }
        for report in reports {
            match send_report(&self.connection, report).await {
                // The site can neither correct nor delete a charged report, so this error would recur at every start.
                Err(error) if error.get_api_code() == Some(ErrorCode::InvalidInput) => {
                    tracing::warn!(%error, "the cluster refuses a charged report");
                }
                result => status = result?,
            }
        }
        Ok(status)
    }
}
