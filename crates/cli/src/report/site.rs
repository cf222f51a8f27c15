//! `moefed site report`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use moefed_client::{
    BudgetSummary, ClientOptions, ListedReceipt, PrivacyLog, PrivacyLogEntry, PrivacyLogSummary, PrivacySettings,
    ReportLogEntry, fetch_receipts, read_budget_summary, read_privacy_log, read_receipts,
};
use moefed_package::{ApprovalAction, ApprovalEvent, Approvals, FailureLogs};
use moefed_platform::OsFileSystem;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::{ErrorCode, Receipt, SubmissionId, Version};
use serde::Serialize;

use super::html::Page;
use super::{OutputOptions, add_mode_limits, create_page, shorten_hash};
use crate::context::Context;
use crate::describe::{format_list, format_optional, format_time, format_variant};
use crate::exit::{ExitStatus, get_exit_status};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// One line of the privacy log that sent something.
#[derive(Serialize)]
struct Release {
    time_ms: u64,
    study: String,
    version: Version,
    contents: String,
    /// Of all releases up to this one. `None` for a release without noise.
    max_epsilon: Option<f64>,
    submission_id: Option<SubmissionId>,
    /// It names the package that produced the update.
    receipt: Option<Receipt>,
}

impl From<&PrivacyLogEntry> for Release {
    fn from(entry: &PrivacyLogEntry) -> Self {
        let PrivacyLogEntry { unix_ms: time_ms, base_version: version, max_epsilon, submission_id, .. } = *entry;
        let contents = format!("Model update (experts: {})", entry.tokens.0.len());
        Self { time_ms, study: entry.study.clone(), version, contents, max_epsilon, submission_id, receipt: None }
    }
}

impl From<&ReportLogEntry> for Release {
    fn from(entry: &ReportLogEntry) -> Self {
        let kind = if entry.report.has_cohort_statistics() { "Statistics" } else { "Metrics" };
        Self {
            time_ms: entry.unix_ms,
            study: entry.study.clone(),
            version: entry.report.version,
            contents: format!("{kind}: {}", format_list(entry.report.metrics.keys())),
            max_epsilon: entry.max_epsilon,
            submission_id: None,
            receipt: None,
        }
    }
}

/// The site's record of one study against the ledger's.
#[derive(Debug, Default, PartialEq, Serialize)]
struct Comparison {
    /// Why the ledger could not be read.
    error: Option<String>,
    /// The ledger's acknowledged submissions that the site's log or receipts have.
    matching_count: usize,
    /// Those that are older than the entries that the log still lists.
    unverified_count: usize,
    /// The ledger has acknowledged them in the site's name, and the site has no record of them.
    unknown_submissions: Vec<SubmissionId>,
    /// The site's receipts say that the model has them, and the ledger's do not.
    missing_submissions: Vec<SubmissionId>,
}

impl Comparison {
    fn has_differences(&self) -> bool {
        !(self.unknown_submissions.is_empty() && self.missing_submissions.is_empty())
    }
}

fn compare_receipts(log: &PrivacyLog, study: &str, own: &[ListedReceipt], ledger: &[ListedReceipt]) -> Comparison {
    let entries = log.entries.iter().filter(|entry| entry.study == study);
    let own_ids = own.iter().map(|it| it.receipt.submission_id);
    let known_ids = BTreeSet::from_iter(entries.clone().filter_map(|entry| entry.submission_id).chain(own_ids));
    // An entry of a release before 0.3.1 does not identify its submission.
    let unidentified =
        entries.clone().filter(|it| it.nonce.is_none() && it.submission_id.is_none() && !it.tokens.0.is_empty());
    let unidentified_bases = BTreeSet::from_iter(unidentified.map(|entry| entry.base_version));
    let first_listed_base = entries.map(|entry| entry.base_version).min().unwrap_or(Version(u64::MAX));
    let mut comparison = Comparison::default();
    for Receipt { submission_id, base_version, .. } in
        ledger.iter().map(|it| &it.receipt).filter(|it| it.round.is_some())
    {
        if known_ids.contains(submission_id) {
            comparison.matching_count += 1;
        } else if unidentified_bases.contains(base_version)
            || log.summary.is_some() && *base_version < first_listed_base
        {
            comparison.unverified_count += 1;
        } else {
            comparison.unknown_submissions.push(*submission_id);
        }
    }
    let rounds = BTreeSet::from_iter(ledger.iter().map(|it| (it.receipt.submission_id, it.receipt.round)));
    let counted = own.iter().filter(|it| it.is_in_model && it.receipt.round.is_some()).map(|it| &it.receipt);
    let missing = counted.filter(|receipt| !rounds.contains(&(receipt.submission_id, receipt.round)));
    Comparison { missing_submissions: missing.map(|receipt| receipt.submission_id).collect(), ..comparison }
}

