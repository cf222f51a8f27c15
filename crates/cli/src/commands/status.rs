//! `moefed status`.

use std::time::Duration;

use anyhow::Result;
use moefed_protocol::privacy::PrivacyMode;
use moefed_protocol::schedule::LoadStatus;
use moefed_protocol::status::{ClusterStatus, NodeStatus};

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{format_bytes, format_list, format_optional, format_table};
use crate::exit::ExitStatus;

/// Show the round, the nodes and anything that needs attention
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed status --config admin.toml")]
pub struct StatusCommand {
    #[command(flatten)]
    admin: AdminOptions,
}

impl StatusCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let status = self.admin.connect(context)?.get_status().await?;
        if status.ledger_leader.is_none() {
            context.account_copier.replace_client(None);
        }
        context.print_result(&status, || format_status(&status))?;
        Ok(ExitStatus::Success)
    }
}

fn format_status(status: &ClusterStatus) -> String {
    let ClusterStatus { version, open_round, acknowledged_count, pending_count, .. } = status;
    let (retained, pinned) = (format_list(&status.retained_versions), format_list(&status.pinned_versions));
    let deadline = match status.remaining_ms {
        _ if status.final_version.is_some() => "never begins, because the study is finished".into(),
        _ if status.is_paused => "paused".into(),
        Some(0) => "closing".into(),
        Some(ms) => format!("closes in {}", humantime::format_duration(Duration::from_secs(ms.div_ceil(1000)))),
        None => "no deadline".into(),
    };
    let mut lines = vec![
        format!("Version  {version} (retained: {retained}; pinned: {pinned})"),
        format!("Round    {open_round}, {deadline}; {acknowledged_count} acknowledged, {pending_count} uploading"),
    ];
    lines.extend(status.closing_round.map(|round| format!("Closed   round {round}, not yet published")));
    lines.push(format!("Model    {} experts", status.experts.len()));
    lines.extend(describe_privacy(status));
    let site_counts = status.site_states.iter().map(|(state, count)| format!("{count} {}", state.get_name()));
    lines.extend((!status.site_states.is_empty()).then(|| format!("Sites    {}", format_list(site_counts))));
    lines.extend(status.load.iter().flat_map(format_load));
    let supported_level = status.nodes.iter().filter_map(|node| node.feature_level).max();
    if let Some((level, supported_level)) = status.feature_level.zip(supported_level)
        && level < supported_level
        && status.ledger_leader.is_some()
    {
        let awaited_nodes = status.nodes.iter().filter(|node| node.feature_level < Some(supported_level));
        let names = format_list(awaited_nodes.map(|node| &node.name));
        lines.push(format!("Upgrade  from feature level {level} to {supported_level} waits for: {names}"));
    }
    let header = ["NODE", "ZONE", "STATE", "LEDGER", "CAPACITY", "STRIPES", "STORED", "FREE"];
    lines.push(format!("\n{}\n", format_table(header, status.nodes.iter().map(|node| format_node(node, status)))));
    if status.problems.is_empty() {
        lines.push("No problems.".into());
    }
    lines.extend(status.problems.iter().map(|problem| format!("Problem: {problem}")));
    lines.extend(status.advice.iter().map(|advice| format!("Advice: {advice}")));
    lines.join("\n")
}

/// Returns a line for each mode that a site has declared. `--json` lists every site.
fn describe_privacy(status: &ClusterStatus) -> impl Iterator<Item = String> {
    [PrivacyMode::Differential, PrivacyMode::Consortium, PrivacyMode::Public].into_iter().filter_map(|mode| {
        let sites = Vec::from_iter(status.site_privacy.iter().filter(|(_, privacy)| privacy.mode == mode));
        let max_epsilon = sites.iter().map(|(_, privacy)| privacy.max_epsilon).reduce(f64::max)?;
        let mut line = format!("Privacy  {mode}: {}", format_list(sites.iter().take(8).map(|(name, _)| name)));
        line.extend((sites.len() > 8).then(|| format!(" and {} more", sites.len() - 8)));
        line.extend((mode == PrivacyMode::Differential).then(|| format!(" (epsilon spent: up to {max_epsilon})")));
        Some(line)
    })
}

fn format_load(load: &LoadStatus) -> Vec<String> {
    let (upload_bytes, capacity_bytes) = (format_bytes(load.upload_bytes), format_bytes(load.capacity_bytes));
    let bound = if load.is_saturated { "" } else { "at least " };
    let mut lines = vec![format!(
        "Load     {upload_bytes} of uploads in round {}; capacity {bound}{capacity_bytes}; headroom {bound}{:.0}%",
        load.round,
        100.0 * load.headroom
    )];
    let window_seconds = load.upload_window_ms as f64 / 1e3;
    let measures = [
        (window_seconds > 0.0).then(|| format!("uploads end up to {window_seconds:.1} s before the deadline")),
        load.max_upload_bytes.map(|bytes| format!("each site sends at most {}", format_bytes(bytes))),
        (load.additional_node_count > 0).then(|| format!("nodes to add: {}", load.additional_node_count)),
    ];
    let measures = Vec::from_iter(measures.into_iter().flatten());
    lines.extend((!measures.is_empty()).then(|| format!("Plan     {}", measures.join("; "))));
    lines
}

fn format_node(node: &NodeStatus, status: &ClusterStatus) -> [String; 8] {
    let state = match node {
        NodeStatus { is_reachable: false, .. } => "down",
        NodeStatus { is_draining: true, .. } => "draining",
        NodeStatus { ready: false, .. } => "catching up",
        _ => "ready",
    };
    let ledger_role = match node.is_voter {
        _ if status.ledger_leader.as_ref() == Some(&node.name) => "leader",
        true => "voter",
        false => "learner",
    };
    [
        node.name.clone(),
        format_optional(node.zone.as_ref()),
        state.into(),
        ledger_role.into(),
        format_optional(node.capacity.map(|capacity| format!("{}%", capacity.get_percent()))),
        node.stripe_count.to_string(),
        format_optional(node.shard.as_ref().map(|shard| format_bytes(shard.stored_bytes))),
        format_optional(node.shard.as_ref().map(|shard| format_bytes(shard.available_bytes))),
    ]
}
