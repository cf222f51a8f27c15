//! `moefed site log`.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use moefed_client::{
    ListedReceipt, PrivacyLogEntry, PrivacyLogSummary, PrivacySettings, ReportLogEntry, Withheld, load_site_config,
    read_budget_summary, read_privacy_log, read_receipts,
};
use moefed_platform::OsFileSystem;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::privacy::PrivacyMode;
use moefed_protocol::study::DEFAULT_STUDY_NAME;
use serde_json::json;

use super::SiteConfigOption;
use crate::context::Context;
use crate::describe::{format_list, format_time, format_variant};
use crate::exit::ExitStatus;

pub fn print_log(context: &Context, option: &SiteConfigOption) -> Result<ExitStatus> {
    let config = load_site_config(&option.config)?;
    let mut log = read_privacy_log(&config, &OsFileSystem)?;
    let mut receipts = BTreeMap::new();
    for study in log.entries.iter().map(|entry| entry.study.as_str()).chain([config.get_study()]) {
        if !receipts.contains_key(study) {
            let study_config = SiteConfig { study: Some(study.into()), ..config.clone() };
            receipts.insert(study.to_owned(), read_receipts(&study_config, Arc::new(OsFileSystem))?);
        }
    }
    let (privacy, budgets) =
        (PrivacySettings::from(&config.privacy), read_budget_summary(&config, Arc::new(OsFileSystem))?);
    // The log and the receipts still have the charges that a lost or rolled-back record of the budgets lacks.
    let logged_epsilons = (log.entries.iter().map(|entry| entry.max_epsilon))
        .chain(log.reports.iter().map(|entry| entry.max_epsilon))
        .chain(receipts.values().flatten().map(|listed| listed.receipt.max_epsilon));
    let max_epsilon = logged_epsilons.flatten().fold(budgets.max_epsilon, f64::max);
    let has_exact_release = log.has_exact_release();
    // The kit's own `study` hides nothing, and the totals are always those of the site.
    if let Some(study) = context.study.as_ref().filter(|study| !study.is_empty()) {
        log.entries.retain(|entry| entry.study == *study);
        log.reports.retain(|entry| entry.study == *study);
    }
    let result = json!({
        "privacy": privacy, "max_epsilon": max_epsilon, "has_exact_release": has_exact_release,
        "study_epsilons": budgets.study_epsilons, "excluded_patient_count": budgets.excluded_patient_count,
        "summary": log.summary, "entries": log.entries, "reports": log.reports, "receipts": receipts[config.get_study()]
    });
    context.print_result(&result, || {
        let describe = |entry: &PrivacyLogEntry| (entry.unix_ms, describe_entry(entry, &receipts[&entry.study]));
        let mut entries = Vec::from_iter(log.entries.iter().map(describe));
        entries.extend(log.reports.iter().map(|entry| (entry.unix_ms, describe_report(entry))));
        entries.sort_by_key(|(unix_ms, _)| *unix_ms);
        let entry_texts = entries.into_iter().map(|(_, text)| text);
        let texts: Vec<_> = log.summary.iter().map(describe_summary).chain(entry_texts).collect();
        let text = if texts.is_empty() { "The log has no entries.".into() } else { texts.join("\n\n") };
        let mut text = format!("{text}\n\n{privacy}\n");
        if budgets.study_epsilons.keys().any(|study| study != DEFAULT_STUDY_NAME) {
            text.extend(
                budgets.study_epsilons.iter().map(|(study, it)| format!("Study {study}: up to epsilon {it}.\n")),
            );
        }
        if budgets.excluded_patient_count > 0 {
            text += &format!("Excluded patients: {}.\n", budgets.excluded_patient_count);
        }
        text + &describe_privacy_loss(max_epsilon, has_exact_release)
    })?;
    Ok(ExitStatus::Success)
}

fn format_time_and_study(unix_ms: u64, study: &str) -> String {
    if study == DEFAULT_STUDY_NAME { format_time(unix_ms) } else { format!("{}, study {study}", format_time(unix_ms)) }
}

fn describe_privacy_loss(max_epsilon: f64, has_exact_release: bool) -> String {
    const UNBOUNDED: &str =
        "No epsilon bounds the patients' privacy loss, because the site has sent results without differential privacy.";
    match (has_exact_release, max_epsilon > 0.0) {
        (false, _) => format!("Private steps and evaluations have cost no patient more than epsilon {max_epsilon}."),
        (true, false) => UNBOUNDED.into(),
        (true, true) => {
            format!("The private steps and evaluations have used up to {max_epsilon} of the budget.\n{UNBOUNDED}")
        }
    }
}

