//! The comparison of a submission's size with the other sites', from feature level 3 on. README.md has the rule.
//!
//! - A site's own figures never raise its limit above what the other sites' figures and its amount of data justify.
//! - Refused figures count like acknowledged ones, so the reference moves once a third of the other sites agree.
//! - The arithmetic is IEEE 754's basic operations and the square root, so every node gets the same bits.

use std::cmp::Ordering;

use moefed_protocol::magnitude::{SiteSize, SiteSizes, SubmissionSize, UsualSize};
use moefed_protocol::{FeatureLevel, Outlier, OutlierMeasure, Settings, Version};

/// The reference is the value that one in this many other sites reaches.
const SITES_PER_AGREEING_SITE: usize = 3;
const MIN_PEER_COUNT: usize = 2;
/// The first sites to submit are the smallest, so the first round needs more of them.
const MIN_FIRST_PEER_COUNT: usize = 4;
/// The limit of a site with usually small deltas is at least this share of the other sites' limit.
const MIN_USUAL_SHARE: f64 = 0.1;
/// Among fewer sites, one or two faulty ones would set the reference, and make the others look usually small.
const MIN_SITE_COUNT_FOR_SHARES: usize = 7;
/// The rounds whose references are kept for a revert. One to an older version takes the oldest.
const KEPT_REFERENCE_COUNT: usize = 16;
/// After this many rounds without a commit, a site's figures no longer outweigh all the sites that remain.
const MAX_ABSENT_ROUND_COUNT: u32 = 8;

type Measure = fn(&SubmissionSize) -> f64;

const RMS_MEASURES: [Measure; 2] = [|size| size.rms.into(), |size| size.group_rms.into()];
const MEASURES: [Measure; 4] = [RMS_MEASURES[0], RMS_MEASURES[1], compute_peer_scale, |size| size.token_count as f64];

fn compare_descending(left: &f64, right: &f64) -> Ordering {
    right.total_cmp(left)
}

/// Returns the index of the reference among `value_count` descending values.
fn find_reference_index(value_count: usize) -> Option<usize> {
    // Among three peers, one is not enough to agree with a site.
    (value_count.div_ceil(SITES_PER_AGREEING_SITE) + usize::from(value_count == SITES_PER_AGREEING_SITE)).checked_sub(1)
}

/// The other sites with which a submission is compared.
pub(crate) struct Peers(Vec<SiteSize>);

impl Peers {
    /// Selects the sites of the open round and the one before it, or else the most recent ones.
    pub fn select(sizes: &SiteSizes, excluded_site: &str, is_comparable: impl Fn(&SubmissionSize) -> bool) -> Self {
        let others = sizes.sites.iter().filter(|(site, _)| *site != excluded_site).map(|(_, peer)| peer);
        let mut peers = Self::select_recent(others, &is_comparable).0;
        if peers.len() < MIN_PEER_COUNT {
            peers.extend(Self::select_absent(sizes, excluded_site, is_comparable).0);
            peers.truncate(MIN_PEER_COUNT);
        }
        Self(peers)
    }

