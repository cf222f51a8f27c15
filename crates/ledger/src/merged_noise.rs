//! The noise and the pooled statistics that a private site can expect in the open round.
//!
//! Every site asks in every round. A [`NoiseEstimator`] therefore reads all sites' steps once, outside the ledger's lock,
//! and then answers from rounded and pooled figures. Nothing here is part of the state.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_protocol::instructions::{Reservation, partition_reserved_experts};
use moefed_protocol::privacy::{MergedNoise, NoisySum};
use moefed_protocol::{ExpertIndex, FeatureLevel, Version};

use crate::Ledger;
use crate::accounts::Accounts;
use crate::privacy::PrivateStep;
use crate::shared::Shared;

/// The factor by which a round's noise may exceed the planned one if the largest contributors miss the round.
const ABSENCE_TOLERANCE: f64 = 3.0;
/// A client of feature level 4 limits its own noise to this multiple of the planned one: `MAX_OWN_NOISE_STEPS` in Python.
const MAX_OWN_NOISE_FACTOR: f32 = 2.5;
/// Winsorizing replaces the least and the greatest value, so it needs a third.
const MIN_POOLED_SITE_COUNT: usize = 3;
/// An estimator may lack the latest step of one in this many sites, so a round's commits rebuild it about this often.
const SITES_PER_OUTDATED_STEP: usize = 32;

#[derive(Clone)]
struct PeerStep {
    step: Arc<PrivateStep>,
    /// The site took part in the last round and continues beyond the open one, into which a late step would be deferred.
    is_expected: bool,
    /// False for a step that precedes a revert or a restore, which measured another model.
    is_pooled: bool,
}

/// The part of the ledger that a [`NoiseEstimator`] is built from.
pub struct PrivateSteps {
    /// The latest version and the open round.
    versions: [Version; 2],
    /// With `accounts`, it covers every change of who is a site of the study.
    action_count: u64,
    accounts: Shared<Accounts>,
    /// The open round's commits, each of which changes at most one step.
    commit_count: usize,
    reservations: Vec<Reservation>,
    steps: BTreeMap<String, PeerStep>,
}

/// A site that asks for an estimate, with its last step.
pub struct NoiseQuery {
    site: String,
    level: FeatureLevel,
    step: Option<Arc<PrivateStep>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Contributor {
    token_count: u64,
    /// Among equal counts, the sites with the least noise come last and are the first to be assumed absent.
    deviation_bits: Reverse<u32>,
}

/// Equal contributors with their number, in ascending order. The rounding of [`Contributor::new`] bounds its length.
type Histogram = Vec<(Contributor, usize)>;

/// Whether a site is in each reservation, with the name and the length of a statistic.
type PoolKey = (Vec<bool>, String, usize);

pub struct NoiseEstimator {
    basis: PrivateSteps,
    /// By expert. `None` stands for the shared parameters.
    contributors: BTreeMap<Option<ExpertIndex>, Histogram>,
    pooled_sums: BTreeMap<PoolKey, NoisySum>,
}

impl Contributor {
    /// A caller that chooses its own figures can solve the estimate for another site's. Counts are therefore rounded to a
    /// power of two, and other sites' deviations, which follow from their patient counts, to about one decimal digit.
    fn new(is_caller: bool, token_count: u64, deviation: f32) -> Self {
        let deviation = if is_caller { deviation } else { round_to_bits(deviation, 4).min(f32::MAX) };
        Self { token_count: round_to_bits(token_count as f32, 1) as u64, deviation_bits: Reverse(deviation.to_bits()) }
    }
}

/// Rounds a positive `value` to the nearest number with `bit_count` significant bits.
fn round_to_bits(value: f32, bit_count: u32) -> f32 {
    let step = 1 << (f32::MANTISSA_DIGITS - bit_count);
    f32::from_bits((value.to_bits() + step / 2) / step * step)
}

impl Ledger {
    fn get_open_reservations(&self) -> &[Reservation] {
        self.get_round(self.open_round).map_or(&[], |round| &round.reservations)
    }

    fn count_open_commits(&self) -> usize {
        self.get_round(self.open_round).map_or(0, |round| round.submissions.len())
    }

    fn iterate_peer_steps(&self) -> impl Iterator<Item = (&String, PeerStep)> {
        let first_pooled_round = self.latest_version.max(self.get_republished_version().get_next());
        self.privacy.last_steps.iter().map(move |(site, step)| {
            let is_active = self.check_site(site).is_ok();
            let continues = step.round.0 + u64::from(step.remaining_steps) > self.open_round.0;
            let is_expected = is_active && step.round >= self.latest_version && continues;
            (
                site,
                PeerStep { step: step.clone(), is_expected, is_pooled: is_active && step.round >= first_pooled_round },
            )
        })
    }

