//! Plans a round from the previous one: how far the ends of the uploads are spread, and how many bytes a site may send.
//!
//! Both cost the sites something, so each needs evidence of saturation, and each is withdrawn step by step without it.
//! No I/O and no clock.

use std::collections::BTreeMap;
use std::time::Duration;

use moefed_ledger::Ledger;
use moefed_protocol::schedule::{LoadStatus, UploadSchedule};
use moefed_protocol::{Hash, Version};
use serde::{Deserialize, Serialize};

use super::meter::RoundMeter;

/// The share of a period that the uploads may take at the cluster's peak rate. Sites start and end at different times,
/// so the queues take a fifth of the period from them at 0.55.
const PEAK_UPLOAD_SHARE: f64 = 0.45;
/// The same at its mean rate, which matters if the rate varies. The syncs and some training precede the uploads.
const MEAN_UPLOAD_SHARE: f64 = 0.7;
/// A byte limit begins only above this multiple of the capacity, which is measured no more precisely.
const CAPACITY_TOLERANCE: f64 = 1.08;
/// The share of a period by which a saturation should end before the deadline.
const MARGIN_SHARE: f64 = 0.04;
/// A cluster that was saturated for less of a period has not shown that the bytes cannot fit.
const MIN_SATURATED_SHARE: f64 = 0.25;
/// Saturation for less of a period is noise.
const NEGLIGIBLE_SHARE: f64 = 0.01;
/// Factors for the byte limit near the capacity, where the next round would pay for an overshoot with a delayed close.
const SATURATED_GROWTH: f64 = 1.05;
const FIRST_UNSATURATED_GROWTH: f64 = 1.25;
/// A close takes up to this long without any wait.
const MIN_OVERRUN_SECONDS: f64 = 0.05;
/// The window grows by this multiple of the close's delay. It moves the mean upload by half its length, less the margins
/// that sites leave by themselves.
const WINDOW_GAIN: f64 = 2.5;
/// 2^64 divided by the golden ratio. Multiples of it spread a site's positions evenly over any number of rounds.
const ROTATION_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// A round at its close.
pub(super) struct RoundLoad {
    round: Version,
    pub period_seconds: f64,
    close_delay_seconds: f64,
    /// The encoded bytes of each site's acknowledged or pending submission.
    site_bytes: Vec<u64>,
    node_count: usize,
    meter: RoundMeter,
}

impl RoundLoad {
    pub fn measure(ledger: &Ledger, round: Version, meter: RoundMeter, close_delay: Duration) -> Option<Self> {
        let records = ledger.iterate_submissions().filter(|(_, record)| record.round.is_none_or(|it| it == round));
        let site_bytes = records.map(|(_, record)| (&record.manifest.site, record.manifest.get_encoded_bytes()));
        Some(Self {
            round,
            period_seconds: ledger.get_round(round)?.duration_ms as f64 / 1e3,
            close_delay_seconds: close_delay.as_secs_f64(),
            site_bytes: BTreeMap::from_iter(site_bytes).into_values().collect(),
            node_count: ledger.iterate_nodes().count(),
            meter,
        })
    }
}

/// The default plan changes nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct LoadPlan(pub Option<LoadStatus>);

/// Returns the largest limit for each site under which `site_bytes` sum to at most `total_bytes`, if they exceed it.
fn compute_site_limit(site_bytes: &[u64], mut total_bytes: u64) -> Option<u64> {
    let mut site_bytes = site_bytes.to_vec();
    site_bytes.sort_unstable();
    for (index, bytes) in site_bytes.iter().enumerate() {
        let equal_share = total_bytes / (site_bytes.len() - index) as u64;
        if *bytes > equal_share {
            return Some(equal_share);
        }
        total_bytes -= bytes;
    }
    None
}

impl LoadPlan {
    pub fn get_schedule(&self, site: &str, round: Version) -> Option<UploadSchedule> {
        let plan = self.0.filter(|plan| plan.upload_window_ms > 0 || plan.max_upload_bytes.is_some())?;
        let offset = u64::from_le_bytes(*Hash::compute(site.as_bytes()).0.first_chunk().expect("a hash has 32 bytes"));
        let position = offset.wrapping_add(round.0.wrapping_mul(ROTATION_STEP));
        Some(UploadSchedule {
            finish_before_deadline_ms: ((u128::from(plan.upload_window_ms) * u128::from(position)) >> 64) as u64,
            max_upload_bytes: plan.max_upload_bytes,
        })
    }

