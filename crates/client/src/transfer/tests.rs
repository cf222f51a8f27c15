use std::time::Duration;

use tokio::time::Instant;

use super::Direction;
use super::hedging::{HedgeInputs, compute_hedge_delay};
use super::link_estimate::LinkEstimate;
use super::link_rate::RateHistory;
use super::window::{Window, compute_connection_count};
use super::zones::ZoneRoundTrips;

const TRANSFER_BYTES: u64 = 1_000_000;
const LINK_BYTES_PER_SECOND: f64 = 2.5e6;
const SECOND: Duration = Duration::from_secs(1);

/// At 80 ms and 0.5% packet loss, a connection carries 25 KB in a round trip.
fn simulate_lossy_upload(chunk_bytes: u64, chunk_count: u64, known_rate: Option<f64>) -> f64 {
    simulate_upload(chunk_bytes, chunk_count, known_rate, Duration::from_millis(80), 25e3, |_| Duration::ZERO)
}

/// Returns the share of the link's rate that an upload gets in a fluid model. Each transfer has a connection that carries
/// `connection_bytes` in a round trip, and headers take 5% of the link. `get_node_latency` takes a transfer's index.
fn simulate_upload(
    chunk_bytes: u64,
    chunk_count: u64,
    known_rate: Option<f64>,
    round_trip: Duration,
    connection_bytes: f64,
    get_node_latency: impl Fn(usize) -> Duration,
) -> f64 {
    let (started_at, step) = (Instant::now(), Duration::from_millis(1));
    let (mut link, mut window) =
        (LinkEstimate::new(Direction::Upload, started_at), Window::new(Direction::Upload, started_at));
    link.restore_history(RateHistory::from_rate(known_rate));
    let (mut now, mut unstarted_count, mut transfers) = (started_at, chunk_count, Vec::new());
    while window.delivered_bytes < chunk_bytes * chunk_count {
        while unstarted_count > 0 && window.get_start_delay(&link, round_trip, now) == Some(Duration::ZERO) {
            unstarted_count -= 1;
            let index = window.record_start(chunk_bytes, &link, now);
            transfers.push((chunk_bytes as f64, now, index, link.begin_transfer(chunk_bytes, now)));
        }
        now += step;
        let sending_count = transfers.iter().filter(|(unsent_bytes, ..)| *unsent_bytes > 0.0).count();
        let rate =
            (0.95 * LINK_BYTES_PER_SECOND / sending_count as f64).min(connection_bytes / round_trip.as_secs_f64());
        for (unsent_bytes, sent_at, ..) in transfers.iter_mut().filter(|(unsent_bytes, ..)| *unsent_bytes > 0.0) {
            (*unsent_bytes, *sent_at) = (*unsent_bytes - rate * step.as_secs_f64(), now);
        }
        let is_answered = |sent_at: Instant, index| sent_at + round_trip + get_node_latency(index) <= now;
        for (.., index, start) in transfers.extract_if(.., |(_, sent_at, index, _)| is_answered(*sent_at, *index)) {
            link.record_delivery(chunk_bytes, start, now);
            link.end_transfer(chunk_bytes, now);
            window.record_end(index, chunk_bytes);
        }
    }
    window.delivered_bytes as f64 / (now - started_at).as_secs_f64() / LINK_BYTES_PER_SECOND
}

#[test]
fn upload_fills_a_lossy_link() {
    for (known_rate, min_share) in [(None, 0.7), (Some(0.9 * LINK_BYTES_PER_SECOND), 0.8)] {
        for (chunk_bytes, chunk_count) in [(220_000, 128), (1_320_000, 45), (1_320_000, 65)] {
            let share = simulate_lossy_upload(chunk_bytes, chunk_count, known_rate);
            assert!(share > min_share, "{share} with {chunk_count} chunks and known_rate {known_rate:?}");
        }
    }
}

#[test]
fn upload_fills_the_link_although_some_replies_take_seconds() {
    for (period, slow_seconds, min_share) in [(20, 6, 0.93), (4, 2, 0.93), (2, 2, 0.85)] {
        // The last replies are quick, because no window can hide them.
        let get_latency = |index| if index % period == 0 && index < 430 { slow_seconds * SECOND } else { SECOND / 5 };
        let known_rate = Some(0.9 * LINK_BYTES_PER_SECOND);
        let share = simulate_upload(225_000, 500, known_rate, Duration::from_millis(30), f64::INFINITY, get_latency);
        assert!(share > min_share, "{share} if one reply in {period} takes {slow_seconds} s");
    }
}