    pub fn copy_private_steps(&self) -> PrivateSteps {
        PrivateSteps {
            versions: [self.latest_version, self.open_round],
            action_count: self.get_action_count(),
            accounts: self.accounts.create_copy(),
            commit_count: self.count_open_commits(),
            reservations: self.get_open_reservations().to_vec(),
            steps: self.iterate_peer_steps().map(|(site, step)| (site.clone(), step)).collect(),
        }
    }

    pub fn create_noise_query(&self, site: &str, level: FeatureLevel) -> NoiseQuery {
        NoiseQuery { site: site.into(), level, step: self.privacy.last_steps.get(site).cloned() }
    }
}

impl PrivateSteps {
    /// Returns about the size of the counts and statistics.
    pub fn count_bytes(&self) -> usize {
        let count_values = |step: &PrivateStep| step.statistics.values().map(|sum| sum.values.len()).sum::<usize>();
        self.steps.values().map(|peer| 8 * peer.step.tokens.0.len() + 4 * count_values(&peer.step)).sum()
    }

    /// Returns what `step` contributes to each expert that `site` may train, and to the shared parameters.
    fn list_contributions(
        &self,
        site: &str,
        step: &PrivateStep,
        is_caller: bool,
    ) -> BTreeMap<Option<ExpertIndex>, Contributor> {
        let [_, excluded_experts] = partition_reserved_experts(&self.reservations, site);
        let counts = step.tokens.0.iter().filter(|(expert, _)| !excluded_experts.contains(expert));
        let counts = counts.map(|(expert, count)| (Some(*expert), u64::from(*count)));
        let counts = [(None, step.tokens.get_total())].into_iter().chain(counts);
        counts.map(|(expert, count)| (expert, Contributor::new(is_caller, count, step.gradient_deviation))).collect()
    }

    /// Sites with different reservations train different models, so their statistics are pooled separately.
    fn iterate_sums<'a>(&self, site: &str, step: &'a PrivateStep) -> impl Iterator<Item = (PoolKey, &'a NoisySum)> {
        let memberships = Vec::from_iter(self.reservations.iter().map(|reservation| reservation.sites.contains(site)));
        step.statistics.iter().map(move |(name, sum)| ((memberships.clone(), name.clone(), sum.values.len()), sum))
    }
}

impl NoiseEstimator {
    pub fn new(basis: PrivateSteps) -> Self {
        let (mut contributors, mut pools) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (site, PeerStep { step, is_expected, is_pooled }) in &basis.steps {
            if *is_expected {
                for (expert, contributor) in basis.list_contributions(site, step, false) {
                    contributors.entry(expert).or_default().push(contributor);
                }
            }
            if *is_pooled {
                basis.iterate_sums(site, step).for_each(|(key, sum)| pools.entry(key).or_default().push(sum));
            }
        }
        let build_histogram = |(expert, mut contributors): (_, Vec<Contributor>)| {
            contributors.sort_unstable();
            (expert, contributors.chunk_by(Contributor::eq).map(|equals| (equals[0], equals.len())).collect())
        };
        let pooled_sums = pools.into_iter().filter_map(|(key, sums)| Some((key, pool_sums(&sums)?))).collect();
        Self { basis, contributors: contributors.into_iter().map(build_histogram).collect(), pooled_sums }
    }

    /// Returns whether this estimator stands for `ledger`. Below [`SITES_PER_OUTDATED_STEP`] sites it must be exact.
    pub fn is_current(&self, ledger: &Ledger) -> bool {
        let PrivateSteps { versions, action_count, accounts, commit_count, reservations, steps } = &self.basis;
        let site_count = steps.len().max(ledger.privacy.last_steps.len());
        (*versions, *action_count) == ([ledger.latest_version, ledger.open_round], ledger.get_action_count())
            && accounts.is_copy_of(&ledger.accounts)
            && reservations == ledger.get_open_reservations()
            && ledger.count_open_commits().abs_diff(*commit_count) <= site_count / SITES_PER_OUTDATED_STEP
    }

