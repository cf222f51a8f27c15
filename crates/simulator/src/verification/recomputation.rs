//! Recomputes every version from the regenerated deltas of the submissions that the sites saw acknowledged.
//!
//! The arithmetic shares no code with the nodes' merge. Stripes are independent: each thread follows one stripe
//! through all versions, so memory is a few stripes per core for any number of sites, and machines can divide them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use moefed_codec::{DeltaOptions, WeightQuantizer};
use moefed_protocol::api::{Precision, Roundings, WeightsFormat};
use moefed_protocol::layout::Slice;
use moefed_protocol::{Encoding, GateWeighting, Group, Hash, MergePolicy, StripeIndex, TokenCounts, Version};
use moefed_record::{decode_record, encode_record};
use multiversion::multiversion;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::history::{History, SiteEvent, SubmissionKey, SyncRecord};
use crate::share::Share;
use crate::synthetic::NOISE_DEVIATION;

const RECOMPUTATION_FORMAT: u32 = 2;
const FIXED_POINT_SCALE: f64 = (1u64 << 40) as f64;

/// Identifies a rounded copy of one stripe.
type CopyKey = (Version, (WeightsFormat, Option<Precision>));

#[derive(Serialize)]
struct Contribution {
    key: SubmissionKey,
    base_version: Version,
    encoding: Encoding,
    skips_shared: bool,
    /// Those of the base that the site trained from.
    roundings: Roundings,
    /// After the token cap.
    tokens: TokenCounts,
}

/// Everything that determines the versions.
#[derive(Serialize)]
struct Inputs {
    workload_hash: Hash,
    policy: MergePolicy,
    /// The contributions to each version, from version 1 on, in the order of the workload's rounds.
    rounds: Vec<Vec<Contribution>>,
    /// The largest difference between a contribution's round and its base version.
    max_base_age: u64,
    /// The rounded copies that sites have synced.
    copies: BTreeMap<StripeIndex, BTreeSet<CopyKey>>,
}

impl Inputs {
    fn collect(history: &History) -> Self {
        let policy = history.start.settings.policy;
        let mut rounds: Vec<Vec<Contribution>> = (0..history.get_last_version().0).map(|_| Vec::new()).collect();
        let mut max_base_age = 1;
        let mut copies = BTreeMap::<_, BTreeSet<_>>::new();
        for (key, submission) in &history.submissions {
            let mut roundings = Roundings::new();
            for event in &submission.events {
                let SiteEvent::Synced(sync) = event else { continue };
                roundings = sync.roundings.clone();
                for (stripe, rounding) in &roundings {
                    copies.entry(*stripe).or_default().insert((sync.version, *rounding));
                }
            }
            let Some(receipt) = submission.find_decision().map(|decision| &decision.receipt) else { continue };
            let prepared =
                submission.iterate_preparations().find(|record| record.submission_id == receipt.submission_id);
            // The check of the receipts reports whatever is skipped here.
            if let (Some(prepared), Some(round)) = (prepared, receipt.round)
                && prepared.base_version < round
                && let Some(contributions) = rounds.get_mut(round.0 as usize - 1)
            {
                let tokens = submission.plan.tokens.clone();
                let (base_version, encoding) = (prepared.base_version, prepared.encoding);
                max_base_age = max_base_age.max(round.0 - base_version.0);
                contributions.push(Contribution {
                    key: *key,
                    base_version,
                    encoding,
                    roundings,
                    tokens,
                    skips_shared: submission.plan.skip_shared,
                });
            }
        }
        rounds.iter_mut().for_each(|contributions| apply_token_cap(contributions, policy.site_token_cap));
        Self { workload_hash: history.start.workload.compute_hash(), policy, rounds, max_base_age, copies }
    }

    fn compute_hash(&self) -> Hash {
        Hash::compute(&encode_record(RECOMPUTATION_FORMAT, self))
    }
}

fn apply_token_cap(contributions: &mut [Contribution], cap: Option<u64>) {
    let mut site_totals = BTreeMap::<_, u64>::new();
    for contribution in &*contributions {
        *site_totals.entry(contribution.key.site).or_default() += contribution.tokens.get_total();
    }
    for contribution in contributions {
        let total = site_totals[&contribution.key.site];
        let cap = cap.map_or(total, |cap| cap.min(total));
        for count in contribution.tokens.0.values_mut() {
            *count = (u128::from(*count) * u128::from(cap) / u128::from(total)).max(1) as u32;
        }
    }
}

