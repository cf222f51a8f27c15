//! The sites' sizes with their rankings, so that a commit finds its references without visiting every other site.
//!
//! A ranking is derived, and no part of the state. Every change but [`RankedSizes::record_submission`] discards all.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use moefed_protocol::magnitude::{SiteSize, SiteSizes, SubmissionSize};
use serde::{Deserialize, Serialize};

use crate::outlier_rule::{Peers, RankedPeers, References, record_submission};

/// Each commit updates every ranking.
const MAX_RANKING_COUNT: usize = 8;

/// The recent sites of one kind of training, at one learning rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PeerSelection {
    has_noise: bool,
    rate_bits: Option<[u64; 2]>,
}

impl PeerSelection {
    /// `rates` are the arguments of [`Peers::scale_to_rate`].
    pub fn new(size: &SubmissionSize, rates: Option<[f64; 2]>) -> Self {
        Self { has_noise: size.has_noise(), rate_bits: rates.map(|rates| rates.map(f64::to_bits)) }
    }

    fn select_peers<'a>(self, sites: impl IntoIterator<Item = &'a SiteSize>) -> Peers {
        let peers = Peers::select_recent(sites, |size| size.has_noise() == self.has_noise);
        peers.scale_to_rates(self.rate_bits.map(|bits| bits.map(f64::from_bits)))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct RankedSizes {
    sizes: SiteSizes,
    #[serde(skip)]
    rankings: BTreeMap<PeerSelection, RankedPeers>,
}

impl RankedSizes {
    /// Returns the references of `site`, or `None` if it has so few recent peers that further rules apply.
    pub fn compute_references(&mut self, site: &str, selection: PeerSelection) -> Option<References> {
        if self.rankings.len() == MAX_RANKING_COUNT && !self.rankings.contains_key(&selection) {
            self.rankings.clear();
        }
        let sites = &self.sizes.sites;
        let rank_peers = || RankedPeers::new(&selection.select_peers(sites.values()));
        let ranking = self.rankings.entry(selection).or_insert_with(rank_peers);
        ranking.compute_references_without(&selection.select_peers(sites.get(site)))
    }

    pub fn record_submission(&mut self, site: &str, size: SubmissionSize, rate: Option<f64>, is_acknowledged: bool) {
        let previous = self.sizes.sites.get(site).copied();
        record_submission(&mut self.sizes, site, size, rate, is_acknowledged);
        for (selection, ranking) in &mut self.rankings {
            ranking.remove_peers(&selection.select_peers(&previous));
            ranking.insert_peers(&selection.select_peers(self.sizes.sites.get(site)));
        }
    }
}

impl PartialEq for RankedSizes {
    fn eq(&self, other: &Self) -> bool {
        self.sizes == other.sizes
    }
}

impl Deref for RankedSizes {
    type Target = SiteSizes;

    fn deref(&self) -> &SiteSizes {
        &self.sizes
    }
}

impl DerefMut for RankedSizes {
    fn deref_mut(&mut self) -> &mut SiteSizes {
        self.rankings.clear();
        &mut self.sizes
    }
}

#[cfg(test)]
mod tests {
    use moefed_protocol::{FeatureLevel, Hash, Version};

    use super::*;
    use crate::outlier_rule::record_close;

    /// Few distinct values, so that ties and zeros are common.
    #[test]
    fn rankings_give_the_references_of_each_sites_own_selection() {
        let mut compared_count = 0;
        for seed in 0..100u64 {
            let mut sizes = RankedSizes::default();
            for step in 0..300 {
                let draws = Hash::compute(&(seed << 32 | step).to_le_bytes()).0;
                let [rms, group_rms, deviation] = [0, 1, 2].map(|index| f32::from(draws[index] % 5));
                let (token_count, noise_deviation) =
                    (u64::from(draws[3] % 7) * 137, (draws[4] < 128).then_some(deviation));
                let size = SubmissionSize { token_count, rms, group_rms, noise_deviation };
                let site = format!("site-{}", u64::from(draws[5]) % (1 + seed % 41));
                let rates = (draws[6] < 200).then_some([f64::from(1 + draws[6] % 5), 1.0]);
                if let Some(references) = sizes.compute_references(&site, PeerSelection::new(&size, rates)) {
                    let peers = Peers::select(&sizes, &site, |other| other.has_noise() == size.has_noise());
                    assert!(peers.can_justify_refusal(), "step {step} of seed {seed}");
                    assert_eq!(
                        references,
                        peers.scale_to_rates(rates).compute_references(),
                        "step {step} of seed {seed}"
                    );
                    compared_count += 1;
                }
                let rate = (draws[7] < 200).then_some(f64::from(1 + draws[7] % 3));
                sizes.record_submission(&site, size, rate, draws[8] < 200);
                if draws[9] < 8 {
                    record_close(&mut sizes, Version(step), FeatureLevel::LATEST);
                }
            }
        }
        assert!(compared_count > 10_000);
    }
}
