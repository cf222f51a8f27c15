//! `moefed audit`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use moefed_client::{AuditReport, ExpertShares, SiteShare};
use moefed_platform::OsFileSystem;
use moefed_protocol::ExpertIndex;

use super::model::VersionSelector;
use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{format_list, format_table};
use crate::exit::{ExitStatus, create_error};

const SUMMARY_SITE_COUNT: usize = 3;

/// Recompute a version from its stored contributions, and show each site's share of each expert
///
/// The exit status is 1 if the recomputed weights differ from the published ones.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  moefed audit --version 5 --config admin.toml
  moefed audit --version 5 --experts 3,17 --export round-5 --config admin.toml")]
pub struct AuditCommand {
    #[command(flatten)]
    admin: AdminOptions,
    #[arg(long, value_name = "NUMBER|best|latest", default_value = "latest")]
    version: VersionSelector,
    /// List every contributor of these experts, instead of the three largest of each expert
    #[arg(long, value_delimiter = ',')]
    experts: Vec<ExpertIndex>,
    /// Also write the round's inputs and result to this directory, for recomputation elsewhere
    #[arg(long = "export", value_name = "DIR")]
    export_directory: Option<PathBuf>,
}

impl AuditCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let client = self.admin.connect(context)?.create_auditor_client()?;
        let version = self.version.resolve_version(&client).await?;
        let layout = client.get_layout().await?;
        let result = self.experts.iter().try_for_each(|expert| layout.check_expert(*expert));
        result.map_err(|error| create_error(ExitStatus::BadInput, format!("--experts: {}", error.message)))?;
        let mut report = client.audit(version).await?;
        report.experts.retain(|shares| self.experts.is_empty() || self.experts.contains(&shares.expert));
        if let Some(directory) = &self.export_directory {
            client.export_round(version, Arc::new(OsFileSystem), directory).await?;
        }
        context.print_result(&report, || {
            let packages =
                report.packages.iter().map(|(hash, sites)| format!("Package {hash}: {} submissions\n", sites.len()));
            format!("{}\n\n{}{}", self.format_shares(&report), String::from_iter(packages), format_verdict(&report))
        })?;
        Ok(if report.matches { ExitStatus::Success } else { ExitStatus::Failure })
    }

    fn format_shares(&self, report: &AuditReport) -> String {
        if self.experts.is_empty() {
            return format_table(
                ["EXPERT", "SITES", "TOKENS", "LARGEST SHARES"],
                report.experts.iter().map(summarize_expert),
            );
        }
        let rows = report.experts.iter().flat_map(|shares| {
            shares.contributors.iter().map(|site| {
                [shares.expert.to_string(), site.site.clone(), site.token_count.to_string(), format_share(site)]
            })
        });
        format_table(["EXPERT", "SITE", "TOKENS", "SHARE"], rows)
    }
}

fn format_share(site: &SiteShare) -> String {
    format!("{:.1}%", 100.0 * site.share)
}

fn summarize_expert(shares: &ExpertShares) -> [String; 4] {
    let sites = &shares.contributors;
    let token_count: u64 = sites.iter().map(|site| u64::from(site.token_count)).sum();
    let largest = sites.iter().take(SUMMARY_SITE_COUNT).map(|site| format!("{} {}", site.site, format_share(site)));
    [shares.expert.to_string(), sites.len().to_string(), token_count.to_string(), format_list(largest)]
}

fn format_verdict(report: &AuditReport) -> String {
    let source = match report.reverted_to {
        Some(version) => format!("the weights of version {version}"),
        None => format!("the merge of its {} submissions", report.submission_ids.len()),
    };
    if report.matches {
        format!("Version {} matches {source}, bit for bit.", report.version)
    } else {
        format!("Version {} DIFFERS from {source}:\n{}", report.version, report.mismatches.join("\n"))
    }
}