/// The hashes of some stripes in every version.
#[derive(Serialize, Deserialize)]
pub struct Recomputation {
    inputs_hash: Hash,
    stripe_hashes: BTreeMap<StripeIndex, Vec<Hash>>,
    #[serde(default)]
    copy_hashes: BTreeMap<StripeIndex, BTreeMap<CopyKey, Hash>>,
}

impl Recomputation {
    /// Recomputes the stripes in `share`, on all cores.
    pub fn compute(history: &History, share: Share) -> Self {
        let inputs = Inputs::collect(history);
        let stripes = history.layout.iterate_stripes().filter(|stripe| share.contains(stripe.to_usize()));
        let results = stripes.par_bridge().map(|stripe| (stripe, recompute_stripe(history, &inputs, stripe)));
        let (stripe_hashes, copy_hashes) =
            results.map(|(stripe, (exact, copies))| ((stripe, exact), (stripe, copies))).unzip();
        Self { stripe_hashes, copy_hashes, inputs_hash: inputs.compute_hash() }
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        fs::write(path, encode_record(RECOMPUTATION_FORMAT, self))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read_file = || anyhow::Ok(decode_record(RECOMPUTATION_FORMAT, &fs::read(path)?)?);
        read_file().with_context(|| format!("recomputation {}", path.display()))
    }
}

/// The stripe hashes of each version from 0 to [`History::get_last_version`].
pub struct ExpectedVersions {
    stripe_hashes: Vec<Vec<Hash>>,
    copy_hashes: BTreeMap<StripeIndex, BTreeMap<CopyKey, Hash>>,
}

impl ExpectedVersions {
    /// Fails unless `parts` were computed from `history` and cover every stripe.
    pub fn combine(history: &History, parts: Vec<Recomputation>) -> anyhow::Result<Self> {
        let inputs_hash = Inputs::collect(history).compute_hash();
        let (mut stripe_hashes, mut copy_hashes) = (BTreeMap::new(), BTreeMap::new());
        for part in parts {
            ensure!(part.inputs_hash == inputs_hash, "a recomputation was made from other histories");
            stripe_hashes.extend(part.stripe_hashes);
            copy_hashes.extend(part.copy_hashes);
        }
        let stripe_count = history.layout.get_stripe_count();
        ensure!(
            stripe_hashes.len() == stripe_count,
            "the recomputations cover {} of {stripe_count} stripes",
            stripe_hashes.len()
        );
        let list_hashes = |version: u64| stripe_hashes.values().map(|hashes| hashes[version as usize]).collect();
        Ok(Self { stripe_hashes: (0..=history.get_last_version().0).map(list_hashes).collect(), copy_hashes })
    }

    pub fn get_stripe_hashes(&self, version: Version) -> Option<&[Hash]> {
        self.stripe_hashes.get(version.0 as usize).map(Vec::as_slice)
    }

    /// Returns `None` if `sync` has the exact weights of `stripe`.
    pub fn get_copy_hash(&self, sync: &SyncRecord, stripe: StripeIndex) -> Option<Hash> {
        self.copy_hashes.get(&stripe)?.get(&(sync.version, *sync.roundings.get(&stripe)?)).copied()
    }
}