#[derive(Serialize)]
struct SiteReport {
    site: String,
    cluster_id: String,
    created_at_ms: u64,
    warnings: Vec<String>,
    privacy: PrivacySettings,
    #[serde(flatten)]
    budgets: BudgetSummary,
    has_exact_release: bool,
    /// When the hospital has released the output of a run that failed on its patients.
    shared_log_times_ms: Vec<u64>,
    approvals: Vec<ApprovalEvent>,
    /// By study.
    comparisons: BTreeMap<String, Comparison>,
    earlier_releases: Option<PrivacyLogSummary>,
    releases: Vec<Release>,
}

pub async fn write_site_report(context: &Context, config: SiteConfig, output: &OutputOptions) -> Result<ExitStatus> {
    let PrivacyLog { entries, reports, .. } = read_privacy_log(&config, &OsFileSystem)?;
    let logged_studies = entries.into_iter().map(|it| it.study).chain(reports.into_iter().map(|it| it.study));
    let logged_studies = BTreeSet::from_iter(logged_studies);
    let options = ClientOptions { timeout: context.timeout.unwrap_or(DEFAULT_TIMEOUT), ..ClientOptions::default() };
    // A running site logs a submission before the ledger has it, and stores its receipt afterwards. Reading the receipts,
    // the ledger and the log in this order therefore finds no difference that is only a delay.
    let mut receipts = BTreeMap::new();
    for study in &logged_studies | &[config.get_study().to_owned()].into() {
        let config = SiteConfig { study: Some(study.clone()), ..config.clone() };
        let own = read_receipts(&config, Arc::new(OsFileSystem))?;
        receipts.insert(study, (own, fetch_receipts(&config, options.clone()).await));
    }
    let (log, mut budgets) =
        (read_privacy_log(&config, &OsFileSystem)?, read_budget_summary(&config, Arc::new(OsFileSystem))?);
    let mut releases = Vec::from_iter(log.entries.iter().filter(|entry| !entry.tokens.0.is_empty()).map(Release::from));
    releases.extend(log.reports.iter().filter(|entry| entry.is_sent).map(Release::from));
    releases.sort_by_key(|release| release.time_ms);

    let (mut comparisons, mut receipts_by_id, mut status) = (BTreeMap::new(), BTreeMap::new(), ExitStatus::Success);
    let mut epsilons = Vec::from_iter(log.entries.iter().map(|entry| entry.max_epsilon));
    for (study, (mut own, ledger)) in receipts {
        let comparison = match ledger {
            Ok((ledger, ancestry)) => {
                // The site may not have seen the last restore yet.
                own = own.into_iter().map(|listed| ListedReceipt::new(listed.receipt, &ancestry)).collect();
                let comparison = compare_receipts(&log, &study, &own, &ledger);
                own.extend(ledger);
                comparison
            }
            Err(error) => {
                let comparison = Comparison { error: Some(error.to_string()), ..Comparison::default() };
                // The cluster forbids the receipts of a study that is deleted, or that the site is not in.
                if error.get_api_code() != Some(ErrorCode::Forbidden) {
                    status = get_exit_status(&error.into());
                } else if !(logged_studies.is_empty() || logged_studies.contains(&study)) {
                    continue;
                }
                comparison
            }
        };
        epsilons.extend(own.iter().map(|listed| listed.receipt.max_epsilon));
        receipts_by_id.extend(own.into_iter().map(|listed| (listed.receipt.submission_id, listed.receipt)));
        comparisons.insert(study, comparison);
    }
    releases.iter_mut().for_each(|it| it.receipt = it.submission_id.and_then(|id| receipts_by_id.get(&id).cloned()));
    // The log and the receipts still have the charges that a lost or rolled-back record of the budgets lacks.
    epsilons.extend(releases.iter().map(|release| release.max_epsilon));
    budgets.max_epsilon = epsilons.into_iter().flatten().fold(budgets.max_epsilon, f64::max);

    let shared_logs = FailureLogs::new(&config, Arc::new(OsFileSystem)).list_releases()?;
    let mut report = SiteReport {
        created_at_ms: get_unix_millis(),
        warnings: Vec::new(),
        privacy: PrivacySettings::from(&config.privacy),
        budgets,
        has_exact_release: log.has_exact_release(),
        shared_log_times_ms: shared_logs.iter().map(|log| log.time_ms).collect(),
        approvals: Approvals::new(&config, Arc::new(OsFileSystem)).list_events()?,
        comparisons,
        earlier_releases: log.summary,
        releases,
        site: config.site,
        cluster_id: config.cluster_id,
    };
    report.warnings = report.list_warnings();
    output.write_report(context, &report, &report.warnings, report.render_page())?;
    Ok(if report.comparisons.values().any(Comparison::has_differences) { ExitStatus::Failure } else { status })
}

