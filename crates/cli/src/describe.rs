//! Text for people: tables, quantities, receipts, settings and actions.

use std::time::{Duration, UNIX_EPOCH};

use moefed_client::ListedReceipt;
use moefed_protocol::Settings;
use moefed_protocol::admin::{ActionRecord, AdminAction};
use serde::Serialize;

pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = comfy_table::Table::new();
    table.load_preset(comfy_table::presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

pub fn format_bytes(byte_count: u64) -> String {
    indicatif::DecimalBytes(byte_count).to_string()
}

pub fn format_time(unix_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

pub fn format_short_hash(hash: Option<moefed_protocol::Hash>) -> String {
    format!("{:.12}", format_optional(hash))
}

pub fn format_list(values: impl IntoIterator<Item = impl ToString>) -> String {
    let texts: Vec<_> = values.into_iter().map(|value| value.to_string()).collect();
    if texts.is_empty() { "none".into() } else { texts.join(", ") }
}

/// Returns the name that a unit variant has in JSON.
pub fn format_variant(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or("-").to_owned()
}

pub fn format_receipts(receipts: &[ListedReceipt]) -> String {
    let rows = receipts.iter().map(|ListedReceipt { receipt, is_in_model }| {
        [
            receipt.base_version.to_string(),
            format_variant(receipt.status),
            format_optional(receipt.round),
            format_variant(receipt.reason),
            if *is_in_model { "yes" } else { "no" }.into(),
            format_short_hash(receipt.package_hash),
            receipt.submission_id.to_string(),
        ]
    });
    format_table(["BASE", "VERDICT", "ROUND", "REASON", "IN_MODEL", "PACKAGE", "SUBMISSION"], rows)
}

pub fn format_reservations(settings: &Settings) -> String {
    let groups = [(&settings.reservations, ""), (&settings.automatic_reservations, "; automatic")];
    format_list(groups.into_iter().flat_map(|(reservations, origin)| {
        reservations.iter().flatten().map(move |reservation| {
            format!("experts {} ({}{origin})", format_list(&reservation.experts), format_list(&reservation.sites))
        })
    }))
}

pub fn list_settings(settings: &Settings) -> [[String; 2]; 16] {
    let format_factor =
        |factor: Option<f64>| factor.filter(|factor| *factor > 0.0).map_or("off".into(), |factor| factor.to_string());
    [
        ("round_duration", humantime::format_duration(settings.round_duration).to_string()),
        ("max_close_delay", format_optional(settings.max_close_delay.map(String::from))),
        ("gate_weighting", format_variant(settings.policy.gate_weighting)),
        ("site_token_cap", settings.policy.site_token_cap.map_or("off".into(), |cap| cap.to_string())),
        ("max_staleness", settings.max_staleness.to_string()),
        ("retained_rounds", settings.retained_rounds.to_string()),
        ("version_history", format_optional(settings.version_history.map(humantime::format_duration))),
        ("max_token_count", settings.max_token_count.to_string()),
        ("outlier_count_factor", format_factor(settings.outlier_count_factor)),
        ("outlier_rms_factor", format_factor(settings.outlier_rms_factor)),
        ("max_abs_delta", settings.max_abs_delta.to_string()),
        ("replace_node_after", humantime::format_duration(settings.replace_node_after).to_string()),
        ("best_metric", format_optional(settings.best_metric.as_ref())),
        ("training_config", format_optional(settings.training_config.as_ref().map(|config| serde_json::json!(config)))),
        ("reservation_mode", format_optional(settings.reservation_mode.map(format_variant))),
        ("reservations", format_reservations(settings)),
    ]
    .map(|(name, value)| [name.to_owned(), value])
}

/// Returns the time, the operator and the action of each record. An update of the settings names only those that differ
/// from the previous update, or at first from the defaults.
pub fn format_action_rows(records: &[ActionRecord]) -> impl Iterator<Item = [String; 3]> {
    let mut previous_settings = list_settings(&Settings::default());
    records.iter().map(move |record| {
        let mut description = describe_action(&record.action);
        if let AdminAction::UpdateSettings { settings } = &record.action {
            let settings = list_settings(settings);
            let changes = Vec::from_iter(settings.iter().filter(|setting| !previous_settings.contains(setting)));
            if !changes.is_empty() {
                description = format!("set {}", format_list(changes.iter().map(|setting| setting.join("="))));
            }
            previous_settings = settings;
        }
        [format_time(record.time_ms), record.operator.clone(), description]
    })
}

pub fn describe_action(action: &AdminAction) -> String {
    match action {
        AdminAction::CloseRound { round } => format!("close round {round}"),
        AdminAction::PauseRounds => "pause rounds".into(),
        AdminAction::ResumeRounds => "resume rounds".into(),
        AdminAction::FinishStudy => "finish the study".into(),
        AdminAction::UpdateSettings { settings } => {
            format!("set {}", format_list(list_settings(settings).map(|setting| setting.join("="))))
        }
        AdminAction::PinVersion { version } => format!("pin version {version}"),
        AdminAction::UnpinVersion { version } => format!("unpin version {version}"),
        AdminAction::RevertModel { version } => format!("revert to version {version}"),
        AdminAction::AddAccounts { accounts } => {
            format!("add accounts {}", format_list(accounts.iter().map(|account| &account.name)))
        }
        AdminAction::SetAccountState { name, state } => format!("set account {name} to {}", format_variant(state)),
        AdminAction::RotateToken { name, .. } => format!("rotate the token of {name}"),
        AdminAction::CreateStudy { name } => format!("create study {name}"),
        AdminAction::DeleteStudy { name, .. } => format!("delete study {name}"),
        AdminAction::SetStudySites { sites: None } => "admit every site to the study".into(),
        AdminAction::SetStudySites { sites: Some(sites) } => format!("limit the study to {} sites", sites.len()),
        AdminAction::SetStudyOperators { operators } => format!("set the study's operators to {operators:?}"),
        AdminAction::PublishPackage { package } => {
            format!("publish package {} (signatures: {})", package.hash, package.signatures.len())
        }
        AdminAction::ConfirmRestore => "confirm the restore".into(),
        AdminAction::AddNode { node } => format!("add node {}", node.name),
        AdminAction::DrainNode { name } => format!("drain node {name}"),
        AdminAction::RemoveNode { name } => format!("remove node {name}"),
    }
}
