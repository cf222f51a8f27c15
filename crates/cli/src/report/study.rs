//! `moefed study report`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::StreamExt;
use moefed_client::{Admin, AuditReport, ClientError};
use moefed_platform::process::get_unix_millis;
use moefed_protocol::admin::{ActionRecord, AdminAction};
use moefed_protocol::evaluation::EvaluationQuery;
use moefed_protocol::privacy::PrivacyMode;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::{ErrorCode, Hash, Version};
use serde::Serialize;

use super::html::Page;
use super::{OutputOptions, add_mode_limits, create_page, shorten_hash};
use crate::admin_options::AdminOptions;
use crate::commands::VersionSelector;
use crate::context::Context;
use crate::describe::{format_action_rows, format_list, format_optional, format_time};
use crate::exit::ExitStatus;

const RECORD_CONCURRENCY: usize = 8;

/// Write the study's report for a privacy officer: sites, modes, epsilons, code, versions, audits and actions
///
/// The exit status is 1 if an audit finds a difference.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed study report --audit latest --output study.html --config admin.toml")]
pub struct ReportCommand {
    #[command(flatten)]
    admin: AdminOptions,
    #[command(flatten)]
    output: OutputOptions,
    /// Recompute these versions, as `moefed audit` does. Each downloads all of its round's updates
    #[arg(long, value_name = "NUMBER|best|latest", value_delimiter = ',')]
    audit: Vec<VersionSelector>,
}

#[derive(Default, Serialize)]
struct SiteSummary {
    /// As the site last declared it, like `max_epsilon`.
    mode: Option<PrivacyMode>,
    /// In all of the site's studies.
    max_epsilon: Option<f64>,
    update_count: u64,
    evaluation_count: u64,
    statistics: BTreeSet<String>,
    package_hashes: BTreeSet<Option<Hash>>,
}

#[derive(Serialize)]
struct VersionSummary {
    version: Version,
    published_at_ms: Option<u64>,
    update_count: usize,
    reverted_to: Option<Version>,
    version_hash: Option<Hash>,
    /// Those of the merged updates.
    package_hashes: BTreeSet<Option<Hash>>,
}

#[derive(Default, Serialize)]
struct StudyReport {
    study: String,
    cluster_id: String,
    created_at_ms: u64,
    warnings: Vec<String>,
    version: Version,
    is_finished: bool,
    sites: BTreeMap<String, SiteSummary>,
    versions: Vec<VersionSummary>,
    audits: Vec<AuditReport>,
    /// Without the closes of rounds.
    actions: Vec<ActionRecord>,
}

impl ReportCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let mut report = self.admin.read_with_either_role(context, StudyReport::fetch).await?;
        for selector in &self.audit {
            let client = self.admin.connect(context)?.create_auditor_client()?;
            let audit = client.audit(selector.resolve_version(&client).await?).await?;
            if !audit.matches {
                let differences = audit.mismatches.join(" ");
                report
                    .warnings
                    .push(format!("Version {} differs from its recomputation. {differences}", audit.version));
            }
            report.audits.push(AuditReport { experts: Vec::new(), ..audit });
        }
        self.output.write_report(context, &report, &report.warnings, report.render_page())?;
        Ok(if report.audits.iter().all(|audit| audit.matches) { ExitStatus::Success } else { ExitStatus::Failure })
    }
}

impl StudyReport {
    async fn fetch(client: Admin) -> Result<Self> {
        let round = client.get_round().await?;
        let mut report = Self {
            study: client.get_study_name().into(),
            cluster_id: client.get_cluster_id().into(),
            created_at_ms: get_unix_millis(),
            version: round.version,
            is_finished: round.final_version.is_some(),
            actions: client.list_actions().await?,
            ..Self::default()
        };
        report.actions.retain(|record| !matches!(record.action, AdminAction::CloseRound { .. }));

        let ancestry = round.get_ancestry();
        let last_versions = ancestry.ancestors.iter().map(|ancestor| ancestor.last_version).chain([round.version]);
        let versions =
            ancestry.iterate_timelines().zip(last_versions).flat_map(|(it, last)| it.initial_version.0..=last.0);
        let fetch_record = async |version| (version, client.get_round_record(Version(version)).await);
        let mut records = futures::stream::iter(versions.skip(1)).map(fetch_record).buffered(RECORD_CONCURRENCY);
        while let Some((version, result)) = records.next().await {
            match result {
                Err(error) if error.get_api_code() == Some(ErrorCode::Released) => {
                    report.warnings.push(format!("The cluster has lost the record of version {version}."));
                }
                result => report.add_round(result?),
            }
        }

        for statistics in [false, true] {
            let query = EvaluationQuery { all_sites: true, statistics, ..EvaluationQuery::default() };
            for (site, values) in client.list_evaluations(query).await?.versions.into_iter().flat_map(|it| it.sites) {
                let summary = report.sites.entry(site).or_default();
                summary.evaluation_count += u64::from(!statistics);
                let cohort_values = values.iter().filter(|(_, value)| value.get_cohort_statistic().is_some());
                summary.statistics.extend(cohort_values.map(|(name, _)| name.clone()));
            }
        }
        report.add_declarations(&client).await?;
        Ok(report)
    }

