//! Decides whether a request that carries a result may leave the site.
//!
//! Invariants:
//! - Every result is in the privacy log first, and names a package that the hospital has approved.
//! - In differential mode, and wherever a manifest declares noise, the agent has charged for it and the cluster has
//!   witnessed that. The agent cannot tell whether the values really have that noise.

use moefed_client::{
    BudgetRequest, BudgetState, ClientError, LogEntry, PrivacyLogEntry, ReportLogEntry, Withheld, check_exact_release,
};
use moefed_platform::process::run_blocking;
use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::fit::FitReport;
use moefed_protocol::privacy::PrivacyDeclaration;
use moefed_protocol::{ApiError, ErrorCode, Manifest, SubmissionId, Version};
use rand::RngCore;
use serde::de::DeserializeOwned;

use super::routes::Route;
use super::{Broker, ProgramRequest, create_refusal};

pub(super) enum Release {
    None,
    Submission(Box<Manifest>),
    Evaluation(Version),
}

type Result<T> = std::result::Result<T, ClientError>;

fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    Ok(serde_json::from_slice(body).map_err(create_refusal)?)
}

fn encode_body(value: &impl serde::Serialize) -> bytes::Bytes {
    serde_json::to_vec(value).expect("wire types serialize to JSON").into()
}

fn find_step(entry: &LogEntry) -> Option<&PrivacyLogEntry> {
    if let LogEntry::Submission(step) = entry { Some(step) } else { None }
}

fn find_sent_report(entry: &LogEntry) -> Option<&ReportLogEntry> {
    if let LogEntry::Report(report @ ReportLogEntry { is_sent: true, .. }) = entry { Some(report) } else { None }
}

impl Broker {
    /// Replaces the body by what the checks have seen of it.
    pub(super) async fn admit_request(&self, request: &mut ProgramRequest) -> Result<Release> {
        let body = std::mem::take(&mut request.body);
        let release;
        (request.body, release) = match request.route {
            Route::Round | Route::LatestVersion | Route::Weights | Route::Read => (Default::default(), Release::None),
            Route::LinkTest => {
                let mut random_bytes = vec![0; body.len()];
                rand::rng().fill_bytes(&mut random_bytes);
                (random_bytes.into(), Release::None)
            }
            Route::Begin => {
                let manifest = self.admit_manifest(parse_body(&body)?).await?;
                (encode_body(&manifest), Release::Submission(manifest.into()))
            }
            Route::Chunk(id) => self.check_submission(id).await.map(|()| (body, Release::None))?,
            Route::SubmissionState(id) => {
                self.check_submission(id).await.map(|()| (Default::default(), Release::None))?
            }
            Route::EarlyChunk(nonce) => {
                self.check_exact_release("deltas without noise")?;
                self.check_logged(|entry| find_step(entry).is_some_and(|step| step.nonce == Some(nonce))).await?;
                (body, Release::None)
            }
            Route::Metrics => {
                let report: MetricReport = parse_body(&body)?;
                self.check_metrics(&report).await?;
                let release =
                    if report.has_cohort_statistics() { Release::None } else { Release::Evaluation(report.version) };
                (encode_body(&report), release)
            }
            Route::Fit => {
                let report = parse_body(&body)?;
                self.check_fit(&report).await.map(|()| (encode_body(&report), Release::None))?
            }
        };
        Ok(release)
    }

    fn check_exact_release(&self, subject: &str) -> Result<()> {
        Ok(check_exact_release(&self.config.privacy, subject).map_err(create_refusal)?)
    }

    /// Returns whether `is_paid` holds of the durable charges, which the cluster has then witnessed.
    async fn is_charged(&self, is_paid: impl FnOnce(&BudgetState) -> bool) -> Result<bool> {
        let service = self.budget.get_service()?;
        let state = service.get_state().await?;
        if !is_paid(&state) {
            return Ok(false);
        }
        if !state.is_witnessed {
            service.execute(BudgetRequest::RequireWitness).await?;
        }
        Ok(true)
    }

