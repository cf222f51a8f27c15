//! The workload of `moefed demo`, its synthetic metrics, and its summary.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use moefed_client::{ClientOptions, Site, load_site_config};
use moefed_platform::{HttpsOptions, HttpsTransport, OsFileSystem};
use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::{ExpertIndex, Version};
use moefed_provision::LocalCluster;
use tokio::time::sleep;

use crate::history::History;
use crate::report::Report;
use crate::workload::{BuiltinOptions, BuiltinWorkload, CLINIC_COUNT, Fault, FaultAction, FaultTarget, Workload};

pub const DEMO_ROUND_COUNT: usize = 4;
const SITE_COUNT: usize = 24;
const FAULT_ROUND_INDEX: usize = 1;
const NODE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns a small `meridale`, in whose second round the busiest expert's leader is killed halfway.
pub fn create_workload(round_count: usize, round_seconds: f64) -> anyhow::Result<Workload> {
    let options = BuiltinOptions {
        site_count: SITE_COUNT,
        expert_count: 32,
        expert_bytes: 250_000,
        round_count,
        round_seconds: Some(round_seconds),
        ..BuiltinOptions::default()
    };
    let mut workload = BuiltinWorkload::Meridale.generate(&options)?;
    let experts = (0..options.expert_count).map(ExpertIndex);
    let round = &mut workload.rounds[FAULT_ROUND_INDEX];
    let count_users =
        |expert: &ExpertIndex| round.submissions.iter().filter(|entry| entry.tokens.0.contains_key(expert)).count();
    round.faults.push(Fault {
        after_acks: Some(SITE_COUNT / 2),
        after_close_seconds: None,
        delay_seconds: None,
        action: FaultAction::Kill,
        target: FaultTarget::ShardLeader(experts.max_by_key(count_users).unwrap_or_default()),
        duration_seconds: round_seconds / 2.0,
    });
    Ok(workload)
}

pub(crate) async fn run_demo_tasks(cluster: &LocalCluster, workload: &Workload) -> anyhow::Result<()> {
    let names = cluster.list_node_names();
    let restarts = names.iter().map(|name| restart_after_exits(cluster, name, workload.get_round_duration()));
    tokio::try_join!(try_join_all(restarts), report_synthetic_losses(cluster)).map(drop)
}

async fn restart_after_exits(cluster: &LocalCluster, name: &str, delay: Duration) -> anyhow::Result<Infallible> {
    let process = cluster.get_node(name)?;
    loop {
        if let Some(status) = process.reap() {
            eprintln!("{name} exited ({status}); the demo starts it again in {delay:?}");
            sleep(delay).await;
            process.start()?;
        }
        sleep(NODE_POLL_INTERVAL).await;
    }
}

/// Reports, for each site and version, a synthetic loss that falls. The synthetic model computes nothing.
async fn report_synthetic_losses(cluster: &LocalCluster) -> anyhow::Result<Infallible> {
    let (admin, mut sites) = (cluster.connect_admin()?, Vec::new());
    for index in 0..SITE_COUNT {
        let mut config = load_site_config(&cluster.get_site_config_path(index))?;
        // The site's own process locks its state directory.
        config.state_directory.set_extension("metrics");
        let ca_file = config.connection.ca_file.clone();
        let transport = Arc::new(HttpsTransport::new(HttpsOptions { ca_file, ..HttpsOptions::default() })?);
        sites.push(Site::open(config, ClientOptions::default(), Arc::new(OsFileSystem), transport).await?);
    }
    let mut version = Version(0);
    loop {
        // Concurrent, because the metrics of `version` become final after `MAX_REPORT_AGE` short rounds.
        let reports = (0u32..).zip(&sites).map(|(index, site)| {
            let (difficulty, round) = (f64::from(index * 7 % 11) / 10.0, version.0 as f64);
            let noise = 0.01 * (round * f64::from(index + 2)).sin();
            let loss = (0.3 + 0.3 * difficulty + 1.8 / (1.0 + round / (2.0 + 2.0 * difficulty))) * (1.0 + noise);
            let metrics = [("synthetic_loss".into(), loss)].into();
            site.report_metrics(MetricReport {
                version,
                record_count: 100 * (index + 1),
                metrics,
                ..Default::default()
            })
        });
        try_join_all(reports).await?;
        version = admin.wait_for_version(version.get_next()).await?.version;
    }
}

pub fn format_summary(history: &History, report: &Report) -> Result<String, std::fmt::Error> {
    let mut text = String::new();
    write_rounds(&mut text, report)?;
    write_clinic_shares(&mut text, history, Version(FAULT_ROUND_INDEX as u64 + 1))?;
    writeln!(
        text,
        "\nThe sites uploaded {:.0} MB for {:.0} MB of updates (lossless compression), and downloaded {:.0} MB.",
        report.uploaded_bytes as f64 / 1e6,
        report.delta_bytes as f64 / 1e6,
        report.downloaded_bytes as f64 / 1e6
    )?;
    writeln!(text, "\n{}", report.format_verification())?;
    Ok(text)
}

fn write_rounds(text: &mut String, report: &Report) -> std::fmt::Result {
    writeln!(text, "Round  Sites on time  Deferred  Refused  Close to publish  Fault")?;
    for round in &report.rounds {
        let fault = report.faults.iter().find(|fault| fault.round == round.round);
        let description = fault.map(|fault| format!("killed {}, a shard leader, mid-round", fault.node));
        writeln!(
            text,
            "{:>5}  {:>13}  {:>8}  {:>7}  {:>14.2} s  {}",
            round.round,
            format!("{} of {SITE_COUNT}", round.accepted),
            round.deferred,
            round.refused,
            round.close_to_publish_seconds,
            description.as_deref().unwrap_or("-")
        )?;
    }
    writeln!(text, "  Deferred: updates that missed the previous round's deadline and were merged in this round.")?;
    writeln!(text, "  Close to publish: the time from the deadline until sites could download the new model.")
}

/// Takes the contributors from the ledger's record. The verification shows that the weights follow from them.
fn write_clinic_shares(text: &mut String, history: &History, round: Version) -> std::fmt::Result {
    let Some(publication) = history.publications.get(&round) else { return Ok(()) };
    let expert = ExpertIndex(history.start.workload.model.expert_count - 1);
    let contributions = &publication.record.contributions;
    // A site has two contributions if its previous one was deferred.
    let mut users = BTreeMap::<&str, u32>::new();
    for (site, count) in contributions.iter().filter_map(|entry| Some((&entry.site, entry.tokens.0.get(&expert)?))) {
        *users.entry(site).or_default() += count;
    }
    let expert_tokens: f64 = users.values().copied().map(f64::from).sum();
    let all_tokens: u64 = contributions.iter().map(|entry| entry.tokens.get_total()).sum();
    let clinic_tokens: u64 = contributions
        .iter()
        .filter(|entry| entry.tokens.0.contains_key(&expert))
        .map(|entry| entry.tokens.get_total())
        .sum();
    writeln!(
        text,
        "\nOnly {CLINIC_COUNT} small clinics use expert {expert}. Their shares of its update in round {round}:"
    )?;
    writeln!(text, "  Site      Tokens   Share")?;
    for (site, count) in &users {
        writeln!(text, "  {site:<8}  {count:>6}  {:>5.1}%", 100.0 * f64::from(*count) / expert_tokens)?;
    }
    writeln!(
        text,
        "  It gets their full update. An average over all sites, weighted by size, would shrink that to {:.2}%.",
        100.0 * clinic_tokens as f64 / all_tokens as f64
    )
}
