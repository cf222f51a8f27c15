//! Follows the rounds of a run: prints their progress, and closes each once no running site can add to it.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use moefed_client::{Admin, read_privacy_log};
use moefed_platform::OsFileSystem;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::api::RoundInfo;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::round::{Refusal, RoundRecord};
use moefed_protocol::{RefusalReason, Version};

use super::site_processes::SiteProcesses;
use super::summary::TokenTally;
use crate::describe::format_list;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(15);
/// The default of `--round-timeout` once every site has withheld its training. Short rounds get several periods, in
/// which a site's carried progress may reach its floors.
const WITHHELD_ROUND_TIMEOUT: Duration = Duration::from_secs(20);
/// The default of `--round-timeout` is at least this long, because a script may load its data for minutes.
const MIN_ROUND_TIMEOUT: Duration = Duration::from_secs(300);
const ROUND_TIMEOUT_PERIOD_COUNT: u32 = 3;
const ALL_WITHHELD: &str = "every site withheld its training, and `moefed site log` says why. For public or synthetic data, pass --public-data";

/// Publishes the open round if an earlier run's submissions bind it to other settings than the current ones.
pub async fn publish_outdated_round(admin: &Admin) -> Result<()> {
    let info = admin.get_round().await?;
    let (duration, RoundInfo { open_round: round, settings, acknowledged_count, .. }) = (info.get_duration(), info);
    let record = admin.get_round_record(round).await?;
    let is_current = record.policy == settings.policy
        && duration == settings.round_duration
        && record.training_config == settings.training_config.clone().unwrap_or_default()
        && record.reservations.iter().eq(settings.iterate_reservations());
    if !is_current && acknowledged_count > 0 {
        eprintln!("Publishing round {round} first: it has an earlier run's submissions, made with other settings.");
        admin.execute(AdminAction::CloseRound { round }).await?;
        admin.wait_for_publication(round).await?;
    }
    Ok(())
}