/// Returns the hash in each version, and those of the rounded copies.
fn recompute_stripe(history: &History, inputs: &Inputs, stripe: StripeIndex) -> (Vec<Hash>, BTreeMap<CopyKey, Hash>) {
    let generator = history.start.workload.create_generator();
    let (description, max_abs_delta) = (history.layout.get_stripe(stripe), history.start.settings.max_abs_delta);
    let noise_deviation = history.start.workload.private.then_some(NOISE_DEVIATION);
    let uses_stripe = |contribution: &&Contribution| match description.group {
        Group::Expert(expert) => contribution.tokens.0.contains_key(&expert),
        _ => true,
    };
    let [mut weights, mut shared, mut delta] = [(); 3].map(|()| vec![0.0f32; description.parameter_count]);
    generator.fill_initial_weights(stripe, &mut weights);
    let mut hashes = vec![Hash::compute(bytemuck::cast_slice(&weights))];
    let mut copy_hashes = BTreeMap::new();
    let mut build_copies = |version: Version, weights: &[f32]| {
        let mut copies = BTreeMap::from([(None, weights.to_vec())]);
        for key in inputs.copies.get(&stripe).into_iter().flatten().filter(|key| key.0 == version) {
            let copy = match key.1 {
                (_, Some(precision)) => WeightQuantizer::new(&history.layout, stripe).round_weights(weights, precision),
                (_, None) => moefed_codec::round_to_bf16_except(weights, &[]),
            };
            copy_hashes.insert(*key, Hash::compute(bytemuck::cast_slice(&copy)));
            copies.insert(Some(key.1), copy);
        }
        copies
    };
    let mut bases = BTreeMap::from([(Version(0), build_copies(Version(0), &weights))]);
    let mut shared_round = None;
    for (round, contributions) in (1..).zip(&inputs.rounds) {
        bases.retain(|version: &Version, _| version.0 + inputs.max_base_age >= round);
        let mut selected = contributions.iter().filter(uses_stripe).peekable();
        if selected.peek().is_some() {
            let mut sum = WeightedSum::new(description.parameter_count, &description.slices);
            for contribution in selected {
                let SubmissionKey { round: workload_round, site } = contribution.key;
                if shared_round.replace(workload_round) != Some(workload_round) {
                    generator.fill_shared_update(workload_round, stripe, &mut shared);
                }
                let base = &bases[&contribution.base_version][&contribution.roundings.get(&stripe).copied()];
                generator.fill_delta(workload_round, site, stripe, base, &shared, &mut delta);
                generator.clear_unsent_rows(&description.slices, &contribution.tokens, &mut delta);
                let is_unused = |slice: &Slice| {
                    contribution.skips_shared && description.group == Group::Gate && slice.router_row.is_none()
                };
                for slice in description.slices.iter().filter(|slice| is_unused(slice)) {
                    delta[slice.stripe_range.clone()].fill(0.0);
                }
                quantize_delta(
                    &mut delta,
                    &description.slices,
                    DeltaOptions { max_abs_delta, noise_deviation, ..contribution.encoding.into() },
                );
                sum.add(&delta, |slice| match is_unused(slice) {
                    true => 0,
                    false => get_weight(description.group, slice, &contribution.tokens, inputs.policy),
                });
            }
            sum.add_mean_to(&mut weights);
        }
        hashes.push(Hash::compute(bytemuck::cast_slice(&weights)));
        bases.insert(Version(round), build_copies(Version(round), &weights));
    }
    (hashes, copy_hashes)
}

/// A lossy encoding's merge is defined over the decoded values. A lossless one is not passed through the codec, so a
/// defect in it is detected.
fn quantize_delta(delta: &mut [f32], slices: &[Slice], options: DeltaOptions) {
    if !matches!(options.encoding, Encoding::Lossless | Encoding::Raw) {
        let encoded = moefed_codec::encode_slices(delta, None, slices, options);
        moefed_codec::decode_delta(&encoded, None, delta).expect("the codec decodes its own output");
    }
}

fn get_weight(group: Group, slice: &Slice, tokens: &TokenCounts, policy: MergePolicy) -> u64 {
    let expert = match group {
        Group::Expert(expert) => Some(expert),
        _ => slice.router_row.filter(|_| policy.gate_weighting == GateWeighting::PerRow),
    };
    expert.map_or_else(|| tokens.get_total(), |expert| tokens.0.get(&expert).copied().map_or(0, u64::from))
}

struct WeightedSum<'a> {
    slices: &'a [Slice],
    sums: Vec<i128>,
    slice_weights: Vec<u128>,
}

impl<'a> WeightedSum<'a> {
    fn new(parameter_count: usize, slices: &'a [Slice]) -> Self {
        Self { slices, sums: vec![0; parameter_count], slice_weights: vec![0; slices.len()] }
    }

    fn add(&mut self, delta: &[f32], get_slice_weight: impl Fn(&Slice) -> u64) {
        for (slice, total_weight) in self.slices.iter().zip(&mut self.slice_weights) {
            let weight = get_slice_weight(slice);
            if weight > 0 {
                *total_weight += u128::from(weight);
                let range = slice.stripe_range.clone();
                add_weighted(&mut self.sums[range.clone()], &delta[range], weight as i64);
            }
        }
    }

    fn add_mean_to(&self, weights: &mut [f32]) {
        for (slice, total_weight) in self.slices.iter().zip(&self.slice_weights).filter(|(_, weight)| **weight > 0) {
            let divisor = *total_weight as f64 * FIXED_POINT_SCALE;
            for position in slice.stripe_range.clone() {
                weights[position] = (f64::from(weights[position]) + self.sums[position] as f64 / divisor) as f32;
            }
        }
    }
}

/// SSE4.1 makes the rounding one instruction instead of a library call.
#[multiversion(targets("x86_64+sse4.1"))]
fn add_weighted(sums: &mut [i128], delta: &[f32], weight: i64) {
    for (sum, value) in sums.iter_mut().zip(delta) {
        let fixed_point = (f64::from(*value) * FIXED_POINT_SCALE).round_ties_even() as i64;
        *sum += i128::from(fixed_point) * i128::from(weight);
    }
}