    fn add_round(&mut self, record: RoundRecord) {
        for contribution in &record.contributions {
            let summary = self.sites.entry(contribution.site.clone()).or_default();
            summary.update_count += 1;
            summary.package_hashes.insert(contribution.package_hash);
        }
        self.versions.push(VersionSummary {
            version: record.round,
            published_at_ms: record.published_at_ms,
            update_count: record.contributions.len(),
            reverted_to: record.reverted_to,
            version_hash: record.version_hash,
            package_hashes: record.contributions.iter().map(|contribution| contribution.package_hash).collect(),
        });
    }

    async fn add_declarations(&mut self, client: &Admin) -> Result<()> {
        let declarations = match client.get_status().await {
            Err(ClientError::InvalidInput(_)) => {
                self.warnings.push("The sites' modes and epsilons are missing: they need an operator's token.".into());
                return Ok(());
            }
            result => result?.site_privacy,
        };
        for (site, summary) in &mut self.sites {
            (summary.mode, summary.max_epsilon) = declarations.get(site).map(|it| (it.mode, it.max_epsilon)).unzip();
        }
        let unbounded_count = self.sites.values().filter(|it| it.mode != Some(PrivacyMode::Differential)).count();
        if unbounded_count > 0 {
            self.warnings.push(format!(
                "{unbounded_count} of {} sites have not declared the mode \"differential\", so they may send results whose \
                 privacy loss no epsilon bounds.",
                self.sites.len()
            ));
        }
        Ok(())
    }

    fn render_page(&self) -> Page {
        let title = format!("Privacy report of study {}", self.study);
        let mut page = create_page(&title, &self.cluster_id, self.created_at_ms, &self.warnings);
        let max_epsilon = self.sites.values().filter_map(|site| site.max_epsilon).reduce(f64::max);
        if let Some(max_epsilon) = max_epsilon.filter(|_| self.warnings.is_empty()) {
            let text = format!(
                "Every contributing site declares differential privacy, and an epsilon of at most {max_epsilon}."
            );
            page.add_finding(false, &text);
        }
        let state = if self.is_finished { "finished" } else { "running" };
        page.add_paragraph(&format!(
            "The study is {state}, at version {}. Contributing sites: {}.",
            self.version,
            self.sites.len()
        ));
        let format_packages = |hashes: &BTreeSet<Option<Hash>>| {
            format_list(hashes.iter().map(|hash| hash.map_or("no package".into(), shorten_hash)))
        };

        page.add_heading("Code");
        let rows = self.actions.iter().filter_map(|record| {
            let AdminAction::PublishPackage { package, .. } = &record.action else { return None };
            let signers = format_list(package.signatures.iter().map(|signature| signature.public_key.0));
            Some([format_time(record.time_ms), record.operator.clone(), package.hash.to_string(), signers])
        });
        let empty_text = "The study has no package, so no record names the code that its sites have run.";
        page.add_table(["Published", "By", "Code hash", "Keys of the signing reviewers"], rows, empty_text);

        page.add_heading("Audits");
        let rows = self.audits.iter().map(|audit| {
            let result = if audit.matches { "Equals the recomputation, bit for bit" } else { "DIFFERS" };
            [audit.version.to_string(), audit.submission_ids.len().to_string(), result.into()]
        });
        page.add_table(
            ["Version", "Updates", "Result"],
            rows,
            "No version was recomputed for this report. --audit does that.",
        );

        page.add_heading("Sites");
        page.add_paragraph(
            "A mode and an epsilon are the site's latest declaration, which the cluster cannot verify. The epsilon covers \
             all of the site's studies. Only the site's own report has its approvals, its exclusions, its epsilon in \
             this study, and whether it has ever sent results without noise.",
        );
        let rows = self.sites.iter().map(|(name, site)| {
            let epsilon = site.max_epsilon.filter(|_| site.mode == Some(PrivacyMode::Differential));
            [
                name.clone(),
                format_optional(site.mode),
                format_optional(epsilon),
                site.update_count.to_string(),
                site.evaluation_count.to_string(),
                site.statistics.len().to_string(),
                format_packages(&site.package_hashes),
            ]
        });
        let header = ["Site", "Mode", "Epsilon", "Merged updates", "Evaluations", "Statistics", "Code hashes"];
        page.add_table(header, rows, "No site has contributed.");

        for mode in BTreeSet::from_iter(self.sites.values().filter_map(|site| site.mode)) {
            add_mode_limits(&mut page, mode);
        }

        page.add_heading("Published versions");
        let rows = self.versions.iter().map(|it| {
            let source =
                it.reverted_to.map_or(format!("Updates: {}", it.update_count), |to| format!("Weights of version {to}"));
            let time = format_optional(it.published_at_ms.map(format_time));
            [
                it.version.to_string(),
                time,
                source,
                format_packages(&it.package_hashes),
                format_optional(it.version_hash),
            ]
        });
        page.add_table(
            ["Version", "Time", "Source", "Code hashes", "Hash of the weights"],
            rows,
            "Only the imported model.",
        );

        page.add_heading("Operators' actions");
        page.add_table(["Time", "Operator", "Action"], format_action_rows(&self.actions), "None.");
        page
    }
}
