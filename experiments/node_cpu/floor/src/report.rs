//! The Markdown table of results. CPU figures are seconds per GB of f32 deltas, for all nodes together.

use crate::driver::RoundResult;
use crate::meter::{PHASE_NAMES, Phase, Usage};

pub fn print_header() {
    let first_columns = ["Variant", "Total", "Without first touch"];
    let last_columns = ["Polls per GB", "Ack p50, ms", "Ack p99, ms", "Round, s"];
    let columns = [&first_columns[..], &PHASE_NAMES, &last_columns].concat();
    println!("| {} |\n{}|", columns.join(" | "), "|---".repeat(columns.len()));
}

fn sum_per_gigabyte(rounds: &[RoundResult], get_value: impl Fn(&Usage) -> f64) -> f64 {
    let gigabytes: f64 = rounds.iter().map(|round| round.delta_bytes as f64 / 1e9).sum();
    rounds.iter().flat_map(|round| &round.usages).map(get_value).sum::<f64>() / gigabytes
}

pub fn print_row(name: &str, rounds: &[RoundResult]) {
    let phases: [f64; PHASE_NAMES.len()] =
        std::array::from_fn(|phase| sum_per_gigabyte(rounds, |usage| usage.cpu_seconds[phase]));
    let total: f64 = phases.iter().sum();
    let totals = [total, total - phases[Phase::FirstTouch as usize]];
    let seconds: String = totals.into_iter().chain(phases).map(|seconds| format!(" {seconds:.2} |")).collect();
    let poll_count = sum_per_gigabyte(rounds, |usage| usage.call_counts[Phase::Wakeup as usize] as f64);
    let mut latencies: Vec<_> = rounds.iter().flat_map(|round| &round.latencies).collect();
    latencies.sort();
    let [median, p99] = [50, 99].map(|percent| 1e3 * latencies[latencies.len() * percent / 100].as_secs_f64());
    let round_seconds = rounds.iter().map(|round| round.wall_time.as_secs_f64()).sum::<f64>() / rounds.len() as f64;
    println!("| {name} |{seconds} {poll_count:.0} | {median:.1} | {p99:.1} | {round_seconds:.1} |");
}