    /// Selects those of `sites` that committed in the open round or in the one before it.
    pub fn select_recent<'a>(
        sites: impl IntoIterator<Item = &'a SiteSize>,
        is_comparable: impl Fn(&SubmissionSize) -> bool,
    ) -> Self {
        Self(sites.into_iter().filter(|peer| peer.age <= 1 && is_comparable(&peer.latest)).copied().collect())
    }

    /// Selects the most recent acknowledged sites that committed neither in the open round nor in the one before it.
    pub fn select_absent(
        sizes: &SiteSizes,
        excluded_site: &str,
        is_comparable: impl Fn(&SubmissionSize) -> bool,
    ) -> Self {
        let others = sizes.sites.iter().filter(|(site, peer)| *site != excluded_site && is_comparable(&peer.latest));
        let mut peers = Vec::from_iter(others.map(|(_, peer)| *peer).filter(|it| it.age > 1 && it.is_acknowledged));
        peers.sort_by_key(|peer| peer.age);
        peers.truncate(MIN_PEER_COUNT);
        Self(peers)
    }

    pub fn has_min_count(&self) -> bool {
        self.0.len() >= MIN_PEER_COUNT
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Raises the RMS figures that were trained below `rate` in proportion. `default_rate` applies to those without a rate.
    pub fn scale_to_rate(mut self, rate: f64, default_rate: f64) -> Self {
        for peer in self.0.iter_mut().filter(|peer| !peer.latest.has_noise()) {
            let ratio = (rate / peer.learning_rate.unwrap_or(default_rate)).max(1.0) as f32;
            peer.latest.rms *= ratio;
            peer.latest.group_rms *= ratio;
        }
        self
    }

    pub fn scale_to_rates(self, rates: Option<[f64; 2]>) -> Self {
        match rates {
            Some([rate, default_rate]) => self.scale_to_rate(rate, default_rate),
            None => self,
        }
    }

    /// Returns the `learning_rate` at which the peers' RMS per unit of rate gives their RMS reference.
    fn find_reference_rate(&self, min_index: usize) -> Option<f64> {
        let max_rate = self.0.iter().filter_map(|peer| peer.learning_rate).reduce(f64::max)?;
        let scaled_peers = Self(self.0.clone()).scale_to_rate(max_rate, max_rate);
        let find_rms = |peers: &Self| peers.find_reference_from(RMS_MEASURES[0], min_index);
        let ratio = find_rms(self) / find_rms(&scaled_peers);
        Some(max_rate * ratio).filter(|rate| *rate > 0.0)
    }

    pub fn can_justify_refusal(&self) -> bool {
        let has_history = self.0.iter().any(|peer| peer.age > 0 || peer.has_earlier_round);
        self.0.len() >= if has_history { MIN_PEER_COUNT } else { MIN_FIRST_PEER_COUNT }
    }

    /// Returns the value that a third of the peers reach, or 0 if none has a positive value.
    fn find_reference(&self, measure: Measure) -> f64 {
        self.find_reference_from(measure, 0)
    }

    /// The same, but more than `min_index` peers must reach the value.
    fn find_reference_from(&self, measure: Measure, min_index: usize) -> f64 {
        let mut values = self.list_positive_values(measure);
        let index =
            find_reference_index(values.len()).map(|index| index.max(min_index)).filter(|it| *it < values.len());
        index.map_or(0.0, |index| *values.select_nth_unstable_by(index, compare_descending).1)
    }

    fn list_positive_values(&self, measure: Measure) -> Vec<f64> {
        self.0.iter().map(|peer| measure(&peer.latest)).filter(|value| *value > 0.0).collect()
    }

    pub fn find_rms_references(&self) -> [f64; 2] {
        RMS_MEASURES.map(|measure| self.find_reference(measure))
    }

    fn iterate_acknowledged_counts(&self) -> impl Iterator<Item = u64> {
        self.0.iter().filter(|peer| peer.is_acknowledged).map(|peer| peer.latest.token_count)
    }

    fn list_kinds(&self) -> [bool; 2] {
        [false, true].map(|has_noise| self.0.iter().any(|peer| peer.latest.has_noise() == has_noise))
    }

    pub fn compute_references(&self) -> References {
        let values = MEASURES.map(|measure| self.find_reference(measure));
        References::new(self.list_kinds(), values, self.iterate_acknowledged_counts().max())
    }
}

/// Peers of one kind in sorted order, so that the references without any one of them take constant time.
#[derive(Clone, Debug)]
pub(crate) struct RankedPeers {
    kinds: [bool; 2],
    peer_count: usize,
    /// For each of [`MEASURES`], the positive values in descending order.
    values: [Vec<f64>; 4],
    /// In descending order.
    acknowledged_counts: Vec<u64>,
}

/// Returns the element at `index` of the descending `values` without one that equals `excluded`, which must exist.
fn get_without<T: Copy + PartialOrd>(values: &[T], index: usize, excluded: Option<T>) -> Option<T> {
    let is_shifted = excluded.is_some_and(|excluded| values.get(index).is_some_and(|value| *value <= excluded));
    values.get(index + usize::from(is_shifted)).copied()
}

