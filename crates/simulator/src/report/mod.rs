//! The figures of a run, derived from its history. README.md defines each one.

mod payloads;
mod text;
mod timing;

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::{Verdict, Version};
use serde::Serialize;

use crate::history::{History, InjectedFault, NodeSample, Publication, SiteEvent};
use crate::verification::{ExpectedVersions, Recomputation, Violation, find_violations};
use payloads::PayloadReport;
use timing::{RoundTiming, SubmissionTiming};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Percentiles {
    /// Uses the nearest rank. All are zero if `values` is empty.
    fn compute(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<f64> = values.collect();
        values.sort_by(f64::total_cmp);
        let get_percentile =
            |percent: usize| (values.len() * percent).div_ceil(100).checked_sub(1).map_or(0.0, |index| values[index]);
        Self { p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100) }
    }
}

/// The parts of a submission's overhead. `sync` and `upload` exclude their link time.
#[derive(Clone, Debug, Serialize)]
pub struct OverheadBreakdown {
    pub sync: Percentiles,
    /// The training time that the cluster's schedule took.
    pub schedule: Percentiles,
    pub encode: Percentiles,
    pub begin: Percentiles,
    pub upload: Percentiles,
    pub commit: Percentiles,
    pub close_to_publish: Percentiles,
}

impl OverheadBreakdown {
    fn compute(timings: &[&SubmissionTiming]) -> Self {
        let [sync, schedule, encode, begin, upload, commit, close_to_publish] = std::array::from_fn(|phase| {
            Percentiles::compute(timings.iter().map(|timing| timing.phase_overheads[phase]))
        });
        Self { sync, schedule, encode, begin, upload, commit, close_to_publish }
    }
}

/// `accepted` and `deferred` count the submissions that this version merges, and `refused` those that were trained for
/// it. The timing figures cover the submissions that the workload plans for this round.
#[derive(Clone, Debug, Serialize)]
pub struct RoundReport {
    pub round: Version,
    pub accepted: usize,
    pub deferred: usize,
    pub refused: usize,
    pub wall_seconds: f64,
    pub close_to_publish_seconds: f64,
    pub p99_overhead_seconds: f64,
    pub site_seconds: Percentiles,
    /// The submissions that fit the round but were not accepted into it.
    pub late_count: usize,
    pub deadline_extension_seconds: f64,
    /// The part of `close_to_publish_seconds` for which the close waited.
    pub close_delay_seconds: f64,
    /// The encoded size of the merged submissions.
    pub merged_bytes: u64,
    /// The encoded weights that the sites downloaded, before and during their training.
    pub downloaded_bytes: u64,
    /// The private sites that held the whole version when their submission was decided.
    pub whole_version_count: usize,
    /// The longest link time of a submission: no round can be shorter.
    pub link_floor_seconds: f64,
    /// The longest time that a site took to generate its deltas: an upper bound on its part of `wall_seconds`.
    pub max_generation_seconds: f64,
    pub overhead_breakdown_seconds: OverheadBreakdown,
    pub node_load_max_over_mean: f64,
    /// The largest node's resident memory, data directory and Raft log after the publication.
    pub node_rss_bytes: u64,
    pub node_disk_bytes: u64,
    pub ledger_log_bytes: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub workload: String,
    pub site_count: usize,
    pub node_count: usize,
    pub violations: Vec<Violation>,
    /// Node faults. Site crashes are counted in `site_crashes`.
    pub faults_injected: usize,
    pub faults: Vec<InjectedFault>,
    pub site_crashes: usize,
    pub rounds: Vec<RoundReport>,
    pub on_time_fraction: f64,
    /// The denominator of `on_time_fraction`, which is 1 if this is zero.
    pub on_time_eligible_count: usize,
    pub overhead_seconds: Percentiles,
    pub site_seconds: Percentiles,
    pub overhead_breakdown_seconds: OverheadBreakdown,
    pub generation_seconds: Percentiles,
    pub site_cpu_wait_seconds: Percentiles,
    /// What `delta_bytes` would be without the cluster's byte budget.
    pub offered_delta_bytes: u64,
    pub delta_bytes: u64,
    pub uploaded_bytes: u64,
    pub downloaded_bytes: u64,
    /// Socket bytes, so that framing, TLS and retransmitted chunks are included.
    pub upload_bits_per_parameter: f64,
    /// Encoded weights per downloaded parameter, excluding each site's first sync, in which it holds nothing.
    pub download_bits_per_parameter: f64,
    #[serde(flatten)]
    pub payloads: PayloadReport,
    pub node_load_max_over_mean: f64,
    pub server_cpu_seconds: f64,
    pub server_cpu_seconds_per_gb: f64,
    pub node_peak_rss_bytes: u64,
    /// The nodes that `server_cpu_seconds` and `node_peak_rss_bytes` cover.
    pub sampled_node_count: usize,
}

