//! What fits a round: which experts a site downloads and uploads, in which encoding, and when its training must end.
//!
//! Every function is pure: no I/O and no clock. The PyTorch loop and the simulator's sites both call them.
//! journal/link-budget.md has the measurements behind the shares.
//!
//! Invariants:
//! - A plan has at least one expert if any is a candidate. Reserved experts are cut last.
//! - The cluster's schedule changes when an upload starts, and only its byte budget changes what is sent.
//! - `delta_bytes` are f32 sizes, and include the gate.

mod background;
mod release;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::api::{RoundInfo, WeightsFormat};
use moefed_protocol::schedule::UploadSchedule;
use moefed_protocol::{Encoding, ExpertIndex, FeatureLevel};
use serde::{Deserialize, Serialize};

pub use self::background::BackgroundPlan;
pub use self::release::{ReleaseDemand, ReleasePlan};

/// 20 Mbps and 100 Mbps, until a transfer has measured the link.
pub(crate) const ASSUMED_UPLINK_BYTES_PER_SECOND: f64 = 2.5e6;
pub(crate) const ASSUMED_DOWNLINK_BYTES_PER_SECOND: f64 = 12.5e6;
/// The rate of computing and encoding deltas until it is measured: a deliberately slow single core.
const ASSUMED_PREPARATION_BYTES_PER_SECOND: f64 = 100e6;
/// A transfer without a fixed encoding is quantized if it would take longer. See journal/quantization-quality.md.
const MAX_LOSSLESS_ROUND_SHARE: f64 = 0.1;
/// Beyond this share of a round, 8 s of 15 minutes, a private site neither transfers noise losslessly nor waits for
/// experts that it will not send.
const MAX_PRIVATE_ROUND_SHARE: f64 = 8.0 / 900.0;
/// A download of this length takes about as long as its round trips.
const MIN_BLOCKING_SECONDS: f64 = 0.25;
/// No default budget shortens a transfer below this time, in which latency matters more than size.
const MIN_BUDGET_SECONDS: f64 = 1.0;
/// Allows for a link that is slower than when it was measured, and for deltas that compress less.
const UPLOAD_TIME_FACTOR: f64 = 1.15;
/// What must be left of [`UPLOAD_TIME_FACTOR`] at submission for the planned experts to be sent.
const MIN_UPLOAD_TIME_FACTOR: f64 = 1.05;
/// Time is reserved for every used expert up to this share of the round.
const MAX_UPLOAD_ROUND_SHARE: f64 = 0.6;
/// Neither that reserve nor the cluster's schedule takes more of the window, so that some training remains.
const MAX_UPLOAD_WINDOW_SHARE: f64 = 0.85;
/// The share of the window that is reserved if the used experts take turns.
const ROTATION_WINDOW_SHARE: f64 = 0.4;
/// The share of a round for downloading experts, unless the downlink would then carry fewer than the uplink.
const MIN_DOWNLOAD_ROUND_SHARE: f64 = 0.15;
/// The share of a round that the two directions of a symmetric link divide.
const TRANSFER_ROUND_SHARE: f64 = 0.4;
/// The share of the download budget whose transfer measures the rate for the rest.
const FIRST_BATCH_SHARE: f64 = 0.3;

pub type ExpertTokens = BTreeMap<ExpertIndex, u64>;

/// Returns the encoded size of typical fine-tuning deltas, as a fraction of their f32 size.
pub fn get_typical_delta_fraction(encoding: Encoding) -> f64 {
    match encoding {
        Encoding::Raw => 1.0,
        Encoding::Lossless => 0.68,
        Encoding::Bf16 => 0.35,
        Encoding::Int8 => 0.26,
        Encoding::Quantized => 0.125,
    }
}

/// Returns the encoded size of typical weights, as a fraction of their f32 size. `is_difference` states whether the site
/// holds an earlier version.
pub fn get_typical_weights_fraction(format: WeightsFormat, is_difference: bool) -> f64 {
    let (difference_fraction, whole_fraction) = match format {
        WeightsFormat::F32 => (0.68, 0.84),
        WeightsFormat::Bf16 => (0.2, 0.34),
        WeightsFormat::Quantized => (0.085, 0.36),
    };
    if is_difference { difference_fraction } else { whole_fraction }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkRates {
    pub uplink_bytes_per_second: Option<f64>,
    pub downlink_bytes_per_second: Option<f64>,
}

/// What the cluster has announced for the round.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoundTerms {
    pub duration_seconds: f64,
    pub feature_level: u32,
    pub schedule: UploadSchedule,
    pub reserved_experts: BTreeSet<ExpertIndex>,
}