fn insert_descending<T: PartialOrd>(values: &mut Vec<T>, value: T) {
    values.insert(values.partition_point(|other| *other > value), value);
}

/// `value` must exist.
fn remove_descending<T: PartialOrd>(values: &mut Vec<T>, value: T) {
    values.remove(values.partition_point(|other| *other > value));
}

impl RankedPeers {
    pub fn new(peers: &Peers) -> Self {
        let mut values = MEASURES.map(|measure| peers.list_positive_values(measure));
        values.iter_mut().for_each(|values| values.sort_unstable_by(compare_descending));
        let mut acknowledged_counts = Vec::from_iter(peers.iterate_acknowledged_counts());
        acknowledged_counts.sort_unstable_by_key(|count| std::cmp::Reverse(*count));
        Self { kinds: peers.list_kinds(), peer_count: peers.0.len(), values, acknowledged_counts }
    }

    pub fn insert_peers(&mut self, peers: &Peers) {
        self.peer_count += peers.0.len();
        self.kinds = std::array::from_fn(|index| self.kinds[index] || peers.list_kinds()[index]);
        self.update_values(peers, insert_descending, insert_descending);
    }

    pub fn remove_peers(&mut self, peers: &Peers) {
        self.peer_count -= peers.0.len();
        self.update_values(peers, remove_descending, remove_descending);
    }

    fn update_values(&mut self, peers: &Peers, update: fn(&mut Vec<f64>, f64), update_counts: fn(&mut Vec<u64>, u64)) {
        for (values, measure) in self.values.iter_mut().zip(MEASURES) {
            peers.list_positive_values(measure).into_iter().for_each(|value| update(values, value));
        }
        peers.iterate_acknowledged_counts().for_each(|count| update_counts(&mut self.acknowledged_counts, count));
    }

    /// `excluded` has at most one of the peers. Returns `None` unless enough remain to justify a refusal in any round.
    pub fn compute_references_without(&self, excluded: &Peers) -> Option<References> {
        let find_reference = |index: usize| {
            let (values, own_value) = (&self.values[index], excluded.list_positive_values(MEASURES[index]).pop());
            let index = find_reference_index(values.len() - usize::from(own_value.is_some()));
            index.and_then(|index| get_without(values, index, own_value)).unwrap_or(0.0)
        };
        let max_count = get_without(&self.acknowledged_counts, 0, excluded.iterate_acknowledged_counts().next());
        (self.peer_count - excluded.0.len() >= MIN_FIRST_PEER_COUNT)
            .then(|| References::new(self.kinds, std::array::from_fn(find_reference), max_count))
    }
}

/// All that the comparison needs of some peers.
#[derive(Debug, PartialEq)]
pub(crate) struct References {
    /// Whether there are peers without noise, and with it.
    kinds: [bool; 2],
    rms: [f64; 2],
    scale: f64,
    pub token_count: f64,
}

impl References {
    /// Honest counts are far more uneven than honest deltas, so one acknowledged peer suffices for the count.
    fn new(kinds: [bool; 2], [rms, group_rms, scale, count]: [f64; 4], max_acknowledged_count: Option<u64>) -> Self {
        let token_count = round_count(max_acknowledged_count.unwrap_or(0).max(count as u64)) as f64;
        Self { kinds, rms: [rms, group_rms], scale, token_count }
    }

    pub fn are_all_private(&self) -> bool {
        !self.kinds[0]
    }

    /// Returns the RMS references, raised as far as the site's data or noise exceeds that of the peers.
    pub fn scale_rms_references(&self, size: &SubmissionSize) -> [f64; 2] {
        let is_same_kind = !self.kinds[usize::from(!size.has_noise())];
        let ratio = if is_same_kind && self.scale > 0.0 { compute_scale(size) / self.scale } else { 1.0 };
        self.rms.map(|reference| reference * ratio.max(1.0))
    }

