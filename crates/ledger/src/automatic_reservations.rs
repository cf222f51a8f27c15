//! Reserves spare experts for the small sites whose error share stands out from the large sites'.
//!
//! The decision is part of a round's close, and changes the setting `automatic_reservations`. A site gets one such
//! reservation in a study, so an operator's release is final. journal/automatic-reservations.md has the measurements.

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::fit::FitReport;
use moefed_protocol::instructions::{Reservation, ReservationMode, validate_reservations};
use moefed_protocol::routers::{choose_mask_method, count_automatic_experts, list_routers};
use moefed_protocol::{ApiError, ExpertIndex, GateWeighting, ModelLayout};
use serde::{Deserialize, Serialize};

use crate::{Ledger, Outcome, Response};

/// A site is small if the mean record belongs to a site that is this many times as large.
pub const SMALL_SITE_FACTOR: f64 = 3.0;
const MIN_LARGE_SITE_COUNT: usize = 2;
const MIN_REPORT_COUNT: u32 = 2;
const MIN_EXCESS: f64 = 0.1;
/// Each ordinary site has its own mix of classes, so it may also exceed the large sites' median by this share of it.
const MIN_RELATIVE_EXCESS: f64 = 0.5;
const MIN_EXCESS_DEVIATIONS: f64 = 2.0;
const MIN_SPREAD_DEVIATIONS: f64 = 3.0;
/// Hundreds of small sites are tested in every round, most of them with imprecise reports.
const MIN_NOISE_DEVIATIONS: f64 = 5.0;
/// The weight that a site's earlier reports keep at each new one.
const REPORT_DECAY: f64 = 0.7;
/// Sites whose routing has at least this cosine have the same task.
const MIN_SIMILARITY: f64 = 0.5;
/// Experts are spare if together they get at most this share of the large sites' tokens in their layer.
const MAX_SPARE_SHARE: f64 = 0.05;

/// By site.
pub(crate) type SiteFits = BTreeMap<String, SiteFit>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SiteFit {
    /// The latest report from before any reservation.
    report: FitReport,
    is_reviewed: bool,
    /// The mean of the error shares above the large sites' median, weighted by precision and recency.
    excess: f64,
    excess_precision: f64,
    review_count: u32,
    stands_out: bool,
    was_reserved: bool,
}

fn compute_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    f64::midpoint(values[(values.len() - 1) / 2], values[values.len() / 2])
}

/// What the large sites report.
struct Reference {
    reports: Vec<FitReport>,
    version: f64,
    error_share: f64,
    /// The standard deviation of their error shares, estimated from the median absolute deviation.
    spread: f64,
    routing: Vec<f64>,
}

impl Reference {
    fn from_reports(reports: &[&FitReport]) -> Self {
        let error_shares = reports.iter().map(|report| f64::from(report.error_share));
        let error_share = compute_median(error_shares.clone());
        let total: f64 = reports.iter().map(|report| f64::from(report.record_count)).sum();
        let mut routing = vec![0.0; reports[0].routing.len()];
        for report in reports {
            let weight = f64::from(report.record_count) / total;
            routing.iter_mut().zip(&report.routing).for_each(|(sum, share)| *sum += weight * f64::from(*share));
        }
        let spread = 1.48 * compute_median(error_shares.map(|share| (share - error_share).abs()));
        let version = compute_median(reports.iter().map(|report| report.version.0 as f64));
        Self { reports: reports.iter().copied().cloned().collect(), version, error_share, spread, routing }
    }

    /// Returns the excess of the large site that has the task of `report`, or 0. Such a task is hard, and not drowned.
    fn find_peer_excess(&self, report: &FitReport) -> f64 {
        let peers = self.reports.iter().map(|peer| (self.measure_similarity([report, peer], &BTreeSet::new()), peer));
        let peer = peers
            .filter(|(similarity, _)| *similarity >= MIN_SIMILARITY)
            .max_by(|first, second| first.0.total_cmp(&second.0));
        peer.map_or(0.0, |(_, peer)| f64::from(peer.error_share) - self.error_share)
    }

    /// Returns the cosine of two sites' routing, without its component along the large sites' and the noise's norm.
    fn measure_similarity(&self, reports: [&FitReport; 2], reserved_experts: &BTreeSet<ExpertIndex>) -> f64 {
        let indexes = (0..self.routing.len()).filter(|index| !reserved_experts.contains(&ExpertIndex(*index as u32)));
        let usual = Vec::from_iter(indexes.clone().map(|index| self.routing[index]));
        let multiply = |first: &[f64], second: &[f64]| first.iter().zip(second).map(|(x, y)| x * y).sum::<f64>();
        let [(first, first_square), (second, second_square)] = reports.map(|report| {
            let mut routing = Vec::from_iter(indexes.clone().map(|index| f64::from(report.routing[index])));
            let factor = multiply(&routing, &usual) / multiply(&usual, &usual).max(f64::EPSILON);
            routing.iter_mut().zip(&usual).for_each(|(share, usual_share)| *share -= factor * usual_share);
            let deviation = f64::from(report.routing_deviation);
            let variance = deviation * deviation * usual.len() as f64;
            let squared_norm = (multiply(&routing, &routing) - variance).max(variance).max(f64::EPSILON);
            (routing, squared_norm)
        });
        multiply(&first, &second) / (first_square * second_square).sqrt()
    }