fn divide_or_zero(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { numerator / denominator } else { 0.0 }
}

impl Report {
    /// Checks `history` against `recomputations`, which must cover every stripe.
    pub fn build(history: &History, recomputations: Vec<Recomputation>) -> anyhow::Result<Self> {
        let violations = find_violations(history, &ExpectedVersions::combine(history, recomputations)?);
        let round_timings = timing::measure_rounds(history);
        let all_timings = timing::measure_submissions(history, &round_timings);
        let timings: Vec<&SubmissionTiming> = all_timings.values().flatten().collect();
        let rounds = build_round_reports(history, &round_timings, &all_timings);
        let on_time_results: Vec<bool> = timings.iter().filter_map(|timing| timing.is_on_time).collect();
        let late_count = on_time_results.iter().filter(|is_on_time| !**is_on_time).count();

        let workload = &history.start.workload;
        let (mut delta_bytes, mut uploaded_bytes, mut downloaded_bytes, mut site_crashes) = (0, 0, 0, 0);
        for submission in history.submissions.values() {
            for event in &submission.events {
                match event {
                    SiteEvent::Decided(_) => {
                        delta_bytes += workload.model.get_submission_bytes(submission.plan.tokens.0.len())
                    }
                    SiteEvent::Transferred { sent_bytes, received_bytes, .. } => {
                        uploaded_bytes += sent_bytes;
                        downloaded_bytes += received_bytes;
                    }
                    SiteEvent::Crashed { .. } => site_crashes += 1,
                    _ => {}
                }
            }
        }
        let decided = history.submissions.values().filter(|submission| submission.find_decision().is_some());
        let last_samples: BTreeMap<&str, &NodeSample> =
            history.node_samples.iter().map(|sample| (sample.node.as_str(), sample)).collect();
        let server_cpu_seconds = last_samples.values().fold(0.0, |sum, sample| sum + sample.cpu_seconds);
        Ok(Self {
            workload: workload.name.clone(),
            site_count: workload.sites.len(),
            node_count: history.start.node_count,
            violations,
            faults_injected: history
                .faults
                .iter()
                .map(|fault| (fault.round, fault.index))
                .collect::<BTreeSet<_>>()
                .len(),
            faults: history.faults.clone(),
            site_crashes,
            on_time_fraction: 1.0 - divide_or_zero(late_count as f64, on_time_results.len() as f64),
            on_time_eligible_count: on_time_results.len(),
            overhead_seconds: Percentiles::compute(timings.iter().map(|timing| timing.get_overhead_seconds())),
            site_seconds: Percentiles::compute(timings.iter().map(|timing| timing.get_site_seconds())),
            overhead_breakdown_seconds: OverheadBreakdown::compute(&timings),
            generation_seconds: Percentiles::compute(timings.iter().map(|timing| timing.generation_seconds)),
            site_cpu_wait_seconds: Percentiles::compute(timings.iter().map(|timing| timing.cpu_wait_seconds)),
            offered_delta_bytes: decided.map(|it| workload.model.get_submission_bytes(it.offered_expert_count)).sum(),
            delta_bytes,
            uploaded_bytes,
            downloaded_bytes,
            upload_bits_per_parameter: divide_or_zero(32.0 * uploaded_bytes as f64, delta_bytes as f64),
            download_bits_per_parameter: compute_download_bits_per_parameter(history),
            payloads: PayloadReport::compute(history),
            node_load_max_over_mean: rounds.iter().map(|round| round.node_load_max_over_mean).fold(0.0, f64::max),
            server_cpu_seconds,
            server_cpu_seconds_per_gb: divide_or_zero(server_cpu_seconds, delta_bytes as f64 / 1e9),
            node_peak_rss_bytes: last_samples.values().map(|sample| sample.peak_rss_bytes).max().unwrap_or(0),
            sampled_node_count: last_samples.len(),
            rounds,
        })
    }
}