    async fn check_logged(&self, is_match: impl Fn(&LogEntry) -> bool) -> Result<()> {
        if self.budget.has_logged(is_match).await? {
            return Ok(());
        }
        // For a submission whose entry the hospital has removed, the client then repeats the begin, which logs it.
        Err(ApiError { code: ErrorCode::NotFound, ..create_refusal("the privacy log does not list it") }.into())
    }

    async fn check_submission(&self, id: SubmissionId) -> Result<()> {
        if !self.is_charged(|state| state.charged_submissions.contains(&id)).await? {
            self.check_exact_release("deltas without a charge")?;
        }
        self.check_logged(|entry| find_step(entry).is_some_and(|step| step.submission_id == Some(id))).await
    }

    async fn admit_manifest(&self, mut manifest: Manifest) -> Result<Manifest> {
        if (&manifest.cluster_id, &manifest.site) != (&self.study_id, &self.config.site) {
            return Err(create_refusal("the manifest is of another study or site").into());
        }
        let id = manifest.compute_id();
        let is_charged = self.is_charged(|state| state.charged_submissions.contains(&id)).await?;
        if !is_charged || manifest.get_noise().is_none() {
            self.check_exact_release("deltas without noise and a charge")?;
        }
        if !is_charged && manifest.get_noise().is_some() {
            return Err(create_refusal("the manifest declares noise, but has no charge").into());
        }
        self.check_package(&manifest).await?;
        let noise = manifest.privacy.take().and_then(|declaration| declaration.noise);
        manifest.privacy = Some(PrivacyDeclaration { mode: self.config.privacy.get_mode(), noise });

        let Manifest { base_version, tokens, .. } = &manifest;
        let is_match = |step: &PrivacyLogEntry| {
            (step.submission_id, step.base_version, &step.tokens) == (Some(id), *base_version, tokens)
        };
        if !self.budget.has_logged(|entry| find_step(entry).is_some_and(is_match)).await? {
            let entry =
                PrivacyLogEntry::new(&self.config.privacy, *base_version, tokens.clone(), None, Withheld::default());
            let entry = PrivacyLogEntry { submission_id: Some(id), ..entry };
            self.call_budget(BudgetRequest::AppendToLog(Box::new(entry.into()))).await?;
        }
        Ok(manifest)
    }

    /// A program resumes the spool of the study's previous package, unless that has lost its approval.
    async fn check_package(&self, manifest: &Manifest) -> Result<()> {
        if manifest.package_hash == Some(self.package_hash) {
            return Ok(());
        }
        let approvals = self.approvals.clone();
        let approvals = run_blocking(move || approvals.list_approvals()).await?;
        if approvals.iter().any(|it| it.study == self.study_identity && Some(it.package_hash) == manifest.package_hash)
        {
            return Ok(());
        }
        // The client discards a spool after this code.
        Err(ApiError { code: ErrorCode::InvalidInput, ..create_refusal("the manifest names no approved package") }
            .into())
    }

    async fn check_metrics(&self, report: &MetricReport) -> Result<()> {
        let is_paid = |state: &BudgetState| {
            state.charged_reports.contains(report)
                || (report.has_cohort_statistics() && state.charged_statistics.covers_report(report))
        };
        if self.is_charged(is_paid).await? {
            return Ok(());
        }
        self.check_exact_release("exact metrics")?;
        self.check_logged(|entry| find_sent_report(entry).is_some_and(|logged| logged.report == *report)).await
    }

    async fn check_fit(&self, report: &FitReport) -> Result<()> {
        if !self.is_charged(|_| self.budget.has_released_charge()).await? {
            self.check_exact_release("an error share without a charge")?;
        }
        let is_match = |logged: &ReportLogEntry| {
            (logged.report.version, logged.report.record_count) == (report.version, report.record_count)
                && logged.report.metrics.contains_key("error_share")
        };
        self.check_logged(|entry| find_sent_report(entry).is_some_and(is_match)).await
    }
}