/// Returns once `last_version` is published, or without one once every site has exited and its work is published.
pub async fn follow_rounds(
    admin: &Admin,
    sites: &SiteProcesses,
    last_version: Option<Version>,
    round_timeout: Option<Duration>,
    tally: &mut TokenTally,
) -> Result<()> {
    let RoundInfo { version: first_version, server_time_ms: started_at_ms, .. } = admin.get_round().await?;
    let (mut printed_version, mut printed_at, mut printed_problems) = (first_version, Instant::now(), Vec::new());
    let (mut round_started_at, mut withheld_at) = (Instant::now(), None);
    loop {
        // A site that is seen to have exited has its submission in the record that is read afterwards.
        let running_sites = sites.list_running_sites()?;
        let round = admin.get_round().await?;
        let record = admin.get_round_record(round.open_round).await?;
        if printed_version < round.version || round.remaining_ms.is_none() {
            (round_started_at, withheld_at) = (Instant::now(), None);
        }
        while printed_version < round.version {
            (printed_version, printed_at) = (printed_version.get_next(), Instant::now());
            let published_record = admin.get_round_record(printed_version).await?;
            tally.add_round(&published_record);
            eprintln!("{}", describe_published_round(&published_record));
            print_new_problems(admin, &mut printed_problems).await?;
        }
        if last_version.is_some_and(|last_version| round.version >= last_version) {
            return Ok(());
        }
        let training_sites = list_training_sites(&running_sites, &record, compute_period_start_ms(&round))?;
        let describe_round = || describe_open_round(&record, &training_sites, round.remaining_ms.unwrap_or(0));
        if round.open_round == round.version.get_next() {
            if training_sites.is_empty() && has_result(&record) {
                admin.execute(AdminAction::CloseRound { round: record.round }).await?;
            } else if running_sites.is_empty() && last_version.is_none() && round.version > first_version {
                return Ok(());
            } else if running_sites.is_empty() {
                bail!("every site has exited without a submission for round {}", record.round);
            } else if !has_result(&record)
                && round.pending_count == 0
                && list_training_sites(&running_sites, &record, started_at_ms)?.is_empty()
                && withheld_at.get_or_insert_with(Instant::now).elapsed()
                    >= round_timeout.unwrap_or(WITHHELD_ROUND_TIMEOUT)
            {
                bail!("round {} cannot close: {ALL_WITHHELD}", record.round);
            } else if printed_at.elapsed() >= PROGRESS_INTERVAL {
                printed_at = Instant::now();
                eprintln!("{}", describe_round());
                print_new_problems(admin, &mut printed_problems).await?;
            }
        }
        let default_timeout = MIN_ROUND_TIMEOUT.max(ROUND_TIMEOUT_PERIOD_COUNT * round.get_duration());
        let timeout = round_timeout.unwrap_or(default_timeout);
        if round_started_at.elapsed() >= timeout {
            bail!("no version was published within --round-timeout {timeout:?}. {}", describe_round());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn print_new_problems(admin: &Admin, printed_problems: &mut Vec<String>) -> Result<()> {
    let previous_problems = std::mem::replace(printed_problems, admin.get_status_summary().await?.problems);
    for problem in printed_problems.iter().filter(|problem| !previous_problems.contains(problem)) {
        eprintln!("Problem: {problem}");
    }
    Ok(())
}

/// Lets the sites evaluate the last version: waits until each has exited or has trained another round.
pub async fn wait_for_sites(admin: &Admin, sites: &SiteProcesses, timeout: Duration) -> Result<()> {
    let started_at = Instant::now();
    loop {
        let round = admin.get_round().await?;
        let record = admin.get_round_record(round.open_round).await?;
        let names = list_training_sites(&sites.list_running_sites()?, &record, compute_period_start_ms(&round))?;
        if names.is_empty() {
            return Ok(());
        }
        if started_at.elapsed() >= timeout {
            eprintln!("Stopping the sites that still run after --exit-timeout {timeout:?}: {}", format_list(&names));
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// An empty round begins another period, in which the sites that withheld train again.
fn compute_period_start_ms(round: &RoundInfo) -> u64 {
    let due_at_ms = round.remaining_ms.map_or(0, |remaining_ms| round.server_time_ms + remaining_ms);
    due_at_ms.saturating_sub(round.get_duration().as_millis() as u64)
}

/// Returns the sites that have no verdict on the round's base version, and have not withheld it since `since_ms`.
fn list_training_sites(running_sites: &[&SiteConfig], record: &RoundRecord, since_ms: u64) -> Result<Vec<String>> {
    let is_current = |base_version: Version| base_version.get_next() == record.round;
    let mut names = Vec::new();
    for config in running_sites {
        if record.contributions.iter().any(|entry| entry.site == config.site && is_current(entry.base_version)) {
            continue;
        }
        if record.refusals.get(&config.site).is_some_and(|refusals| refusals.iter().any(|it| ends_training(it, record)))
        {
            continue;
        }
        // A site that withholds everything sends no request, so only its own log shows it.
        let last_entry =
            read_privacy_log(config, &OsFileSystem)?.entries.pop().filter(|entry| entry.unix_ms >= since_ms);
        if !last_entry.is_some_and(|entry| is_current(entry.base_version) && entry.tokens.0.is_empty()) {
            names.push(config.site.clone());
        }
    }
    Ok(names)
}

fn describe_published_round(record: &RoundRecord) -> String {
    let uploaded_bytes: u64 = record.contributions.iter().map(|contribution| contribution.encoded_bytes).sum();
    format!(
        "Published version {} after {:.1} s: {} submissions, {:.1} MB",
        record.round,
        record.published_at_ms.unwrap_or(0).saturating_sub(record.opened_at_ms) as f64 / 1e3,
        record.contributions.len(),
        uploaded_bytes as f64 / 1e6
    )
}

fn describe_open_round(record: &RoundRecord, training_sites: &[String], remaining_ms: u64) -> String {
    let state = match training_sites {
        [] if !has_result(record) => ALL_WITHHELD.to_owned(),
        [] => "waiting for the cluster".to_owned(),
        names if names.len() > 5 => format!("waiting for {} sites, such as {}", names.len(), names[0]),
        names => format!("waiting for {}", format_list(names)),
    };
    let (round, count) = (record.round, record.contributions.len());
    format!("Round {round}: {count} submissions, {} s until the deadline; {state}", remaining_ms / 1000)
}

/// Returns whether the refused site waits for the version that `record`'s round publishes.
fn ends_training(refusal: &Refusal, record: &RoundRecord) -> bool {
    refusal.base_version.get_next() == record.round
        && matches!(refusal.reason, RefusalReason::Outlier | RefusalReason::ReservedExpert)
}

fn has_result(record: &RoundRecord) -> bool {
    !record.contributions.is_empty() || record.refusals.values().flatten().any(|refusal| ends_training(refusal, record))
}