fn compute_download_bits_per_parameter(history: &History) -> f64 {
    let mut synced_sites = BTreeSet::new();
    let (mut byte_count, mut parameter_count) = (0, 0);
    for (key, submission) in &history.submissions {
        for sync in submission.iterate_syncs().take(1).filter(|_| !synced_sites.insert(key.site)) {
            byte_count += sync.downloaded_bytes;
            let stripes = sync.downloaded_stripes.iter().map(|stripe| history.layout.get_stripe(*stripe));
            parameter_count += stripes.map(|stripe| stripe.parameter_count).sum::<usize>();
        }
    }
    divide_or_zero(8.0 * byte_count as f64, parameter_count as f64)
}

fn build_round_reports(
    history: &History,
    round_timings: &BTreeMap<Version, RoundTiming>,
    submission_timings: &BTreeMap<Version, Vec<SubmissionTiming>>,
) -> Vec<RoundReport> {
    let mut reports = BTreeMap::new();
    for (round, publication) in &history.publications {
        let timings: Vec<&SubmissionTiming> = submission_timings.get(round).into_iter().flatten().collect();
        reports.insert(*round, create_round_report(publication, &round_timings[round], &timings));
    }
    for decision in history.submissions.values().filter_map(|submission| submission.find_decision()) {
        let receipt = &decision.receipt;
        if let Some(report) = reports.get_mut(&receipt.round.unwrap_or(receipt.base_version.get_next())) {
            match receipt.status {
                Verdict::Accepted => report.accepted += 1,
                Verdict::Deferred => report.deferred += 1,
                Verdict::Refused => report.refused += 1,
            }
        }
    }
    for sample in &history.node_samples {
        if let Some(report) = reports.get_mut(&sample.version) {
            report.node_rss_bytes = report.node_rss_bytes.max(sample.rss_bytes);
            report.node_disk_bytes = report.node_disk_bytes.max(sample.disk_bytes);
            report.ledger_log_bytes = report.ledger_log_bytes.max(sample.ledger_log_bytes);
        }
    }
    reports.into_values().collect()
}

/// Leaves the verdict counts and the node samples at zero.
fn create_round_report(publication: &Publication, timing: &RoundTiming, timings: &[&SubmissionTiming]) -> RoundReport {
    let compute_percentiles =
        |get_value: fn(&SubmissionTiming) -> f64| Percentiles::compute(timings.iter().map(|timing| get_value(timing)));
    let (record, loads) = (&publication.record, &publication.node_chunk_bytes);
    let max_load = loads.iter().copied().max().unwrap_or(0) as f64;
    RoundReport {
        round: publication.record.round,
        accepted: 0,
        deferred: 0,
        refused: 0,
        wall_seconds: timing.wall_seconds,
        close_to_publish_seconds: timing.close_to_publish_seconds,
        p99_overhead_seconds: compute_percentiles(SubmissionTiming::get_overhead_seconds).p99,
        site_seconds: compute_percentiles(SubmissionTiming::get_site_seconds),
        late_count: timings.iter().filter(|timing| timing.is_on_time == Some(false)).count(),
        deadline_extension_seconds: publication.record.deadline_extension_ms as f64 / 1000.0,
        close_delay_seconds: record
            .closed_at_ms
            .zip(record.due_at_ms)
            .map_or(0.0, |(closed_ms, due_ms)| (closed_ms - due_ms) as f64 / 1000.0),
        merged_bytes: record.contributions.iter().map(|contribution| contribution.encoded_bytes).sum(),
        downloaded_bytes: timings.iter().map(|timing| timing.downloaded_bytes).sum(),
        whole_version_count: timings.iter().filter(|timing| timing.has_whole_version).count(),
        link_floor_seconds: compute_percentiles(|timing| timing.link_seconds).max,
        max_generation_seconds: compute_percentiles(|timing| timing.generation_seconds).max,
        overhead_breakdown_seconds: OverheadBreakdown::compute(timings),
        node_load_max_over_mean: divide_or_zero(max_load * loads.len() as f64, loads.iter().sum::<u64>() as f64),
        node_rss_bytes: 0,
        node_disk_bytes: 0,
        ledger_log_bytes: 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let percentiles = Percentiles::compute((1..=400).rev().map(f64::from));
        assert_eq!(percentiles, Percentiles { p50: 200.0, p99: 396.0, max: 400.0 });
        assert_eq!(Percentiles::compute([7.0].into_iter()), Percentiles { p50: 7.0, p99: 7.0, max: 7.0 });
        assert_eq!(Percentiles::compute(std::iter::empty()), Percentiles::default());
    }
}