    /// `usual` is that of the submitting site. The two minimums apply to the references that the peers have.
    pub fn find_outlier(
        &self,
        size: &SubmissionSize,
        usual: Option<UsualSize>,
        [min_count, min_rms]: [f64; 2],
        settings: &Settings,
    ) -> Option<Outlier> {
        let share = usual.map_or(1.0, |usual| {
            let growth = (compute_scale(size) / usual.scale).max(1.0);
            (usual.share * growth * growth).min(1.0)
        });
        let raise_reference = |reference: f64, minimum| if reference > 0.0 { reference.max(minimum) } else { 0.0 };
        let [rms, group_rms] = self.scale_rms_references(size).map(|it| raise_reference(it * share, min_rms));
        compare_with_references(size, [raise_reference(self.token_count, min_count), rms, group_rms], settings)
    }
}

/// `references` are those of the token count, the RMS and the group RMS.
pub(crate) fn compare_with_references(
    size: &SubmissionSize,
    references: [f64; 3],
    settings: &Settings,
) -> Option<Outlier> {
    let (count_factor, rms_factor) = (settings.outlier_count_factor?, settings.outlier_rms_factor?);
    [
        (OutlierMeasure::TokenCount, size.token_count as f64, references[0], count_factor),
        (OutlierMeasure::Rms, size.rms.into(), references[1], rms_factor),
        (OutlierMeasure::GroupRms, size.group_rms.into(), references[2], rms_factor),
    ]
    .into_iter()
    // A factor of 0 disables its check. A reference of 0 would refuse every submission that changes the model.
    .find(|(_, value, reference, factor)| factor * reference > 0.0 && *value > factor * reference)
    .map(|(measure, value, reference, factor)| Outlier { measure, value, reference, factor })
}

/// Returns a number to which an honest RMS is roughly proportional: the noise, or the square root of the steps.
fn compute_scale(size: &SubmissionSize) -> f64 {
    size.noise_deviation.map_or((size.token_count as f64).sqrt(), f64::from)
}

fn compute_peer_scale(size: &SubmissionSize) -> f64 {
    compute_scale(&SubmissionSize { token_count: round_count(size.token_count), ..*size })
}

/// Rounds up to one digit, because no reference in a receipt may tell a site another's exact count.
fn round_count(count: u64) -> u64 {
    count.next_multiple_of(10u64.pow(count.checked_ilog10().unwrap_or(0)))
}

pub(crate) fn record_submission(
    sizes: &mut SiteSizes,
    site: &str,
    latest: SubmissionSize,
    learning_rate: Option<f64>,
    is_acknowledged: bool,
) {
    let usual = sizes.find_usual_size(site, &latest);
    let has_earlier_round = sizes.sites.get(site).is_some_and(|earlier| earlier.age > 0 || earlier.has_earlier_round);
    sizes
        .sites
        .insert(site.to_owned(), SiteSize { latest, is_acknowledged, age: 0, has_earlier_round, usual, learning_rate });
}

/// Precedes [`record_close`]. If the round refused every site of one kind, the long absent ones stop being peers.
pub(crate) fn remove_departed_sites(sizes: &mut SiteSizes) {
    for has_noise in [false, true] {
        let current_sites = sizes.sites.values().filter(|site| site.age == 0 && site.latest.has_noise() == has_noise);
        if current_sites.map(|site| site.is_acknowledged).max() == Some(false) {
            sizes.sites.retain(|_, site| site.age < MAX_ABSENT_ROUND_COUNT || site.latest.has_noise() != has_noise);
        }
    }
}