#[test]
fn short_or_slow_link_keeps_one_connection() {
    assert_eq!(compute_connection_count(LINK_BYTES_PER_SECOND, Duration::from_millis(30)), 1);
    assert_eq!(compute_connection_count(50e3, Duration::from_millis(300)), 1);
}

#[test]
fn late_timer_does_not_delay_later_starts() {
    let now = Instant::now();
    let (link, mut window) = (LinkEstimate::new(Direction::Download, now), Window::new(Direction::Download, now));
    window.record_start(180_000, &link, now);
    let interval = window.get_start_delay(&link, Duration::ZERO, now).unwrap();
    let late_start = now + interval * 3 / 2;
    window.record_start(180_000, &link, late_start);
    assert_eq!(window.get_start_delay(&link, Duration::ZERO, late_start), Some(Duration::from_millis(5)));
}

#[test]
fn silent_transfer_is_hedged_within_a_minute_whatever_its_queue() {
    let inputs = HedgeInputs { queue_duration: 600 * SECOND, request_timeout: Duration::MAX, ..HedgeInputs::default() };
    assert_eq!(compute_hedge_delay(inputs), 46 * SECOND);
    assert_eq!(compute_hedge_delay(HedgeInputs { queue_duration: SECOND, hedge_count: 1, ..inputs }), 6 * SECOND);
}

#[test]
fn link_is_idle_only_by_a_rate_measured_in_the_same_set_of_transfers() {
    for (begins_period, expected_millis) in [(false, 8500), (true, 0)] {
        let now = Instant::now();
        let mut link = LinkEstimate::new(Direction::Upload, now);
        let start = link.begin_transfer(TRANSFER_BYTES, now);
        link.record_delivery(TRANSFER_BYTES, start, now + SECOND);
        link.end_transfer(TRANSFER_BYTES, now + SECOND);
        if begins_period {
            link.begin_period(now + SECOND);
        }
        link.begin_transfer(TRANSFER_BYTES, now + SECOND);
        assert_eq!(link.get_idle_duration(now + 11 * SECOND).as_millis(), expected_millis);
    }
}

#[test]
fn refusals_limit_the_window_until_deliveries_or_a_new_period_restore_it() {
    let now = Instant::now();
    let mut link = LinkEstimate::new(Direction::Upload, now);
    let start = link.begin_transfer(TRANSFER_BYTES, now);
    (0..3).for_each(|_| link.record_refusal());
    assert_eq!(link.max_window_bytes, TRANSFER_BYTES / 2);
    link.record_delivery(1600, start, now);
    assert_eq!(link.max_window_bytes, TRANSFER_BYTES / 2 + 100);
    link.begin_period(now);
    assert_eq!(link.max_window_bytes, u64::MAX);
}

#[test]
fn warning_of_low_memory_suspends_the_window() {
    let now = Instant::now();
    let (mut link, mut window) = (LinkEstimate::new(Direction::Upload, now), Window::new(Direction::Upload, now));
    (0..3).for_each(|_| _ = window.record_start(1000, &link, now));
    link.low_memory_at = Some(now);
    assert_eq!(window.get_start_delay(&link, Duration::ZERO, now), None);
    assert_eq!(window.get_start_delay(&link, Duration::ZERO, now + SECOND), Some(Duration::ZERO));
}

#[test]
fn zones_within_the_tolerance_are_equally_near() {
    let mut zones = ZoneRoundTrips::default();
    assert_eq!(zones.get_distance_rank("near"), 0);
    for (zone, millis) in [("near", 900), ("near", 30), ("near", 200), ("adjacent", 38), ("far", 60), ("farthest", 100)]
    {
        zones.record_latency(&zone.into(), Duration::from_millis(millis));
    }
    let ranks = ["near", "adjacent", "far", "farthest", "unmeasured"].map(|zone| zones.get_distance_rank(zone));
    assert!(ranks[..2] == [0, 0] && ranks[1..].is_sorted_by(|left, right| left < right), "{ranks:?}");
}

#[test]
fn skipped_or_refused_transfer_does_not_lower_the_peak_rate() {
    let now = Instant::now();
    let mut link = LinkEstimate::new(Direction::Upload, now);
    let (initial_rate, start) = (link.get_peak_rate(), link.begin_transfer(TRANSFER_BYTES, now));
    link.record_delivery(0, start, now + SECOND);
    assert_eq!((link.get_peak_rate(), link.delivered_at), (initial_rate, None));
}