    /// Counts only private steps: the caller's last one, and those of the other sites that are expected.
    ///
    /// A much noisier site lowers its own rate, so its deviation is capped, except for a caller without that limit.
    pub fn estimate_merged_noise(&self, NoiseQuery { site, level, step }: &NoiseQuery) -> MergedNoise {
        let limiting_step = step.as_ref().filter(|_| *level >= FeatureLevel::V4);
        let max_deviation = limiting_step.map_or(f32::MAX, |step| MAX_OWN_NOISE_FACTOR * step.gradient_deviation);
        let own = step.as_ref().map(|step| self.basis.list_contributions(site, step, true)).unwrap_or_default();
        let counted_step = self.basis.steps.get(site).filter(|peer| peer.is_expected);
        let counted = counted_step.map(|it| self.basis.list_contributions(site, &it.step, false)).unwrap_or_default();
        let estimate = |expert: &Option<ExpertIndex>| {
            let (histogram, counted) = (self.contributors.get(expert).into_iter().flatten(), counted.get(expert));
            let others = histogram.map(|(other, count)| (*other, count - usize::from(Some(other) == counted)));
            estimate_deviation(own.get(expert).copied(), others, max_deviation)
        };
        let experts = self.contributors.keys().chain(own.keys().filter(|it| !self.contributors.contains_key(it)));
        let own_sums = step.iter().flat_map(|step| self.basis.iterate_sums(site, step));
        MergedNoise {
            experts: experts.filter_map(|expert| Some(((*expert)?, estimate(expert)?))).collect(),
            shared: estimate(&None),
            statistics: own_sums
                .filter_map(|(key, _)| Some((key.1.clone(), self.pooled_sums.get(&key)?.clone())))
                .collect(),
        }
    }
}

/// A sum in which the least and the greatest value are replaced by their neighbours. They never enter the addition, where
/// they could absorb the others.
struct WinsorizedSum {
    extremes: [f64; 2],
    inner_extremes: [f64; 2],
    inner_sum: f64,
}

impl WinsorizedSum {
    fn new(first: f64, second: f64) -> Self {
        let extremes = [first.min(second), first.max(second)];
        Self { extremes, inner_extremes: [f64::INFINITY, f64::NEG_INFINITY], inner_sum: 0.0 }
    }

    fn add_value(&mut self, value: f64) {
        let ([min, max], [inner_min, inner_max]) = (self.extremes, self.inner_extremes);
        let inner_value = value.max(min).min(max);
        self.extremes = [min.min(value), max.max(value)];
        self.inner_extremes = [inner_min.min(inner_value), inner_max.max(inner_value)];
        self.inner_sum += inner_value;
    }

    fn get_total(&self) -> f64 {
        self.inner_extremes[0] + self.inner_sum + self.inner_extremes[1]
    }
}

/// Adds `sums` of one length. Each element is winsorized, so that no single site decides it, whether by a loss of another
/// scale or by its noise.
fn pool_sums(sums: &[&NoisySum]) -> Option<NoisySum> {
    if sums.len() < MIN_POOLED_SITE_COUNT {
        return None;
    }
    // The variance is the last element.
    let iterate_values = |index: usize| {
        sums[index].values.iter().map(|value| f64::from(*value)).chain([f64::from(sums[index].deviation).powi(2)])
    };
    let mut totals = Vec::from_iter(
        iterate_values(0).zip(iterate_values(1)).map(|(first, second)| WinsorizedSum::new(first, second)),
    );
    for index in 2..sums.len() {
        totals.iter_mut().zip(iterate_values(index)).for_each(|(total, value)| total.add_value(value));
    }
    let convert_to_f32 = |value: f64| (value as f32).clamp(f32::MIN, f32::MAX);
    // The winsorized sum of n equal Gaussians has the variance of about n + 1.
    let variance = totals.pop()?.get_total() * (1.0 + 1.0 / sums.len() as f64);
    let values = totals.iter().map(|total| convert_to_f32(total.get_total())).collect();
    Some(NoisySum { values, deviation: convert_to_f32(variance.sqrt()) })
}

/// A small site's noise is safe only while larger sites outweigh it. The estimate therefore allows for the absence of
/// the larger half of the other sites, and of at least two.
fn estimate_deviation(
    own: Option<Contributor>,
    others: impl Iterator<Item = (Contributor, usize)> + Clone,
    max_deviation: f32,
) -> Option<f32> {
    let merge_deviations = |other_count: usize| {
        let (mut remaining_count, mut variance, mut weight) = (other_count + usize::from(own.is_some()), 0.0, 0.0);
        for (contributor, count) in own.map(|own| (own, 1)).into_iter().chain(others.clone()) {
            let (count, tokens) = (count.min(remaining_count), contributor.token_count as f64);
            let deviation = f32::from_bits(contributor.deviation_bits.0).min(max_deviation);
            variance += count as f64 * (tokens * f64::from(deviation)).powi(2);
            weight += count as f64 * tokens;
            remaining_count -= count;
        }
        (weight > 0.0).then(|| variance.sqrt() / weight)
    };
    let other_count: usize = others.clone().map(|(_, count)| count).sum();
    let present_deviation = merge_deviations(other_count.saturating_sub((other_count / 2).max(2)))?;
    Some(merge_deviations(other_count)?.max(present_deviation / ABSENCE_TOLERANCE) as f32)
}
