//! The records of the last published rounds, and the advice on unused, reserved and contested experts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::archive::format_round_key;
use moefed_ledger::{Ledger, SMALL_SITE_FACTOR};
use moefed_platform::process::run_compute;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::routers::list_routers;
use moefed_protocol::{ExpertIndex, ModelLayout};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::problems::format_list;
use crate::replicated_ledger::ReplicatedLedger;

pub(crate) const WINDOW_ROUND_COUNT: usize = 5;
/// The status must not wait for a slow disk.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
/// A site depends on an expert that gets this share of its tokens in the expert's layer.
const MIN_DEPENDENT_SHARE: f64 = 0.2;
/// A site uses an expert incidentally if its share is below a dependent site's by this factor, and below
/// [`MAX_INCIDENTAL_USE`] of an even share. A private clinic sends only its main experts, which inflates their shares.
const INCIDENTAL_USE_FACTOR: f64 = 10.0;
const MAX_INCIDENTAL_USE: f64 = 0.25;

type OutweighedSites = BTreeMap<String, BTreeSet<ExpertIndex>>;

/// The records, with what follows from them alone. That takes time in sites times experts, so it is computed once.
#[derive(Default)]
struct Window {
    records: Arc<[RoundRecord]>,
    outweighed_sites: OutweighedSites,
    unused_experts_advice: Option<String>,
}

#[derive(Default)]
pub(crate) struct RecentRounds(Mutex<Arc<Window>>);

impl RecentRounds {
    /// Returns the records newest first. If the latest cannot be read, they are the last ones that could.
    pub async fn load_records(&self, ledger: &ReplicatedLedger) -> Arc<[RoundRecord]> {
        self.load_window(ledger).await.records.clone()
    }

    pub async fn list_advice(&self, ledger: &ReplicatedLedger) -> Vec<String> {
        let window = self.load_window(ledger).await;
        let outweighed_sites = window.outweighed_sites.clone();
        let mut advice = ledger.read(|ledger| describe_small_sites(ledger, &window.records, outweighed_sites));
        advice.extend(window.unused_experts_advice.clone());
        advice
    }

    async fn load_window(&self, ledger: &ReplicatedLedger) -> Arc<Window> {
        let previous = self.0.lock().clone();
        if let Ok(Some((layout, records))) = timeout(READ_TIMEOUT, read_new_records(ledger, &previous.records)).await {
            let window = run_compute(move || Window {
                outweighed_sites: find_outweighed_sites(&layout, &records),
                unused_experts_advice: describe_unused_experts(&layout, &records),
                records: records.into(),
            });
            let window = Arc::new(window.await);
            *self.0.lock() = window;
        }
        self.0.lock().clone()
    }
}

/// Returns `None` if `previous` is current, or a record cannot be read.
async fn read_new_records(
    ledger: &ReplicatedLedger,
    previous: &[RoundRecord],
) -> Option<(Arc<ModelLayout>, Vec<RoundRecord>)> {
    let (layout, versions) = ledger.read(|ledger| {
        let versions = ledger.iterate_published_versions(ledger.get_latest_version()).take(WINDOW_ROUND_COUNT);
        Some((ledger.get_layout()?.clone(), Vec::from_iter(versions)))
    })?;
    if previous.first().map(|record| &record.round) == versions.first() {
        return None;
    }
    let mut records = Vec::new();
    for version in versions {
        records.push(match previous.iter().find(|record| record.round == version) {
            Some(record) => record.clone(),
            None => ledger.read_archive(&format_round_key(version)).await.ok()??,
        });
    }
    Some((layout, records))
}