    /// Returns the plan for a period that is `ratio` times as long.
    pub(super) fn scale_period(self, ratio: f64) -> Self {
        Self(self.0.map(|plan| {
            let scale_bytes = |bytes: u64| (bytes as f64 * ratio).ceil() as u64;
            let capacity_bytes = scale_bytes(plan.capacity_bytes);
            let is_limit_withdrawn = ratio > 1.0 && capacity_bytes >= plan.offered_bytes;
            // The window grows only with the bytes that the limit has withheld.
            let window_ratio = ratio.min((plan.offered_bytes as f64 / plan.capacity_bytes as f64).max(1.0));
            LoadStatus {
                capacity_bytes,
                headroom: capacity_bytes as f64 / plan.offered_bytes as f64 - 1.0,
                additional_node_count: if is_limit_withdrawn { 0 } else { plan.additional_node_count },
                upload_window_ms: (plan.upload_window_ms as f64 * window_ratio) as u64,
                max_upload_bytes: plan.max_upload_bytes.filter(|_| !is_limit_withdrawn).map(scale_bytes),
                ..plan
            }
        }))
    }

    /// A round without uploads, or one that is planned already, leaves the plan unchanged.
    pub(super) fn compute_next(self, load: &RoundLoad) -> Self {
        let (previous, upload_bytes) = (self.0.unwrap_or_default(), load.site_bytes.iter().sum::<u64>());
        let rate = load.meter.compute_bytes_per_second().filter(|_| upload_bytes > 0 && load.round != previous.round);
        let Some(bytes_per_second) = rate else { return self };
        let saturated_share = load.meter.saturated_seconds / load.period_seconds;
        let is_saturated = saturated_share >= NEGLIGIBLE_SHARE;
        let peak_rate = load.meter.peak_bytes_per_second.max(bytes_per_second);
        let measured_bytes =
            (load.period_seconds * (PEAK_UPLOAD_SHARE * peak_rate).min(MEAN_UPLOAD_SHARE * bytes_per_second)) as u64;
        let capacity_bytes = match saturated_share {
            MIN_SATURATED_SHARE.. => measured_bytes.max(1),
            NEGLIGIBLE_SHARE.. => measured_bytes.max(upload_bytes),
            _ => measured_bytes.max(upload_bytes).max(previous.capacity_bytes),
        };

        let may_limit =
            previous.max_upload_bytes.is_some() || upload_bytes as f64 > CAPACITY_TOLERANCE * capacity_bytes as f64;
        let max_upload_bytes =
            compute_site_limit(&load.site_bytes, capacity_bytes).filter(|_| may_limit).or_else(|| {
                let growth = match saturated_share {
                    MIN_SATURATED_SHARE.. => (capacity_bytes as f64 / upload_bytes as f64).min(SATURATED_GROWTH),
                    NEGLIGIBLE_SHARE.. => SATURATED_GROWTH,
                    _ if previous.is_saturated => FIRST_UNSATURATED_GROWTH,
                    _ => 2.0,
                };
                let is_used = |limit: &u64| load.site_bytes.iter().any(|bytes| 2 * bytes > *limit);
                // The limit may stem from a round that measured too little, so it ends once all offered bytes would fit.
                let is_needed = (measured_bytes as f64) < CAPACITY_TOLERANCE * previous.offered_bytes as f64;
                previous
                    .max_upload_bytes
                    .filter(|limit| is_needed && is_used(limit))
                    .map(|limit| (limit as f64 * growth).ceil() as u64)
            });
        // Sites under a limit do not say what they would have sent.
        let is_limited = previous.max_upload_bytes.and(max_upload_bytes).is_some();
        let offered_bytes = if is_limited { upload_bytes.max(previous.offered_bytes) } else { upload_bytes };

        let busy_seconds = upload_bytes.min(capacity_bytes) as f64 / bytes_per_second;
        let removed_seconds = upload_bytes as f64 / bytes_per_second - busy_seconds;
        // The close may also have waited for a few slow sites, which no window would help.
        let tail_seconds = (load.meter.unsaturated_seconds - MARGIN_SHARE * load.period_seconds).max(0.0);
        // The retries after an outage take as long again.
        let outage_seconds = 2.0 * load.meter.outage_seconds;
        let overrun_seconds = (load.close_delay_seconds - tail_seconds - outage_seconds)
            .min(load.meter.saturated_seconds)
            - removed_seconds;
        let window_seconds = previous.upload_window_ms as f64 / 1e3;
        let window_seconds = match (is_saturated, previous.is_saturated) {
            (false, true) => window_seconds / FIRST_UNSATURATED_GROWTH,
            (false, false) => window_seconds / 4.0 - NEGLIGIBLE_SHARE * load.period_seconds,
            (true, _) if overrun_seconds < MIN_OVERRUN_SECONDS => window_seconds * 0.95,
            (true, _) => window_seconds + WINDOW_GAIN * overrun_seconds,
        };

        let required_node_count = (load.node_count as u64 * offered_bytes).div_ceil(capacity_bytes) as usize;
        Self(Some(LoadStatus {
            round: load.round,
            upload_bytes,
            offered_bytes,
            capacity_bytes,
            is_saturated,
            headroom: capacity_bytes as f64 / offered_bytes as f64 - 1.0,
            additional_node_count: if max_upload_bytes.is_some() {
                required_node_count.saturating_sub(load.node_count)
            } else {
                0
            },
            close_delay_ms: (load.close_delay_seconds * 1e3) as u64,
            upload_window_ms: (window_seconds.min(busy_seconds) * 1e3) as u64,
            max_upload_bytes,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Condition;

    const PERIOD_SECONDS: f64 = 100.0;

    /// Runs a round in which all sites upload during its last 10 s, spread further by the plan's window.
    fn run_round(plan: LoadPlan, offered_bytes: &[u64], bytes_per_second: f64) -> LoadPlan {
        let previous = plan.0.unwrap_or_default();
        let limit = previous.max_upload_bytes.unwrap_or(u64::MAX);
        let site_bytes = Vec::from_iter(offered_bytes.iter().map(|bytes| limit.min(*bytes)));
        let total_bytes = site_bytes.iter().sum::<u64>();
        let arrival_seconds = 10.0 + previous.upload_window_ms as f64 / 1e3;
        let seconds = arrival_seconds.max(total_bytes as f64 / bytes_per_second);
        let condition = if seconds > arrival_seconds { Condition::Saturated } else { Condition::Healthy };
        let mut meter = RoundMeter::default();
        // Nodes miss heartbeats during the sync.
        for condition in [Condition::Outage, Condition::Healthy] {
            meter.record_interval(Duration::from_secs(20), condition, 0, false);
        }
        (0..100).for_each(|_| {
            meter.record_interval(
                Duration::from_secs_f64(seconds / 100.0),
                condition,
                total_bytes / 100,
                seconds > arrival_seconds,
            )
        });
        plan.compute_next(&RoundLoad {
            round: previous.round.get_next(),
            period_seconds: PERIOD_SECONDS,
            close_delay_seconds: seconds - arrival_seconds,
            site_bytes,
            node_count: 5,
            meter,
        })
    }

    #[test]
    fn spare_capacity_gives_no_schedule() {
        let plan = run_round(LoadPlan::default(), &[1000; 9], 1000.0);
        assert_eq!(plan.get_schedule("north", Version(2)), None);
        assert!(plan.0.unwrap().headroom > 3.0 && plan.0.unwrap().additional_node_count == 0, "{plan:?}");
    }

    #[test]
    fn burst_that_fits_the_period_is_spread_without_a_byte_limit() {
        let status = run_round(LoadPlan::default(), &[1000; 30], 1000.0).0.unwrap();
        assert!(status.upload_window_ms.abs_diff(30_000) < 10, "{status:?}");
        assert_eq!((status.max_upload_bytes, status.additional_node_count), (None, 0));
    }

    #[test]
    fn byte_limit_spares_small_sites_and_is_withdrawn_when_capacity_returns() {
        let offered_bytes = [1000, 2000, 3000, 30_000, 40_000, 40_000];
        let mut plan = run_round(LoadPlan::default(), &offered_bytes, 1000.0);
        let status = plan.0.unwrap();
        assert!(status.max_upload_bytes.unwrap().abs_diff(13_000) < 10, "{status:?}");
        assert_eq!(status.additional_node_count, 8);
        for _ in 0..5 {
            plan = run_round(plan, &offered_bytes, 20_000.0);
        }
        assert_eq!(plan.get_schedule("north", Version(7)), None, "{plan:?}");
    }

    #[test]
    fn byte_limit_ends_when_a_saturated_burst_shows_capacity_for_the_offered_bytes() {
        let offered_bytes = [10_000; 9];
        let plan = run_round(LoadPlan::default(), &offered_bytes, 1000.0);
        assert!(plan.0.unwrap().max_upload_bytes.is_some(), "{plan:?}");
        let plan = LoadPlan(plan.0.map(|status| LoadStatus { upload_window_ms: 0, ..status }));
        let status = run_round(plan, &offered_bytes, 3000.0).0.unwrap();
        assert_eq!((status.is_saturated, status.max_upload_bytes), (true, None), "{status:?}");
    }

    #[test]
    fn outage_or_stall_alone_gives_no_schedule() {
        for condition in [Condition::Outage, Condition::Saturated] {
            let mut meter = RoundMeter::default();
            meter.record_interval(Duration::from_secs(40), condition, 0, false);
            meter.record_interval(Duration::from_secs(2), Condition::Saturated, 1000, true);
            let (round, period_seconds, site_bytes) = (Version(1), PERIOD_SECONDS, vec![1000]);
            let load = RoundLoad { round, period_seconds, close_delay_seconds: 35.0, site_bytes, node_count: 5, meter };
            assert_eq!(LoadPlan::default().compute_next(&load).get_schedule("north", Version(2)), None);
        }
    }

    #[test]
    fn short_stalls_give_no_schedule() {
        let (mut meter, tick) = (RoundMeter::default(), Duration::from_millis(150));
        for _ in 0..100 {
            (0..3).for_each(|_| meter.record_interval(tick, Condition::Saturated, 0, false));
            meter.record_interval(tick, Condition::Healthy, 1000, true);
            meter.record_interval(tick, Condition::Healthy, 0, false);
        }
        let (round, period_seconds, site_bytes) = (Version(1), 75.0, vec![1000; 100]);
        let load = RoundLoad { round, period_seconds, close_delay_seconds: 0.0, site_bytes, node_count: 5, meter };
        assert_eq!(LoadPlan::default().compute_next(&load).get_schedule("north", Version(2)), None);
    }

    #[test]
    fn one_replica_set_causes_a_byte_limit_only_if_its_queue_advances() {
        for is_advancing in [false, true] {
            let (mut meter, tick) = (RoundMeter::default(), Duration::from_millis(150));
            for tick_index in 0..600 {
                meter.record_interval(tick, Condition::Saturated, 100, is_advancing && tick_index % 3 == 2);
            }
            let (round, period_seconds, site_bytes) = (Version(1), PERIOD_SECONDS, vec![1000; 60]);
            let load = RoundLoad { round, period_seconds, close_delay_seconds: 0.0, site_bytes, node_count: 6, meter };
            let limit = LoadPlan::default().compute_next(&load).0.unwrap().max_upload_bytes;
            assert_eq!(limit.map(|bytes| bytes.abs_diff(500) < 5), is_advancing.then_some(true), "limit = {limit:?}");
        }
    }

    #[test]
    fn every_site_gives_up_about_half_the_window_over_ten_rounds() {
        let plan = LoadPlan(Some(LoadStatus { upload_window_ms: 1000, ..LoadStatus::default() }));
        let get_lead_ms =
            |site, round| plan.get_schedule(&format!("site-{site}"), Version(round)).unwrap().finish_before_deadline_ms;
        for site in 0..400 {
            let mean_ms = (1..=10).map(|round| get_lead_ms(site, round)).sum::<u64>() / 10;
            assert!(mean_ms.abs_diff(500) < 100, "site {site}: {mean_ms} ms");
        }
        assert!((0..400).filter(|site| get_lead_ms(*site, 1) < 250).count().abs_diff(100) < 25);
    }
}
