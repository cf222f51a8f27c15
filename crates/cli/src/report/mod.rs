//! The documents for a privacy officer: one for a site, and one for a study.

mod html;
pub mod site;
pub mod study;

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use moefed_protocol::Hash;
use moefed_protocol::privacy::PrivacyMode;
use serde::Serialize;

use self::html::Page;
use crate::context::Context;
use crate::describe::format_time;

const DEFAULT_OUTPUT: &str = "privacy-report.html";

#[derive(clap::Args)]
pub struct OutputOptions {
    /// The HTML file to write; privacy-report.html by default, and none with --json
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl OutputOptions {
    fn write_report(&self, context: &Context, report: &impl Serialize, warnings: &[String], page: Page) -> Result<()> {
        let path = self.output.clone().or((!context.json).then(|| DEFAULT_OUTPUT.into()));
        if let Some(path) = &path {
            std::fs::write(path, page.into_text()).with_context(|| format!("cannot write {}", path.display()))?;
        }
        context
            .print_result(report, || format!("Wrote {}.\n{}", path.unwrap_or_default().display(), warnings.join("\n")))
    }
}

fn create_page(title: &str, cluster_id: &str, created_at_ms: u64, warnings: &[String]) -> Page {
    let (mut page, release) = (Page::new(title), env!("CARGO_PKG_VERSION"));
    page.add_paragraph(&format!(
        "Cluster {cluster_id}. Created at {} by moefed {release}.",
        format_time(created_at_ms)
    ));
    warnings.iter().for_each(|warning| page.add_finding(true, warning));
    page
}

fn shorten_hash(hash: Hash) -> String {
    hash.to_string()[..12].into()
}

/// Agrees with docs/privacy.md.
fn add_mode_limits(page: &mut Page, mode: PrivacyMode) {
    page.add_heading(&format!("What the mode \"{mode}\" protects, and its limits"));
    match mode {
        PrivacyMode::Differential => {
            page.add_paragraph(
                "Whether or not one patient's records are at the site, everything that the site sends has nearly the \
                 same distribution, even if the operator and all other sites cooperate. Epsilon bounds the difference: \
                 lower is more private. At epsilon 8, someone who already has a patient's records and accepts 1% of \
                 false alarms can detect their use at most 21% of the time. The guarantee does not cover:",
            );
            page.add_list(&[
                "Facts about groups, including the site's approximate size and case mix.",
                "A patient who is at two sites or has two identifiers, and so has two budgets.",
                "Code that mixes patients, or that is hostile. Approval requires a review of the code.",
                "The time of a computation that overruns its schedule, or of a crash.",
                "A rollback of the site's records and of the cluster together.",
                "Error logs that the hospital chooses to share, and access to the site's machine.",
            ]);
        }
        PrivacyMode::Consortium => {
            page.add_paragraph(
                "A part of the model is sent only after enough records have trained it. That stops the simplest \
                 reconstructions, and is no guarantee:",
            );
            page.add_list(&[
                "Other participants can recover records. A model memorizes notes, and its updates contain single records.",
                "The record counts are those that the training code declares.",
                "Metrics and token counts may be exact, and the operator and the auditors see each site's own updates.",
                "Epsilon covers only the results that had noise, and an exclusion applies only to those.",
            ]);
        }
        PrivacyMode::Public => page.add_paragraph("Nothing is withheld. It is only for public or synthetic data."),
    }
}