/// Returns, by small site, the experts that it depends on and whose weight comes mostly from incidental use.
fn find_outweighed_sites(layout: &ModelLayout, records: &[RoundRecord]) -> OutweighedSites {
    let mut layers = BTreeSet::from_iter(list_routers(layout).into_iter().map(|router| router.experts));
    layers.extend(layers.is_empty().then(|| layout.iterate_experts().collect()));
    let mut contributions = Vec::from_iter(records.first().into_iter().flat_map(|record| &record.contributions));
    contributions.sort_by_key(|contribution| &contribution.site);
    let sites = Vec::from_iter(contributions.chunk_by(|left, right| left.site == right.site));
    // By expert, each site's index and count.
    let mut users = vec![Vec::<(usize, f64)>::new(); layout.get_expert_count() as usize];
    for (site_index, contributions) in sites.iter().enumerate() {
        for (expert, count) in contributions.iter().flat_map(|contribution| &contribution.tokens.0) {
            let users = &mut users[expert.0 as usize];
            let previous_count = users.pop_if(|(index, _)| *index == site_index).map_or(0.0, |(_, count)| count);
            users.push((site_index, previous_count + f64::from(*count)));
        }
    }
    let mut outweighed_sites = OutweighedSites::new();
    for layer in layers {
        let mut totals = vec![0.0; sites.len()];
        layer.iter().flat_map(|expert| &users[expert.0 as usize]).for_each(|(index, count)| totals[*index] += count);
        let mean_total = totals.iter().map(|total| total * total).sum::<f64>() / totals.iter().sum::<f64>();
        for expert in &layer {
            let users = &users[expert.0 as usize];
            for &(site_index, count) in users {
                let share = count / totals[site_index];
                let max_incidental_share = (share / INCIDENTAL_USE_FACTOR).min(MAX_INCIDENTAL_USE / layer.len() as f64);
                let sign_weight = |&(index, count): &(usize, f64)| {
                    if count < max_incidental_share * totals[index] { count } else { -count }
                };
                if SMALL_SITE_FACTOR * totals[site_index] < mean_total
                    && share >= MIN_DEPENDENT_SHARE
                    && users.iter().map(sign_weight).sum::<f64>() > 0.0
                {
                    outweighed_sites.entry(sites[site_index][0].site.clone()).or_default().insert(*expert);
                }
            }
        }
    }
    outweighed_sites
}

/// Token counts name a site only if its error share is unknown or raised.
fn describe_small_sites(
    ledger: &Ledger,
    records: &[RoundRecord],
    mut outweighed_sites: OutweighedSites,
) -> Vec<String> {
    const REMEDY: &str = "`moefed experts reserve EXPERTS --sites SITES` gives them experts of their own";
    let (settings, mut advice) = (ledger.get_settings(), Vec::new());
    for reservation in settings.automatic_reservations.iter().flatten() {
        advice.push(format!(
            "Experts {} are reserved automatically for {}, where the model failed far more often than at the large \
             sites. `moefed model export` writes a separate model for them, and `moefed experts release` ends it.",
            format_list(&reservation.experts),
            format_list(&reservation.sites)
        ));
    }
    let contributions = records.first().into_iter().flat_map(|record| &record.contributions);
    let mut sites_by_cause = BTreeMap::<_, Vec<_>>::new();
    for (site, cause) in ledger.list_unprotected_sites(&Vec::from_iter(contributions.map(|other| other.site.clone()))) {
        sites_by_cause.entry(cause).or_default().push(site);
    }
    advice.extend(sites_by_cause.into_iter().map(|(cause, sites)| {
        format!(
            "Large sites outweigh the small sites {}, where the model fails far more often. They have no automatic \
             reservation, because {cause}. {REMEDY}.",
            format_list(sites)
        )
    }));
    outweighed_sites.retain(|site, _| !ledger.has_ordinary_fit(site) && !ledger.has_reservation(site));
    if !outweighed_sites.is_empty() {
        advice.push(format!(
            "Large sites outweigh the small sites {} in experts {}. The small sites depend on those experts, but most \
             of their weight comes from sites that rarely use them. {REMEDY}.",
            format_list(outweighed_sites.keys()),
            format_list(BTreeSet::from_iter(outweighed_sites.values().flatten()))
        ));
    }
    advice
}

fn describe_unused_experts(layout: &ModelLayout, records: &[RoundRecord]) -> Option<String> {
    let mut is_used = vec![false; layout.get_expert_count() as usize];
    let contributions = records.iter().flat_map(|record| &record.contributions);
    for expert in contributions.flat_map(|contribution| contribution.tokens.iterate_experts()) {
        is_used[expert.0 as usize] = true;
    }
    let unused_experts = Vec::from_iter(layout.iterate_experts().filter(|expert| !is_used[expert.0 as usize]));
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