    /// Returns the least used experts of each layer, apart from `reserved_experts`.
    fn choose_spare_experts(
        &self,
        layout: &ModelLayout,
        reserved_experts: &BTreeSet<ExpertIndex>,
    ) -> Result<BTreeSet<ExpertIndex>, String> {
        let (count, mut spare_experts) = (count_automatic_experts(layout)?, BTreeSet::new());
        let get_share = |expert: &ExpertIndex| self.routing[expert.0 as usize].max(0.0);
        for mut router in list_routers(layout) {
            let total: f64 = router.experts.iter().map(get_share).sum();
            let min_free_count = count + router.experts.len() / 2;
            router.experts.retain(|expert| !reserved_experts.contains(expert));
            router.experts.sort_by(|first, second| get_share(first).total_cmp(&get_share(second)));
            let experts = router.experts.get(..count).filter(|_| router.experts.len() >= min_free_count);
            let experts =
                experts.filter(|experts| experts.iter().map(get_share).sum::<f64>() <= MAX_SPARE_SHARE * total);
            spare_experts
                .extend(experts.ok_or_else(|| format!("{} has no {count} spare experts", router.weight.name))?);
        }
        choose_mask_method(layout, &(reserved_experts | &spare_experts)).map(|_| spare_experts)
    }
}

impl SiteFit {
    fn review_report(&mut self, reference: &Reference) {
        let deviation = f64::from(self.report.error_deviation);
        let precision = 1.0 / (deviation * deviation);
        self.excess_precision = REPORT_DECAY * self.excess_precision + precision;
        let excess = f64::from(self.report.error_share) - reference.error_share;
        self.excess += (excess - self.excess) * precision / self.excess_precision;
        self.review_count += 1;
        let variance = 1.0 / self.excess_precision;
        self.stands_out = self.review_count >= MIN_REPORT_COUNT
            && self.excess
                > MIN_EXCESS
                    + MIN_RELATIVE_EXCESS * reference.error_share.max(0.0)
                    + MIN_EXCESS_DEVIATIONS * variance.sqrt()
            && self.excess > MIN_SPREAD_DEVIATIONS * (reference.spread * reference.spread + variance).sqrt()
            && self.excess > MIN_NOISE_DEVIATIONS * variance.sqrt()
            && self.excess > MIN_EXCESS + reference.find_peer_excess(&self.report);
    }
}

impl Ledger {
    /// Returns whether `site` should send a [`FitReport`] in the open round.
    pub fn needs_fit_report(&self, site: &str) -> bool {
        self.settings.reservation_mode == Some(ReservationMode::Automatic)
            && self.settings.policy.gate_weighting == GateWeighting::PerRow
            && !self.has_reservation(site)
            && self.layout.as_ref().is_some_and(|layout| count_automatic_experts(layout).is_ok())
    }

    pub fn has_reservation(&self, site: &str) -> bool {
        self.settings.iterate_reservations().any(|reservation| reservation.sites.contains(site))
    }

    /// A report that is repeated, or no longer needed, has no effect.
    pub(crate) fn report_fit(&mut self, site: String, report: FitReport) -> Response {
        self.check_site(&site)?;
        report.validate(self.layout.as_ref().expect("an open cluster has a layout"))?;
        if report.version > self.latest_version {
            return Err(ApiError::invalid_input(format!("version {} is not published", report.version)));
        }
        if !self.needs_fit_report(&site) {
            return Ok(Outcome::Applied);
        }
        if let Some(fit) = self.site_fits.get_mut(&site) {
            if report.version > fit.report.version {
                (fit.report, fit.is_reviewed) = (report, false);
            }
        } else {
            let (excess, excess_precision, review_count, is_reviewed, stands_out, was_reserved) = Default::default();
            let fit = SiteFit { report, is_reviewed, excess, excess_precision, review_count, stands_out, was_reserved };
            self.site_fits.insert(site, fit);
        }
        Ok(Outcome::Applied)
    }

