//! Finds, in the token counts of recent rounds, unused experts and small sites that large ones outweigh.
//!
//! journal/rare-experts.md has the reasons for the thresholds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::archive::format_round_key;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::{ExpertIndex, ModelLayout, Settings, TensorRole, TokenCounts};
use parking_lot::Mutex;

use crate::problems::format_list;
use crate::replicated_ledger::ReplicatedLedger;

const WINDOW_ROUND_COUNT: usize = 5;
/// A small site has this many times fewer tokens than the token-weighted mean of the sites' totals.
const SMALL_SITE_FACTOR: f64 = 5.0;
/// A site depends on an expert that gets this many times more of its tokens than of all sites' tokens.
const DEPENDENCE_FACTOR: f64 = 1.5;
const MIN_SMALL_SITE_SHARE: f64 = 0.15;
const MAX_SUGGESTED_SITE_COUNT: usize = 12;
/// The status must not wait for a slow disk.
const READ_TIMEOUT: Duration = Duration::from_millis(500);

/// The records of the last published rounds, newest first.
#[derive(Default)]
pub(crate) struct RecentRounds(Mutex<Arc<[RoundRecord]>>);

impl RecentRounds {
    /// If the latest records cannot be read, the advice is that of the last ones that could.
    pub async fn list_advice(&self, ledger: &ReplicatedLedger) -> Vec<String> {
        let _ = tokio::time::timeout(READ_TIMEOUT, self.update_records(ledger)).await;
        let records = self.0.lock().clone();
        let (layout, settings) = ledger.read(|ledger| (ledger.get_layout().cloned(), ledger.get_settings().clone()));
        let Some(layout) = layout else { return Vec::new() };
        let starved_sites = describe_starved_sites(&layout, &settings, &records);
        starved_sites.into_iter().chain(describe_unused_experts(&layout, &records)).collect()
    }

    async fn update_records(&self, ledger: &ReplicatedLedger) -> Option<()> {
        let versions: Vec<_> = ledger.read(|ledger| {
            ledger.iterate_published_versions(ledger.get_latest_version()).take(WINDOW_ROUND_COUNT).collect()
        });
        if self.0.lock().first().map(|record| &record.round) != versions.first() {
            let mut records = Vec::new();
            for version in versions {
                records.push(ledger.read_archive(&format_round_key(version)).await.ok()??);
            }
            *self.0.lock() = records.into();
        }
        Some(())
    }
}

fn describe_unused_experts(layout: &ModelLayout, records: &[RoundRecord]) -> Option<String> {
    let mut unused_experts = BTreeSet::from_iter(layout.iterate_experts());
    let contributions = records.iter().flat_map(|record| &record.contributions);
    for expert in contributions.flat_map(|contribution| contribution.tokens.iterate_experts()) {
        unused_experts.remove(&expert);
    }
    let round_count = records.iter().filter(|record| !record.contributions.is_empty()).count();
    (round_count == WINDOW_ROUND_COUNT && !unused_experts.is_empty()).then(|| {
        format!(
            "Unused experts: {}. No site has submitted them for {round_count} rounds, so their router rows do not \
             change. To revive some, run `moefed experts reserve EXPERTS --sites SITE` for one large site, and \
             `moefed experts release EXPERTS` five rounds later.",
            format_list(unused_experts)
        )
    })
}

/// Returns each expert's weight in the merge of the `submissions`.
fn sum_weights<'a>(
    layout: &ModelLayout,
    settings: &Settings,
    submissions: impl Iterator<Item = &'a TokenCounts>,
) -> Vec<f64> {
    let mut weights = vec![0.0; layout.get_expert_count() as usize];
    for tokens in submissions {
        let total = tokens.get_total();
        let scale = settings.policy.site_token_cap.unwrap_or(total).min(total) as f64 / total as f64;
        tokens.0.iter().for_each(|(expert, count)| weights[expert.0 as usize] += scale * f64::from(*count));
    }
    weights
}

fn describe_starved_sites(layout: &ModelLayout, settings: &Settings, records: &[RoundRecord]) -> Option<String> {
    let contributions = records.iter().rev().flat_map(|record| &record.contributions);
    let latest_tokens: BTreeMap<_, _> = contributions.map(|it| (it.site.as_str(), &it.tokens)).collect();
    let totals = latest_tokens.values().map(|tokens| tokens.get_total() as f64);
    let usual_total = totals.clone().map(|total| total * total).sum::<f64>() / totals.sum::<f64>();
    let mut small_sites = latest_tokens.clone();
    small_sites.retain(|site, tokens| {
        let has_reservation = settings.reservations.iter().flatten().any(|it| it.sites.contains(*site));
        !has_reservation && SMALL_SITE_FACTOR * tokens.get_total() as f64 <= usual_total
    });
    let weights = sum_weights(layout, settings, latest_tokens.into_values());
    let small_weights = sum_weights(layout, settings, small_sites.values().copied());
    let (total_weight, get_weight) = (weights.iter().sum::<f64>(), |expert: &ExpertIndex| weights[expert.0 as usize]);
    let get_share = |expert: &ExpertIndex| small_weights[expert.0 as usize] / get_weight(expert);
    let starved_sites = small_sites.into_iter().filter_map(|(site, tokens)| {
        let site_total = tokens.get_total() as f64;
        let fractions = tokens.0.iter().map(|(expert, count)| (*expert, f64::from(*count) / site_total));
        let mean_share: f64 = fractions.clone().map(|(expert, fraction)| fraction * get_share(&expert)).sum();
        let (main_expert, fraction) = fractions.max_by(|left, right| left.1.total_cmp(&right.1))?;
        let is_dependent = fraction >= (DEPENDENCE_FACTOR * get_weight(&main_expert) / total_weight).min(0.5);
        (is_dependent && mean_share < MIN_SMALL_SITE_SHARE).then_some((site, main_expert))
    });
    let (sites, experts): (Vec<_>, BTreeSet<_>) = starved_sites.unzip();
    if sites.is_empty() {
        return None;
    }
    let suggested_experts = experts.iter().flat_map(|expert| {
        let mut candidates = list_layer_experts(layout, *expert);
        candidates.sort_by(|left, right| get_weight(left).total_cmp(&get_weight(right)));
        candidates.truncate((candidates.len() / 2).clamp(1, 2));
        candidates
    });
    Some(format!(
        "Small sites are losing their share of {}: {}. If they hold data that the large sites lack, run `moefed experts \
         reserve {} --sites {}`.",
        format_list(experts.iter().map(|it| format!("expert {it} ({:.1}% of its weight)", 100.0 * get_share(it)))),
        format_list(&sites),
        Vec::from_iter(BTreeSet::from_iter(suggested_experts).iter().map(ToString::to_string)).join(","),
        sites[..sites.len().min(MAX_SUGGESTED_SITE_COUNT)].join(",")
    ))
}

/// Returns the experts that share a router with `expert`.
fn list_layer_experts(layout: &ModelLayout, expert: ExpertIndex) -> Vec<ExpertIndex> {
    let mut layers = layout.get_tensors().iter().filter_map(|tensor| match tensor.role {
        TensorRole::Router { first_expert } => Some(first_expert.0..first_expert.0 + tensor.shape[0] as u32),
        _ => None,
    });
    layers.find(|layer| layer.contains(&expert.0)).unwrap_or(0..layout.get_expert_count()).map(ExpertIndex).collect()
}
