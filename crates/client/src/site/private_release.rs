//! Takes a noisy result through its charge to the cluster.
//!
//! The order is: spool, log, charge, witness, send. A crash before the charge leaves a spool that is deleted unsent. A
//! crash after it leaves one whose same bytes are sent again. So no charge is refunded, repeated or wasted.
//! Metrics have no receipt that would show whether they were sent, so they are logged after their charge.
//! Under a hold, the log and the charge wait for the release.

use std::collections::{BTreeMap, BTreeSet};

use moefed_platform::process::{get_unix_millis, run_blocking};
use moefed_protocol::evaluation::{MetricReport, ReportStatus, check_metric_count};
use moefed_protocol::privacy::{DeclaredNoise, NoisySum, PrivacyConfig};
use moefed_protocol::{ErrorCode, FeatureLevel, TokenCounts, Version};

use super::prepare::{Prepared, SpoolMode};
use super::{PreparedSubmission, Site, SubmissionInput};
use crate::Result;
use crate::evaluations::send_report;
use crate::privacy::budgets::Release;
use crate::privacy::log::{LOG_FILE, LOG_FORMAT, has_sent_report};
use crate::privacy::{CAMPAIGN_STEP_COUNT, Charge, ChargeTerms, PrivacyLogEntry, ReportLogEntry, Withheld};

impl Site {
    /// Applies the epsilon and the delta of `config` to later charges, where they are lower than the current ones.
    pub fn lower_budget(&self, config: &PrivacyConfig) {
        self.submitter.budgets.lock().lower_budget(config);
    }

    /// Returns `None` between campaigns, and in a study that accepts no more charges. It sends no request.
    pub async fn plan_charge(&self, terms: ChargeTerms, identifiers: Vec<Vec<u8>>) -> Result<Option<Charge>> {
        if self.rounds.get_last_round().is_some_and(|round| round.is_read_only) {
            tracing::warn!("nothing is computed or charged, because the study is finished and backed up");
            return Ok(None);
        }
        let budgets = self.submitter.budgets.clone();
        run_blocking(move || budgets.lock().plan_charge(terms, &identifiers)).await
    }

    /// Keeps later charges in memory until [`Self::release_charges`]. None of their results can be sent before that.
    pub fn hold_charges(&self) {
        self.submitter.budgets.lock().is_holding = true;
    }

    /// Logs the held charges and makes them durable. It sends no request.
    pub async fn release_charges(&self) -> Result<()> {
        let budgets = self.submitter.budgets.clone();
        let (entries, reports) = {
            let budgets = budgets.lock();
            let mut reports = budgets.list_latest_reports().to_vec();
            reports.retain(|report| !budgets.list_charged_reports().contains(report));
            (budgets.held_log_entries.clone(), reports)
        };
        for entry in entries {
            self.append_to_privacy_log(entry).await?;
            budgets.lock().held_log_entries.remove(0);
        }
        run_blocking(move || budgets.lock().release_charges()).await?;
        self.log_charged_reports(&reports).await
    }

    async fn log_step(&self, entry: PrivacyLogEntry) -> Result<()> {
        if !self.submitter.budgets.lock().is_holding {
            return self.append_to_privacy_log(entry).await;
        }
        self.submitter.budgets.lock().held_log_entries.push(entry);
        Ok(())
    }

    async fn commit_charge(&self, charge: Charge, release: Release) -> Result<()> {
        let budgets = self.submitter.budgets.clone();
        run_blocking(move || budgets.lock().commit_charge(charge, release)).await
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
        let (max_epsilon, submission_id) = (Some(max_epsilon), Some(prepared.get_id()));
        self.log_step(PrivacyLogEntry { max_epsilon, submission_id, ..entry }).await?;
        self.commit_charge(charge, Release::Submission(prepared.get_id())).await.map(|()| prepared)
    }

    /// Logs a round without a step. It commits `charge`, whose noisy sums decided that.
    pub async fn skip_private_step(&self, base_version: Version, cause: String, charge: Option<Charge>) -> Result<()> {
        let withheld = Withheld { tensors: [("all tensors".into(), cause)].into(), ..Withheld::default() };
        let entry = PrivacyLogEntry::new(&self.config.privacy, base_version, TokenCounts::default(), None, withheld);
        let max_epsilon = charge.as_ref().map(Charge::compute_max_epsilon);
        self.log_step(PrivacyLogEntry { max_epsilon, ..entry }).await?;
        let Some(charge) = charge else { return Ok(()) };
        self.charge_absence(charge).await
    }

    /// Commits `charge`, of whose noisy sums the cluster sees only that the site sends nothing.
    pub async fn charge_absence(&self, charge: Charge) -> Result<()> {
        self.commit_charge(charge, Release::Absence).await
    }

    /// Commits `charge` for `reports` of one version, which must follow from its noisy sums. It sends no request.
    pub async fn charge_report(&self, charge: Charge, reports: Vec<MetricReport>) -> Result<()> {
        reports.iter().try_for_each(MetricReport::validate)?;
        let mut earlier_reports = self.list_charged_reports();
        earlier_reports.retain(|earlier| reports.iter().any(|report| report.version == earlier.version));
        let names = earlier_reports.iter().chain(&reports).flat_map(|report| report.metrics.keys());
        check_metric_count(BTreeSet::from_iter(names).len())?;
        self.commit_charge(charge, Release::Reports(reports.clone())).await?;
        let is_holding = self.submitter.budgets.lock().is_holding;
        if is_holding { Ok(()) } else { self.log_charged_reports(&reports).await }
    }

    /// Appends those of `reports` that the log lacks.
    async fn log_charged_reports(&self, reports: &[MetricReport]) -> Result<()> {
        let max_epsilon = Some(self.submitter.budgets.lock().compute_max_epsilon());
        for report in reports {
            let (directory, searched_report) = (self.submitter.directory.clone(), report.clone());
            let search_log = move || {
                directory
                    .access_path(LOG_FILE, |file_system, path| has_sent_report(file_system, path, &searched_report))
            };
            if run_blocking(search_log).await? {
                continue;
            }
            let entry = ReportLogEntry {
                unix_ms: get_unix_millis(),
                format: LOG_FORMAT,
                mode: Some(self.config.privacy.get_mode()),
                max_epsilon,
                report: report.clone(),
                routing: Vec::new(),
                min_records: 0,
                is_sent: true,
            };
            self.append_to_privacy_log(entry).await?;
        }
        Ok(())
    }

    /// Returns the charged or held reports of the version that was evaluated last.
    pub fn list_charged_reports(&self) -> Vec<MetricReport> {
        self.submitter.budgets.lock().list_latest_reports().to_vec()
    }

    /// Leaves out the held reports, and returns the status of the last. Sending one again costs nothing.
    pub async fn send_charged_reports(&self) -> Result<ReportStatus> {
        let (reports, mut status) =
            (self.submitter.budgets.lock().list_charged_reports().to_vec(), ReportStatus::Withheld);
        match self.submitter.require_witness().await {
            Err(error) if error.get_api_code() == Some(ErrorCode::Released) => return Ok(ReportStatus::Refused),
            result => result?,
        }
        self.log_charged_reports(&reports).await?;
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
