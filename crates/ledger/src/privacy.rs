//! Each site's declared privacy mode, its witnessed charges, and the noise that its next step will bring.
//!
//! A site's charge count never decreases, except by a restore, and one count never has two charge ids.

use std::collections::BTreeMap;

use moefed_protocol::admin::Role;
use moefed_protocol::instructions::{Reservation, partition_reserved_experts};
use moefed_protocol::privacy::{MergedNoise, NoisySum, SitePrivacy};
use moefed_protocol::{ApiError, FeatureLevel, ManifestSummary, TokenCounts, Version};
use serde::{Deserialize, Serialize};

use crate::state::create_conflict;
use crate::{Ledger, Outcome, Response};

/// The factor by which a round's noise may exceed the planned one if the largest contributors miss the round.
const ABSENCE_TOLERANCE: f64 = 3.0;
/// A client of feature level 4 limits its own noise to this multiple of the planned one: `MAX_OWN_NOISE_STEPS` in Python.
const MAX_OWN_NOISE_FACTOR: f32 = 2.5;
/// Winsorizing replaces the least and the greatest value, so it needs a third.
const MIN_POOLED_SITE_COUNT: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PrivacyState {
    pub sites: BTreeMap<String, SitePrivacy>,
    /// The last acknowledged step of each site whose campaign continues.
    last_steps: BTreeMap<String, PrivateStep>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct PrivateStep {
    round: Version,
    remaining_steps: u32,
    tokens: TokenCounts,
    gradient_deviation: f32,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    statistics: BTreeMap<String, NoisySum>,
}

struct Contributor {
    is_caller: bool,
    token_count: u64,
    deviation: f32,
}

impl Contributor {
    /// A caller that chooses its own figures can solve the estimate for another site's. Counts are therefore rounded to a
    /// power of two, and other sites' deviations, which follow from their patient counts, to about one decimal digit.
    fn new(is_caller: bool, token_count: u64, deviation: f32) -> Self {
        let deviation = if is_caller { deviation } else { round_to_bits(deviation, 4).min(f32::MAX) };
        Self { is_caller, token_count: round_to_bits(token_count as f32, 1) as u64, deviation }
    }
}

/// Rounds a positive `value` to the nearest number with `bit_count` significant bits.
fn round_to_bits(value: f32, bit_count: u32) -> f32 {
    let step = 1 << (f32::MANTISSA_DIGITS - bit_count);
    f32::from_bits((value.to_bits() + step / 2) / step * step)
}

impl PrivacyState {
    pub fn record_acknowledgement(&mut self, round: Version, manifest: &ManifestSummary) {
        let Some(mode) = manifest.privacy.as_ref().map(|privacy| privacy.mode) else { return };
        let uncharged = SitePrivacy { mode, charge_count: 0, charge_id: None, max_epsilon: 0.0 };
        self.sites.entry(manifest.site.clone()).or_insert(uncharged).mode = mode;
        self.last_steps.remove(&manifest.site);
        if let Some(noise) = manifest.get_noise().filter(|noise| noise.remaining_steps > 0) {
            let (remaining_steps, gradient_deviation) = (noise.remaining_steps, noise.gradient_deviation);
            let (tokens, statistics) = (manifest.tokens.clone(), noise.statistics.clone());
            let step = PrivateStep { round, remaining_steps, tokens, gradient_deviation, statistics };
            self.last_steps.insert(manifest.site.clone(), step);
        }
    }
}

impl Ledger {
    pub fn get_site_privacy(&self) -> &BTreeMap<String, SitePrivacy> {
        &self.privacy.sites
    }

    /// Returns whether `site` has been charged, and has no campaign that continues into the open round.
    pub(crate) fn is_between_campaigns(&self, site: &str) -> bool {
        let continues = |step: &PrivateStep| step.round.0 + u64::from(step.remaining_steps) >= self.open_round.0;
        self.privacy.sites.get(site).is_some_and(|privacy| privacy.charge_count > 0)
            && !self.privacy.last_steps.get(site).is_some_and(continues)
    }

    /// An evaluation that follows a step is charged after its manifest is spooled, and witnessed before its commit.
    pub(crate) fn get_receipt_epsilon(&self, site: &str, declared_epsilon: f64) -> f64 {
        let witnessed = self.privacy.sites.get(site).filter(|_| self.feature_level >= FeatureLevel::V4);
        witnessed.map_or(declared_epsilon, |privacy| privacy.max_epsilon.max(declared_epsilon))
    }

    pub(crate) fn witness_charges(&mut self, site: String, privacy: SitePrivacy) -> Response {
        self.accounts.check_role(&site, Role::Site)?;
        let SitePrivacy { charge_count, charge_id, max_epsilon, .. } = privacy;
        if !(0.0..f64::INFINITY).contains(&max_epsilon) {
            return Err(ApiError::invalid_input(format!(
                "max_epsilon is {max_epsilon}, expected a finite number >= 0"
            )));
        }
        if let Some(witnessed) = self.privacy.sites.get(&site)
            && charge_count <= witnessed.charge_count
            && (charge_count, charge_id) != (witnessed.charge_count, witnessed.charge_id)
        {
            return Err(create_conflict(format!(
                "the record of site {site} has {charge_count} charges, and lacks charge {} that the cluster has witnessed",
                witnessed.charge_count
            )));
        }
        if charge_count > self.privacy.sites.get(&site).map_or(0, |witnessed| witnessed.charge_count) {
            self.check_writable()?;
        }
        self.privacy.sites.insert(site, privacy);
        Ok(Outcome::Applied)
    }

    /// Counts only private steps. Another site counts if it took part in the last round and continues beyond the open
    /// one, into which a late step of `caller` would be deferred.
    ///
    /// A much noisier site lowers its own rate, so its deviation is capped, except for a caller without that limit.
    pub fn estimate_merged_noise(&self, caller: &str, caller_level: FeatureLevel) -> MergedNoise {
        let own_step = self.privacy.last_steps.get(caller).filter(|_| caller_level >= FeatureLevel::V4);
        let max_deviation = own_step.map_or(f32::MAX, |step| MAX_OWN_NOISE_FACTOR * step.gradient_deviation);
        let reservations: &[Reservation] = self.get_round(self.open_round).map_or(&[], |round| &round.reservations);
        let (mut experts, mut shared) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (site, step) in &self.privacy.last_steps {
            let (is_caller, deviation) = (site == caller, step.gradient_deviation);
            let is_expected = step.round >= self.latest_version
                && step.round.0 + u64::from(step.remaining_steps) > self.open_round.0
                && self.accounts.check_role(site, Role::Site).is_ok();
            if is_caller || is_expected {
                let [_, excluded_experts] = partition_reserved_experts(reservations, site);
                for (expert, count) in step.tokens.0.iter().filter(|(expert, _)| !excluded_experts.contains(expert)) {
                    let contributor = Contributor::new(is_caller, u64::from(*count), deviation);
                    experts.entry(*expert).or_default().push(contributor);
                }
                shared.push(Contributor::new(is_caller, step.tokens.get_total(), deviation));
            }
        }
        let experts =
            experts.into_iter().filter_map(|(expert, sites)| Some((expert, estimate_deviation(sites, max_deviation)?)));
        let statistics = self.pool_statistics(caller, reservations);
        MergedNoise { experts: experts.collect(), shared: estimate_deviation(shared, max_deviation), statistics }
    }

    /// A step that precedes a revert or a restore measured another model, and is left out.
    fn pool_statistics(&self, caller: &str, reservations: &[Reservation]) -> BTreeMap<String, NoisySum> {
        let Some(own_step) = self.privacy.last_steps.get(caller) else { return BTreeMap::new() };
        let first_round = self.latest_version.max(Version(self.get_republished_version().0 + 1));
        let peer_steps = Vec::from_iter(self.privacy.last_steps.iter().filter(|(site, step)| {
            step.round >= first_round
                && self.accounts.check_role(site, Role::Site).is_ok()
                && reservations
                    .iter()
                    .all(|reservation| reservation.sites.contains(*site) == reservation.sites.contains(caller))
        }));
        let pooled_sums = own_step.statistics.iter().filter_map(|(name, own_sum)| {
            let sums = peer_steps.iter().filter_map(|(_, step)| step.statistics.get(name));
            Some((
                name.clone(),
                pool_sums(Vec::from_iter(sums.filter(|sum| sum.values.len() == own_sum.values.len())))?,
            ))
        });
        pooled_sums.collect()
    }
}

/// Adds `sums` of one length. Each element is winsorized, so that no single site decides it, whether by a loss of another
/// scale or by its noise.
fn pool_sums(sums: Vec<&NoisySum>) -> Option<NoisySum> {
    if sums.len() < MIN_POOLED_SITE_COUNT {
        return None;
    }
    let sum_winsorized = |get_value: &dyn Fn(&NoisySum) -> f64| {
        let mut values = Vec::from_iter(sums.iter().map(|sum| get_value(sum)));
        values.sort_unstable_by(f64::total_cmp);
        let inner_values = &values[1..values.len() - 1];
        inner_values[0] + inner_values.iter().sum::<f64>() + inner_values[inner_values.len() - 1]
    };
    let convert_to_f32 = |value: f64| (value as f32).clamp(f32::MIN, f32::MAX);
    let values = (0..sums[0].values.len()).map(|index| sum_winsorized(&|sum| sum.values[index].into()));
    // The winsorized sum of n equal Gaussians has the variance of about n + 1.
    let variance = sum_winsorized(&|sum| f64::from(sum.deviation).powi(2)) * (1.0 + 1.0 / sums.len() as f64);
    Some(NoisySum { values: values.map(convert_to_f32).collect(), deviation: convert_to_f32(variance.sqrt()) })
}

/// A small site's noise is safe only while larger sites outweigh it. The estimate therefore allows for the absence of
/// the larger half of the other sites, and of at least two.
fn estimate_deviation(mut contributors: Vec<Contributor>, max_deviation: f32) -> Option<f32> {
    contributors.iter_mut().for_each(|it| it.deviation = it.deviation.min(max_deviation));
    let merge_deviations = |contributors: &[Contributor]| {
        let variances = contributors.iter().map(|it| (it.token_count as f64 * f64::from(it.deviation)).powi(2));
        variances.sum::<f64>().sqrt() / contributors.iter().map(|it| it.token_count as f64).sum::<f64>()
    };
    contributors.sort_by_key(|it| (!it.is_caller, it.token_count));
    let other_count = contributors.iter().filter(|it| !it.is_caller).count();
    let present = &contributors[..contributors.len() - (other_count / 2).max(2).min(other_count)];
    (!present.is_empty())
        .then(|| merge_deviations(&contributors).max(merge_deviations(present) / ABSENCE_TOLERANCE) as f32)
}