    /// Returns the large sites' reference and the small sites, among the active sites without a reservation.
    fn compare_site_sizes(&self) -> Option<(Reference, Vec<String>)> {
        let is_active = |site: &str| self.check_site(site).is_ok() && !self.has_reservation(site);
        let fits = Vec::from_iter(self.site_fits.iter().filter(|(site, _)| is_active(site)));
        let sizes = fits.iter().map(|(_, fit)| f64::from(fit.report.record_count));
        let mean_size = sizes.clone().map(|size| size * size).sum::<f64>() / sizes.sum::<f64>();
        let (small_sites, large_sites): (Vec<_>, Vec<_>) =
            fits.into_iter().partition(|(_, fit)| SMALL_SITE_FACTOR * f64::from(fit.report.record_count) < mean_size);
        let reports = Vec::from_iter(large_sites.iter().map(|(_, fit)| &fit.report));
        let small_sites = small_sites.into_iter().map(|(site, _)| site.clone()).collect();
        (reports.len() >= MIN_LARGE_SITE_COUNT).then(|| (Reference::from_reports(&reports), small_sites))
    }

    /// Precedes the close of the open round.
    pub(crate) fn reserve_automatically(&mut self) {
        let Some((reference, small_sites)) = self.compare_site_sizes() else { return };
        for site in &small_sites {
            let fit = self.site_fits.get_mut(site).expect("a small site has reported");
            // Every site's error falls quickly in the first rounds, so a report of an older version is not comparable.
            let is_comparable = fit.report.version.0 as f64 >= reference.version.floor();
            if !std::mem::replace(&mut fit.is_reviewed, true)
                && is_comparable
                && fit.report.version > self.first_version
            {
                fit.review_report(&reference);
            }
        }
        let submissions = self.rounds[&self.open_round].submissions.iter();
        let contributors = Vec::from_iter(submissions.map(|id| self.submissions[id].manifest.site.clone()));
        for site in small_sites {
            let fit = &self.site_fits[&site];
            if fit.stands_out
                && !fit.was_reserved
                && self.needs_fit_report(&site)
                && let Ok(reservations) = self.plan_reservation(&site, &reference, &contributors)
            {
                self.settings.automatic_reservations = Some(reservations);
                self.site_fits.get_mut(&site).expect("a small site has reported").was_reserved = true;
            }
        }
    }

    /// Returns the automatic reservations with `site` in one of them, or why it can have none.
    fn plan_reservation(
        &self,
        site: &str,
        reference: &Reference,
        contributors: &[String],
    ) -> Result<Vec<Reservation>, String> {
        if let Some(other) =
            contributors.iter().find(|other| !self.site_fits.contains_key(*other) && !self.has_reservation(other))
        {
            return Err(format!("site {other} reports no error share, so it may be unable to mask experts"));
        }
        let reserved_experts = self.settings.iterate_reservations().flat_map(|other| other.experts.clone()).collect();
        let mut reservations = self.settings.automatic_reservations.clone().unwrap_or_default();
        let measure_similarity = |member: &String| {
            let reports = [&self.site_fits[site].report, &self.site_fits.get(member)?.report];
            Some(reference.measure_similarity(reports, &reserved_experts))
        };
        let similarities = reservations.iter().enumerate().flat_map(|(index, reservation)| {
            reservation.sites.iter().filter_map(measure_similarity).map(move |similarity| (similarity, index))
        });
        match similarities.max_by(|first, second| first.0.total_cmp(&second.0)) {
            Some((similarity, index)) if similarity >= MIN_SIMILARITY => {
                reservations[index].sites.insert(site.into());
            }
            _ => {
                let layout = self.layout.as_ref().expect("an open cluster has a layout");
                let experts = reference.choose_spare_experts(layout, &reserved_experts)?;
                reservations.push(Reservation { experts, sites: [site.into()].into() });
            }
        }
        let manual_reservations = self.settings.reservations.iter().flatten();
        validate_reservations(manual_reservations.chain(&reservations)).map_err(|error| error.message)?;
        Ok(reservations)
    }

    /// Returns each small site that stands out and has no reservation, with the reason. `contributors` are the
    /// sites of the latest round.
    pub fn list_unprotected_sites(&self, contributors: &[String]) -> Vec<(String, String)> {
        let Some((reference, small_sites)) = self.compare_site_sizes() else { return Vec::new() };
        let explain = |site: String| {
            let fit = Some(&self.site_fits[&site]).filter(|fit| fit.stands_out && self.needs_fit_report(&site))?;
            let cause = match fit.was_reserved {
                true => "an operator has ended its automatic reservation".into(),
                false => self.plan_reservation(&site, &reference, contributors).err()?,
            };
            Some((site, cause))
        };
        small_sites.into_iter().filter_map(explain).collect()
    }

    /// Returns whether the reports of `site` show an error share near the large sites'.
    pub fn has_ordinary_fit(&self, site: &str) -> bool {
        self.site_fits.get(site).is_some_and(|fit| fit.excess <= MIN_EXCESS) && self.needs_fit_report(site)
    }
}