fn describe_summary(summary: &PrivacyLogSummary) -> String {
    let [first_time, last_time] = [summary.first_unix_ms, summary.last_unix_ms].map(format_time);
    let mut text =
        format!("{first_time} to {last_time}: totals of {} entries that are no longer listed", summary.entry_count);
    for (expert, totals) in &summary.experts {
        text += &format!(
            "\n  expert {expert}: withheld {} times, sent {} times ({} without floors), {} tokens",
            totals.withheld_count, totals.sent_count, totals.sent_without_floors_count, totals.token_count
        );
        text.extend(totals.min_records.map(|count| format!(", at least {count} records each time under the floors")));
    }
    text + &format!("\n  metrics: sent {} times", summary.sent_report_count)
}

fn describe_report(
    ReportLogEntry { unix_ms, study, report, min_records, is_sent, max_epsilon, .. }: &ReportLogEntry,
) -> String {
    let (time, action) = (format_time_and_study(*unix_ms, study), if *is_sent { "sent" } else { "withheld" });
    let (version, record_count) = (report.version, report.record_count);
    let protection = max_epsilon.map_or(format!("floor of {min_records}"), describe_noise);
    let mut text = format!("{time}, metrics of version {version}: {record_count} records ({protection})");
    if report.has_cohort_statistics() {
        text = format!("{time}, cohort statistics ({protection})");
    } else {
        text.extend(report.metrics.iter().map(|(name, value)| format!("\n  {action:10}{name} = {value:?}")));
    }
    text.extend(
        report.statistics.iter().map(|(name, it)| format!("\n  {action:10}{name}: noisy sums {:.1?}", it.sums)),
    );
    text
}

fn describe_noise(max_epsilon: f64) -> String {
    format!("with noise; epsilon spent: up to {max_epsilon}")
}

/// `receipts` are sorted by base version.
fn describe_entry(entry: &PrivacyLogEntry, receipts: &[ListedReceipt]) -> String {
    let later_receipts =
        &receipts[receipts.partition_point(|listed| listed.receipt.base_version < entry.base_version)..];
    let own_receipts = later_receipts.iter().take_while(|listed| listed.receipt.base_version == entry.base_version);
    // An entry of a release before 0.3.1 does not identify its submission.
    let is_unidentified = entry.nonce.is_none() && entry.submission_id.is_none();
    let own_receipts =
        own_receipts.filter(|listed| is_unidentified || entry.submission_id == Some(listed.receipt.submission_id));
    let describe_status = |ListedReceipt { receipt, is_in_model }: &ListedReceipt| {
        let note = if receipt.round.is_some() && !is_in_model { " (not in the current model)" } else { "" };
        format_variant(receipt.status) + note
    };
    let statuses: Vec<_> = own_receipts.map(describe_status).collect();
    let outcome = match (entry.tokens.0.is_empty(), statuses.is_empty()) {
        (true, _) => "nothing was sent".into(),
        (false, true) if entry.nonce.is_some() && entry.submission_id.is_none() => {
            "never submitted, but early chunks of these deltas were sent".into()
        }
        (false, true) => "no stored receipt".into(),
        (false, false) => format_list(statuses),
    };
    let floors = entry.floors.map_or("no floors applied".into(), |floors| {
        format!("floors of {} records and {} positions per width", floors.min_records, floors.min_positions_per_width)
    });
    let protection = match entry.max_epsilon {
        Some(max_epsilon) => describe_noise(max_epsilon),
        None if entry.mode == Some(PrivacyMode::Differential) => "no private step".into(),
        None => floors,
    };
    let mut text = format!(
        "{}, base version {}: {outcome} ({protection})",
        format_time_and_study(entry.unix_ms, &entry.study),
        entry.base_version
    );
    for (expert, token_count) in &entry.tokens.0 {
        text += &format!("\n  sent      expert {expert}: {token_count} tokens");
        text.extend(entry.records.get(expert).map(|count| format!(" of at least {count} records")));
    }
    if !entry.tokens.0.is_empty() {
        text += match entry.floors {
            Some(_) => "\n  sent      their router rows, and any shared tensors not named below",
            None => "\n  sent      the whole gate",
        };
    }
    text + &describe_withheld(&entry.withheld)
}

/// Begins each line with a newline.
pub fn describe_withheld(withheld: &Withheld) -> String {
    let experts = withheld.experts.iter().map(|(expert, reason)| (format!("expert {expert}"), reason));
    let tensors = withheld.tensors.iter().map(|(name, reason)| (name.clone(), reason));
    experts.chain(tensors).map(|(name, reason)| format!("\n  withheld  {name}: {reason}")).collect()
}