impl From<&RoundInfo> for RoundTerms {
    fn from(round: &RoundInfo) -> Self {
        Self {
            duration_seconds: round.get_duration().as_secs_f64(),
            feature_level: round.get_feature_level().into(),
            schedule: round.schedule.unwrap_or_default(),
            reserved_experts: round.reserved_experts.clone(),
        }
    }
}

impl RoundTerms {
    fn supports_quantization(&self) -> bool {
        FeatureLevel::negotiate_level(self.feature_level) >= FeatureLevel::V2
    }

    /// Sorts the reserved experts first, and then by descending `priorities`.
    pub fn rank_experts(&self, priorities: &ExpertTokens) -> Vec<ExpertIndex> {
        let mut entries = Vec::from_iter(priorities);
        entries.sort_by_key(|(expert, priority)| Reverse((self.reserved_experts.contains(expert), **priority)));
        entries.into_iter().map(|(expert, _)| *expert).collect()
    }
}

/// The model's sizes, the user's policy and the site's measurements.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Planner {
    /// The deltas are private steps, whose experts follow from the noisy counts of earlier rounds.
    pub is_private: bool,
    pub gate_bytes: u64,
    /// The part of `gate_bytes` that no encoding rounds.
    pub router_bytes: u64,
    /// By expert index.
    pub expert_bytes: Vec<u64>,
    pub max_experts: Option<usize>,
    /// Replaces the default budget of the uplink.
    pub max_upload_seconds: Option<f64>,
    /// How long before the deadline the upload should be acknowledged.
    pub margin_seconds: f64,
    /// `None` selects lossless if that is on time and takes a small part of the round, and otherwise quantized.
    pub encoding: Option<Encoding>,
    /// From [`crate::Site::get_link_rates`].
    pub link_rates: LinkRates,
    /// The rates to which the user throttles the link.
    pub link_limits: LinkRates,
    /// The measured sizes of this site's deltas, as fractions of their f32 size.
    pub encoded_fractions: Vec<(Encoding, f64)>,
    pub preparation_seconds_per_byte: Option<f64>,
    /// How long the last submission took to choose its experts, which does not depend on how many it sent.
    pub selection_seconds: f64,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UploadDemand {
    /// The candidates, each with its tokens since its last upload.
    pub priorities: ExpertTokens,
    /// The experts that the site uses but cannot send in this round. They decide whether the experts take turns.
    pub other_used_experts: Vec<ExpertIndex>,
    /// The time from the load of the round's version to the deadline.
    pub window_seconds: f64,
    /// The time until the deadline if the upload starts now, or `None` during training.
    pub remaining_seconds: Option<f64>,
    /// The upload overlaps the next round's training, so no time is reserved for the link.
    pub is_background: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct UploadPlan {
    /// In the order of [`RoundTerms::rank_experts`].
    pub experts: Vec<ExpertIndex>,
    /// How many experts the site would send without the cluster's byte budget.
    pub offered_expert_count: usize,
    pub encoding: Encoding,
    pub delta_bytes: u64,
    pub link_seconds: f64,
    /// How long before the deadline training must end, for the deadline and for the cluster's schedule.
    pub reserved_seconds: f64,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DownloadDemand {
    /// The experts that the cache lacks at the round's version, each with its expected use, which may be 0.
    pub priorities: ExpertTokens,
    /// The experts of which the cache holds no version.
    pub missing_experts: BTreeSet<ExpertIndex>,
    pub format: WeightsFormat,
    /// An earlier plan's `first_batch_count`, and the seconds that those experts took. They are still in `priorities`.
    pub first_batch: Option<(usize, f64)>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct DownloadPlan {
    pub experts: Vec<ExpertIndex>,
    /// Download and time this many of them, then plan again. It is 0 if the budget is ample.
    pub first_batch_count: usize,
    pub link_seconds: f64,
}

/// Returns the length of the longest prefix of `costs` whose sum is at most `budget`, but at least 1 if there is a cost.
fn count_fitting(costs: impl Iterator<Item = f64>, budget: f64) -> usize {
    let mut total = 0.0;
    let fits = |(index, cost): &(usize, f64)| {
        total += cost;
        *index == 0 || total <= budget
    };
    costs.enumerate().take_while(fits).count()
}

impl Planner {
    fn get_uplink_rate(&self) -> f64 {
        let rate = self.link_rates.uplink_bytes_per_second.unwrap_or(ASSUMED_UPLINK_BYTES_PER_SECOND);
        rate.min(self.link_limits.uplink_bytes_per_second.unwrap_or(rate))
    }

    /// Until it is measured, the downlink is assumed to be no slower than the uplink.
    fn get_downlink_rate(&self) -> f64 {
        let assumed_rate = ASSUMED_DOWNLINK_BYTES_PER_SECOND.max(self.get_uplink_rate());
        let rate = self.link_rates.downlink_bytes_per_second.unwrap_or(assumed_rate);
        rate.min(self.link_limits.downlink_bytes_per_second.unwrap_or(rate))
    }

    /// Returns whether a lossless transfer exceeds its share of the round or `max_seconds`.
    fn is_lossless_too_slow(&self, round: &RoundTerms, lossless_seconds: f64, max_seconds: f64) -> bool {
        let share = if self.is_private { MAX_PRIVATE_ROUND_SHARE } else { MAX_LOSSLESS_ROUND_SHARE };
        lossless_seconds > max_seconds.min(share * round.duration_seconds).max(MIN_BUDGET_SECONDS)
    }

    fn get_encoded_fraction(&self, encoding: Encoding) -> f64 {
        let measured = self.encoded_fractions.iter().find(|(other, _)| *other == encoding);
        measured.map_or(get_typical_delta_fraction(encoding), |(_, fraction)| *fraction)
    }

    fn get_expert_bytes(&self, expert: ExpertIndex) -> f64 {
        self.expert_bytes[expert.0 as usize] as f64
    }

    pub fn count_delta_bytes(&self, experts: &[ExpertIndex]) -> f64 {
        experts.iter().fold(self.gate_bytes as f64, |total, expert| total + self.get_expert_bytes(*expert))
    }

    fn count_fitting_experts(&self, experts: &[ExpertIndex], max_delta_bytes: f64) -> usize {
        let sizes = experts.iter().map(|expert| self.get_expert_bytes(*expert));
        count_fitting(sizes, max_delta_bytes - self.gate_bytes as f64)
    }

    /// Returns how many of the first `experts` fit the cluster's byte budget in `encoding`.
    pub fn count_allowed_experts(&self, round: &RoundTerms, experts: &[ExpertIndex], encoding: Encoding) -> usize {
        let max_encoded_bytes = round.schedule.max_upload_bytes.map_or(f64::INFINITY, |byte_count| byte_count as f64);
        self.count_fitting_experts(experts, max_encoded_bytes / self.get_encoded_fraction(encoding))
    }

    fn estimate_link_seconds(&self, delta_bytes: f64, encoding: Encoding) -> f64 {
        delta_bytes * self.get_encoded_fraction(encoding) / self.get_uplink_rate()
    }

    fn estimate_preparation_seconds(&self, delta_bytes: f64) -> f64 {
        delta_bytes * self.preparation_seconds_per_byte.unwrap_or(1.0 / ASSUMED_PREPARATION_BYTES_PER_SECOND)
    }

    /// Returns the time to encode and send `delta_bytes`, without any allowance.
    pub fn estimate_upload_seconds(&self, delta_bytes: f64, encoding: Encoding) -> f64 {
        self.estimate_preparation_seconds(delta_bytes) + self.estimate_link_seconds(delta_bytes, encoding)
    }

    /// Returns how long before the deadline the cluster's schedule starts an upload that takes `upload_seconds`.
    pub fn compute_scheduled_seconds(&self, round: &RoundTerms, upload_seconds: f64, window_seconds: f64) -> f64 {
        match round.schedule.finish_before_deadline_ms {
            0 => 0.0,
            finish_ms => (self.selection_seconds + upload_seconds + finish_ms as f64 / 1e3)
                .min(MAX_UPLOAD_WINDOW_SHARE * window_seconds),
        }
    }

    pub fn plan_upload(&self, round: &RoundTerms, demand: &UploadDemand) -> UploadPlan {
        let mut experts = round.rank_experts(&demand.priorities);
        let used_bytes = self.count_delta_bytes(&[&experts[..], &demand.other_used_experts].concat());
        experts.truncate(self.max_experts.unwrap_or(usize::MAX));
        let remaining_seconds = demand.remaining_seconds.filter(|_| !demand.is_background);
        let encoding = self.select_encoding(round, &experts, remaining_seconds.unwrap_or(f64::INFINITY));
        let max_delta_bytes = match self.max_upload_seconds {
            Some(seconds) => seconds / self.estimate_link_seconds(1.0, encoding),
            None => {
                let planned_bytes = self.plan_delta_bytes(round, demand, used_bytes, encoding);
                let adjust = |seconds| self.adjust_delta_bytes(round, planned_bytes, seconds, encoding);
                remaining_seconds.map_or(planned_bytes, adjust)
            }
        };
        let offered_expert_count = self.count_fitting_experts(&experts, max_delta_bytes);
        experts.truncate(self.count_allowed_experts(round, &experts[..offered_expert_count], encoding));
        let delta_bytes = self.count_delta_bytes(&experts);
        let add_allowances = |seconds| UPLOAD_TIME_FACTOR * seconds + self.selection_seconds + self.margin_seconds;
        let reserved_seconds = if demand.is_background {
            add_allowances(self.estimate_preparation_seconds(delta_bytes))
        } else {
            let seconds = self.estimate_upload_seconds(delta_bytes, encoding);
            self.compute_scheduled_seconds(round, seconds, demand.window_seconds).max(add_allowances(seconds))
        };
        UploadPlan {
            experts,
            offered_expert_count,
            encoding,
            delta_bytes: delta_bytes as u64,
            link_seconds: self.estimate_link_seconds(delta_bytes, encoding),
            reserved_seconds,
        }
    }

    /// Returns the encoding that the site uses if bytes or time are short.
    fn get_smallest_encoding(&self, round: &RoundTerms) -> Encoding {
        match self.encoding.unwrap_or(Encoding::Quantized) {
            Encoding::Quantized if !round.supports_quantization() => Encoding::Lossless,
            encoding => encoding,
        }
    }

    fn select_encoding(&self, round: &RoundTerms, experts: &[ExpertIndex], remaining_seconds: f64) -> Encoding {
        let delta_bytes = self.count_delta_bytes(experts);
        let max_seconds = (remaining_seconds - self.margin_seconds / 2.0) / MIN_UPLOAD_TIME_FACTOR
            - self.estimate_preparation_seconds(delta_bytes);
        let lossless_bytes = (delta_bytes * self.get_encoded_fraction(Encoding::Lossless)) as u64;
        let is_lossless = self.encoding.is_none()
            && round.schedule.max_upload_bytes.is_none_or(|max_bytes| lossless_bytes <= max_bytes)
            && !self.is_lossless_too_slow(
                round,
                self.estimate_link_seconds(delta_bytes, Encoding::Lossless),
                max_seconds,
            );
        if is_lossless { Encoding::Lossless } else { self.get_smallest_encoding(round) }
    }

    /// Returns the default budget, for which training reserves time.
    fn plan_delta_bytes(&self, round: &RoundTerms, demand: &UploadDemand, used_bytes: f64, encoding: Encoding) -> f64 {
        let link_seconds_per_byte = self.estimate_link_seconds(1.0, encoding);
        let count_fitting_bytes = |seconds: f64| {
            (seconds - self.selection_seconds - self.margin_seconds)
                / (UPLOAD_TIME_FACTOR * self.estimate_upload_seconds(1.0, encoding))
        };
        let max_whole_bytes = (MAX_UPLOAD_ROUND_SHARE * round.duration_seconds / link_seconds_per_byte)
            .min(count_fitting_bytes(MAX_UPLOAD_WINDOW_SHARE * demand.window_seconds));
        let byte_count = if demand.is_background {
            count_fitting_bytes(round.duration_seconds)
        } else if used_bytes <= max_whole_bytes {
            used_bytes
        } else {
            count_fitting_bytes(ROTATION_WINDOW_SHARE * demand.window_seconds)
        };
        // The gate is sent in any case, so leaving out experts that add a tenth to it would gain little.
        byte_count.max(MIN_BUDGET_SECONDS / link_seconds_per_byte).max(1.1 * self.gate_bytes as f64)
    }

    /// Returns the default budget of an upload that begins `remaining_seconds` before the deadline.
    fn adjust_delta_bytes(
        &self,
        round: &RoundTerms,
        planned_bytes: f64,
        remaining_seconds: f64,
        encoding: Encoding,
    ) -> f64 {
        let seconds_per_byte = self.estimate_upload_seconds(1.0, encoding);
        let on_time_bytes = (remaining_seconds - self.margin_seconds / 2.0) / MIN_UPLOAD_TIME_FACTOR / seconds_per_byte;
        // A deferred submission counts in full, which is better than a small part of it on time.
        if on_time_bytes < planned_bytes / 3.0
            || self.estimate_link_seconds(on_time_bytes, encoding) < MIN_BUDGET_SECONDS
        {
            return planned_bytes;
        }
        let margin_seconds = self.margin_seconds.max(round.schedule.finish_before_deadline_ms as f64 / 1e3);
        let early_bytes = (remaining_seconds - margin_seconds) / UPLOAD_TIME_FACTOR / seconds_per_byte;
        planned_bytes.min(on_time_bytes).max(early_bytes)
    }

    /// `experts` includes unchanged ones, because a return to `F32` downloads every rounded expert again.
    pub fn select_weights_format(&self, round: &RoundTerms, experts: &[ExpertIndex]) -> WeightsFormat {
        let lossless_bytes = self.count_delta_bytes(experts) * get_typical_weights_fraction(WeightsFormat::F32, true);
        let is_too_slow = self.is_lossless_too_slow(round, lossless_bytes / self.get_downlink_rate(), f64::INFINITY);
        if is_too_slow && round.supports_quantization() { WeightsFormat::Quantized } else { WeightsFormat::F32 }
    }

    /// Selects every expert if all fit. Otherwise one with a priority of 0 is skipped, unless it is reserved or all have
    /// that priority. Under a byte budget, a site downloads no more experts than it may upload. Neither does a private
    /// site that has used any, unless all take a very small part of the round.
    pub fn plan_download(&self, round: &RoundTerms, demand: &DownloadDemand) -> DownloadPlan {
        let (uplink_rate, downlink_rate) = (self.get_uplink_rate(), self.get_downlink_rate());
        let round_share = TRANSFER_ROUND_SHARE * uplink_rate / (uplink_rate + downlink_rate);
        let max_seconds = MIN_BUDGET_SECONDS.max(round_share.max(MIN_DOWNLOAD_ROUND_SHARE) * round.duration_seconds);
        let estimate_seconds = |expert: &ExpertIndex| {
            let fraction = get_typical_weights_fraction(demand.format, !demand.missing_experts.contains(expert));
            self.get_expert_bytes(*expert) * fraction / downlink_rate
        };
        let mut experts = round.rank_experts(&demand.priorities);
        let slowdown = demand.first_batch.map_or(1.0, |(expert_count, seconds)| {
            seconds / experts.iter().take(expert_count).map(estimate_seconds).sum::<f64>()
        });
        let estimate_seconds = |expert: &ExpertIndex| slowdown * estimate_seconds(expert);
        let batch_count = count_fitting(experts.iter().map(estimate_seconds), FIRST_BATCH_SHARE * max_seconds);
        let fitting_count = count_fitting(experts.iter().map(estimate_seconds), max_seconds)
            .min(self.count_allowed_experts(round, &experts, self.get_smallest_encoding(round)));
        let has_priorities = demand.priorities.values().any(|priority| *priority > 0);
        let max_private_seconds = MIN_BLOCKING_SECONDS.max(MAX_PRIVATE_ROUND_SHARE * round.duration_seconds);
        let needs_only_step_experts = self.is_private
            && has_priorities
            && experts.iter().map(estimate_seconds).sum::<f64>() > max_private_seconds;
        if needs_only_step_experts {
            experts.truncate(self.get_max_step_expert_count());
        }
        if needs_only_step_experts || fitting_count < experts.len() {
            experts.truncate(fitting_count);
            if has_priorities {
                experts.retain(|expert| demand.priorities[expert] > 0 || round.reserved_experts.contains(expert));
            }
        }
        let first_batch_count = if batch_count < demand.priorities.len() { batch_count.min(experts.len()) } else { 0 };
        DownloadPlan { first_batch_count, link_seconds: experts.iter().map(estimate_seconds).sum(), experts }
    }
}

/// Where a site's tokens went, which decides the experts' turns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutingHistory {
    /// Each expert's tokens, halved with every later round.
    pub recent_tokens: ExpertTokens,
    /// Each expert's tokens since its last upload.
    pub waiting_tokens: ExpertTokens,
}

impl RoutingHistory {
    /// `served_experts` need no turn: they were sent, or are excluded or unchanged. An expert in `working_set` that got
    /// no token loses half of its claim to a turn.
    pub fn record_round(
        &mut self,
        tokens: &ExpertTokens,
        working_set: &BTreeSet<ExpertIndex>,
        served_experts: &BTreeSet<ExpertIndex>,
    ) {
        self.recent_tokens.values_mut().for_each(|count| *count /= 2);
        for (expert, count) in &mut self.waiting_tokens {
            if working_set.contains(expert) && !tokens.contains_key(expert) {
                *count /= 2;
            }
        }
        for (expert, count) in tokens {
            *self.recent_tokens.entry(*expert).or_default() += count;
            *self.waiting_tokens.entry(*expert).or_default() += count;
        }
        self.recent_tokens.retain(|_, count| *count > 0);
        self.waiting_tokens.retain(|expert, count| *count > 0 && !served_experts.contains(expert));
    }
}
