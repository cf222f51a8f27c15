//! The records of the last published rounds, and the advice on unused, reserved and contested experts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::archive::format_round_key;
use moefed_ledger::{Ledger, SMALL_SITE_FACTOR};
use moefed_protocol::round::RoundRecord;
use moefed_protocol::routers::list_routers;
use moefed_protocol::{ExpertIndex, ModelLayout};
use parking_lot::Mutex;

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

#[derive(Default)]
pub(crate) struct RecentRounds(Mutex<Arc<[RoundRecord]>>);

impl RecentRounds {
    /// Returns the records newest first. If the latest cannot be read, they are the last ones that could.
    pub async fn load_records(&self, ledger: &ReplicatedLedger) -> Arc<[RoundRecord]> {
        let _ = tokio::time::timeout(READ_TIMEOUT, self.update_records(ledger)).await;
        self.0.lock().clone()
    }

    pub async fn list_advice(&self, ledger: &ReplicatedLedger) -> Vec<String> {
        let records = self.load_records(ledger).await;
        let layout = ledger.read(|ledger| ledger.get_layout().cloned());
        let Some(layout) = layout else { return Vec::new() };
        let outweighed_sites = find_outweighed_sites(&layout, &records);
        let mut advice = ledger.read(|ledger| describe_small_sites(ledger, &records, outweighed_sites));
        advice.extend(describe_unused_experts(&layout, &records));
        advice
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

/// Returns, by small site, the experts that it depends on and whose weight comes mostly from incidental use.
fn find_outweighed_sites(layout: &ModelLayout, records: &[RoundRecord]) -> BTreeMap<String, BTreeSet<ExpertIndex>> {
    let mut layers = BTreeSet::from_iter(list_routers(layout).into_iter().map(|router| router.experts));
    layers.extend(layers.is_empty().then(|| layout.iterate_experts().collect()));
    let mut tokens = BTreeMap::<&str, Vec<f64>>::new();
    for contribution in records.first().iter().flat_map(|record| &record.contributions) {
        let counts = tokens.entry(&contribution.site).or_insert_with(|| vec![0.0; layout.get_expert_count() as usize]);
        contribution.tokens.0.iter().for_each(|(expert, count)| counts[expert.0 as usize] += f64::from(*count));
    }
    let mut outweighed_sites = BTreeMap::<String, BTreeSet<_>>::new();
    for layer in layers {
        let add_counts = |counts: &Vec<f64>| layer.iter().map(|expert| counts[expert.0 as usize]).sum::<f64>();
        let sites = Vec::from_iter(tokens.iter().map(|(site, counts)| (*site, counts, add_counts(counts))));
        let mean_total = sites.iter().map(|(.., total)| total * total).sum::<f64>()
            / sites.iter().map(|(.., total)| total).sum::<f64>();
        for (site, counts, total) in sites.iter().filter(|(.., total)| SMALL_SITE_FACTOR * total < mean_total) {
            for expert in layer.iter().filter(|expert| counts[expert.0 as usize] / total >= MIN_DEPENDENT_SHARE) {
                let max_incidental_share = (counts[expert.0 as usize] / total / INCIDENTAL_USE_FACTOR)
                    .min(MAX_INCIDENTAL_USE / layer.len() as f64);
                let weights = sites.iter().map(|(_, counts, total)| (counts[expert.0 as usize], total));
                let sign_weight =
                    |(count, total): (f64, &f64)| if count < max_incidental_share * total { count } else { -count };
                if weights.map(sign_weight).sum::<f64>() > 0.0 {
                    outweighed_sites.entry(site.to_string()).or_default().insert(*expert);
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
    mut outweighed_sites: BTreeMap<String, BTreeSet<ExpertIndex>>,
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