impl SiteReport {
    fn list_warnings(&self) -> Vec<String> {
        let mut warnings = Vec::from_iter(self.has_exact_release.then(|| {
            "No epsilon bounds the patients' privacy loss, because the site has sent results without differential privacy.".into()
        }));
        if !self.shared_log_times_ms.is_empty() {
            let times = format_list(self.shared_log_times_ms.iter().copied().map(format_time));
            warnings.push(format!("The hospital has released error logs, which no epsilon covers, at: {times}"));
        }
        for (study, Comparison { error, unknown_submissions, missing_submissions, .. }) in &self.comparisons {
            warnings
                .extend(error.iter().map(|error| format!("Study {study} was not compared with the ledger: {error}")));
            if !unknown_submissions.is_empty() {
                warnings.push(format!(
                    "The ledger of study {study} has updates in this site's name that the site has no record of. Another \
                     machine may have the site's token, or the site's records are incomplete: {}",
                    format_list(unknown_submissions)
                ));
            }
            if !missing_submissions.is_empty() {
                let ids = format_list(missing_submissions);
                warnings.push(format!("The ledger of study {study} contradicts the site's receipts for: {ids}"));
            }
        }
        warnings
    }

    fn render_page(&self) -> Page {
        let title = format!("Privacy report of site {}", self.site);
        let mut page = create_page(&title, &self.cluster_id, self.created_at_ms, &self.warnings);
        let (BudgetSummary { max_epsilon, study_epsilons, excluded_patient_count }, delta) =
            (&self.budgets, self.privacy.delta);
        if self.warnings.is_empty() {
            let text = format!(
                "No patient has spent more than epsilon {max_epsilon} at delta {delta:e}, and the site's records agree with the ledger."
            );
            page.add_finding(false, &text);
        }

        page.add_heading("Privacy budget");
        page.add_paragraph(&format!("{} Patients who are excluded: {excluded_patient_count}.", self.privacy));
        let rows = study_epsilons.iter().map(|(study, epsilon)| [study.clone(), epsilon.to_string()]);
        let rows =
            rows.chain((!study_epsilons.is_empty()).then(|| ["All studies together".into(), max_epsilon.to_string()]));
        let title = if self.has_exact_release {
            "Epsilon of the results with noise only"
        } else {
            "Highest epsilon of any patient"
        };
        page.add_table(["Study", title], rows, "Nothing has been charged.");
        if study_epsilons.len() > 1 {
            page.add_paragraph("Epsilons combine to less than their sum.");
        }

        page.add_heading("Approvals of code");
        let rows = self.approvals.iter().map(|event| {
            let decision = match &event.action {
                ApprovalAction::Approved { max_epsilon } => format!("Approved, up to epsilon {max_epsilon}"),
                ApprovalAction::Signed { max_epsilon, reviewer } => {
                    format!("Signed by {reviewer}, up to epsilon {max_epsilon}")
                }
                ApprovalAction::Withdrawn => "Withdrawn".into(),
            };
            [format_time(event.time_ms), event.study.clone(), decision, event.package_hash.to_string()]
        });
        let empty_text = "None. Any code that has run here was installed without a package, and no record names it.";
        page.add_table(["Time", "Study", "Decision", "Code hash"], rows, empty_text);

        page.add_heading("The site's records against the cluster's ledger");
        let rows = self.comparisons.iter().map(|(study, it)| {
            let counts =
                [it.matching_count, it.unknown_submissions.len(), it.missing_submissions.len(), it.unverified_count];
            let [matching, unknown, missing, unverified] =
                counts.map(|count| if it.error.is_some() { "not compared".into() } else { count.to_string() });
            [study.clone(), matching, unknown, missing, unverified]
        });
        page.add_table(
            ["Study", "Updates in both", "Only in the ledger", "Only at the site", "Too old to compare"],
            rows,
            "",
        );
        page.add_paragraph("Only an auditor can recompute the published model. That result is in the study's report.");

        add_mode_limits(&mut page, self.privacy.mode);

        page.add_heading("What has left the site");
        if let Some(PrivacyLogSummary { entry_count, last_unix_ms, .. }) = self.earlier_releases {
            page.add_paragraph(&format!(
                "The log has only totals of its {entry_count} entries up to {}.",
                format_time(last_unix_ms)
            ));
        }
        let rows = self.releases.iter().map(|release| {
            let verdict = release.receipt.as_ref().map(|receipt| format_variant(receipt.status));
            let package_hash = release.receipt.as_ref().and_then(|receipt| receipt.package_hash);
            [
                format_time(release.time_ms),
                release.study.clone(),
                release.version.to_string(),
                release.contents.clone(),
                release.max_epsilon.map_or("no noise".into(), |epsilon| epsilon.to_string()),
                format_optional(verdict.or(release.submission_id.map(|_| "no receipt".into()))),
                format_optional(package_hash.map(shorten_hash)),
            ]
        });
        page.add_table(
            ["Time", "Study", "Version", "Contents", "Epsilon so far", "Verdict", "Code hash"],
            rows,
            "Nothing.",
        );
        page
    }
}
