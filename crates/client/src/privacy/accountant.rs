//! Converts between (epsilon, delta) and the cost of Gaussian mechanisms.
//!
//! A mechanism whose sensitivity is mu times its noise deviation is mu-GDP, and the squares of mu add under
//! composition. Costs are integers, so that sums of them are exact. See journal/differential-privacy.md.

use std::f64::consts::{SQRT_2, TAU};

/// The square of mu, in units of 2^-32.
pub type Cost = u64;

const COST_SCALE: f64 = (1u64 << 32) as f64;

pub(super) fn compute_mu(cost: Cost) -> f64 {
    (cost as f64 / COST_SCALE).sqrt()
}

/// Returns the largest cost that is (`epsilon`, `delta`)-differentially private.
pub(super) fn compute_budget(epsilon: f64, delta: f64) -> Cost {
    let (mu, _) = find_boundary(|mu| compute_delta(epsilon, mu) <= delta);
    (mu * mu * COST_SCALE) as Cost
}

/// Returns the smallest epsilon for which `cost` is (epsilon, `delta`)-differentially private.
fn compute_epsilon(cost: Cost, delta: f64) -> f64 {
    if cost == 0 { 0.0 } else { find_boundary(|epsilon| compute_delta(epsilon, compute_mu(cost)) > delta).1 }
}

/// Like [`compute_epsilon`], rounded up to four decimals.
pub(super) fn convert_to_epsilon(cost: Cost, delta: f64) -> f64 {
    (compute_epsilon(cost, delta) * 1e4).ceil() / 1e4
}

fn compute_delta(epsilon: f64, mu: f64) -> f64 {
    let compute_tail = |threshold: f64| libm::erfc(threshold / SQRT_2) / 2.0;
    let (lower, upper) = (epsilon / mu - mu / 2.0, epsilon / mu + mu / 2.0);
    if upper < 30.0 {
        return compute_tail(lower) - epsilon.exp() * compute_tail(upper);
    }
    // The exponential would overflow. The tail at x is at least the density times x / (1 + x^2), which overstates delta.
    compute_tail(lower) - (-lower * lower / 2.0).exp() / TAU.sqrt() * upper / (1.0 + upper * upper)
}

/// Returns adjacent values for which `is_below` is true and false.
fn find_boundary(is_below: impl Fn(f64) -> bool) -> (f64, f64) {
    (0..100).fold((0.0, 1e10), |(low, high), _| {
        let middle = f64::midpoint(low, high);
        if is_below(middle) { (middle, high) } else { (low, middle) }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected values are those of the PLD accountant of Google's dp-accounting.
    #[test]
    fn epsilon_matches_an_independent_accountant() {
        for (noise_multiplier, step_count, delta, expected) in [
            (4.24, 40, 1e-6, 7.75552),
            (6.0, 1, 1e-6, 0.68578),
            (5.9, 42, 1e-6, 5.43944),
            (10.0, 40, 1e-9, 3.74547),
            (1.0, 20, 1e-5, 28.37347),
        ] {
            let epsilon = compute_epsilon(step_count * (COST_SCALE / f64::powi(noise_multiplier, 2)) as Cost, delta);
            assert!((epsilon - expected).abs() < 1e-4, "{epsilon} differs from {expected}");
        }
    }

    #[test]
    fn whole_budget_stays_within_its_epsilon() {
        for (epsilon, delta) in [(0.1, 1e-12), (0.1, 0.01), (3.0, 1e-6), (8.0, 1e-6), (500.0, 1e-6), (1e8, 1e-6)] {
            let spent_epsilon = compute_epsilon(compute_budget(epsilon, delta), delta);
            assert!((0.99999 * epsilon..=epsilon).contains(&spent_epsilon), "{spent_epsilon} of {epsilon}");
        }
    }
}