/// Measures each acknowledged site against the others. Only at the close do all figures come from one round.
pub(crate) fn record_close(sizes: &mut SiteSizes, round: Version, level: FeatureLevel) {
    // A revert gives these references to every site, so no site may set them alone.
    let min_index = usize::from(level >= FeatureLevel::V5);
    let classes = [false, true].map(|has_noise| Peers::select(sizes, "", |size| size.has_noise() == has_noise));
    let references = classes.each_ref().map(|peers| RMS_MEASURES.map(|it| peers.find_reference_from(it, min_index)));
    sizes.reference_rates.extend(classes[0].find_reference_rate(min_index).map(|rate| (round, rate)));
    let have_shares = classes.each_ref().map(|peers| peers.0.len() >= MIN_SITE_COUNT_FOR_SHARES);
    let reference_scales = classes.map(|peers| peers.find_reference(compute_peer_scale));
    for site in sizes.sites.values_mut() {
        if site.age == 0 && site.is_acknowledged {
            let (class, scale) = (usize::from(site.latest.has_noise()), compute_scale(&site.latest));
            let ratios = RMS_MEASURES.iter().zip(references[class]).map(|(measure, all)| measure(&site.latest) / all);
            let share = ratios.fold(0.0, f64::max) / (scale / reference_scales[class]).max(1.0);
            // One short or deferred round of training must not lock a site out of its usual size.
            let min_share = site.usual.map_or(0.0, |usual| usual.share / 2.0).max(MIN_USUAL_SHARE);
            let usual = UsualSize { share: share.max(min_share).min(1.0), scale };
            site.usual = (have_shares[class] && share > 0.0).then_some(usual);
        }
        site.age = site.age.saturating_add(1);
    }
    sizes.references.insert(round, references);
    if sizes.references.len() > KEPT_REFERENCE_COUNT {
        sizes.references.pop_first();
        sizes.reference_rates.retain(|round, _| sizes.references.contains_key(round));
    }
}

/// Replaces the figures with the references of the time of `target`, if those are kept. An earlier revert has lowered them.
pub(crate) fn restore_references(sizes: &mut SiteSizes, target: Version) {
    let Some(references) = sizes.references.get(&target) else { return };
    for SiteSize { latest, learning_rate, .. } in sizes.sites.values_mut() {
        let [rms, group_rms] = references[usize::from(latest.has_noise())].map(|reference| reference as f32);
        if 0.0 < latest.rms && latest.rms < rms {
            (latest.rms, latest.group_rms) = (rms, group_rms);
            *learning_rate = sizes.reference_rates.get(&target).copied().filter(|_| !latest.has_noise());
        }
    }
}

/// Lowers the figures to the references of the time of `target`. Later ones may stem from the damage that a revert undoes.
pub(crate) fn record_revert(sizes: &mut SiteSizes, target: Version) {
    let Some((_, references)) = sizes.references.range(target..).next() else { return };
    let reference_rate = sizes.reference_rates.range(target..).next().map(|(_, rate)| *rate);
    for SiteSize { latest, learning_rate, .. } in sizes.sites.values_mut() {
        let previous_rms = latest.rms;
        let references = references[usize::from(latest.has_noise())];
        for (value, reference) in [&mut latest.rms, &mut latest.group_rms].into_iter().zip(references) {
            if reference > 0.0 {
                *value = value.min(reference as f32);
            }
        }
        // The rate falls in proportion to the RMS, but not below `reference_rate`, so that no scaling restores the damage.
        if latest.rms < previous_rms && !latest.has_noise() {
            let scaled_rate = learning_rate.map_or(0.0, |rate| rate * f64::from(latest.rms / previous_rms));
            *learning_rate = reference_rate.map(|rate| rate.max(scaled_rate));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undone_revert_does_not_give_one_sites_refused_figure_to_the_others() {
        let mut sizes = SiteSizes::default();
        let create_size = |rms| SubmissionSize { token_count: 100, rms, group_rms: rms, noise_deviation: None };
        for (round, site, rms) in [(1, "north", 0.001), (1, "south", 0.001), (3, "faulty", 40.0)] {
            while sizes.references.len() + 1 < round {
                let closing_round = Version(sizes.references.len() as u64 + 1);
                record_close(&mut sizes, closing_round, FeatureLevel::V5);
            }
            record_submission(&mut sizes, site, create_size(rms), None, site != "faulty");
        }
        record_close(&mut sizes, Version(3), FeatureLevel::V5);
        restore_references(&mut sizes, Version(3));
        let references = Peers::select(&sizes, "faulty", |_| true).find_rms_references();
        assert_eq!(references, [f64::from(0.001f32); 2]);
    }
}
