//! The refusal of a submission that is far larger than every recent one. docs/merge.md has the rule.
//!
//! Only acknowledged submissions enter the reference, so a refused one never admits another.

use std::collections::BTreeMap;

use moefed_protocol::{Magnitude, Outlier, OutlierMeasure, Settings, Version};
use serde::{Deserialize, Serialize};

/// Fewer acknowledged submissions do not show what is usual.
const MIN_REFERENCE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SubmissionSize {
    token_count: u64,
    rms: f32,
    group_rms: f32,
}

impl SubmissionSize {
    pub fn new(token_count: u64, magnitude: Option<Magnitude>) -> Self {
        let Magnitude { rms, group_rms, .. } = magnitude.unwrap_or_default();
        Self { token_count, rms, group_rms }
    }

    fn compute_maximum(self, other: Self) -> Self {
        Self {
            token_count: self.token_count.max(other.token_count),
            rms: self.rms.max(other.rms),
            group_rms: self.group_rms.max(other.group_rms),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct RoundSummary {
    acknowledged_count: usize,
    largest: SubmissionSize,
    /// The latest refusal of each site.
    refusals: BTreeMap<String, Outlier>,
}

/// The last two rounds, and the last earlier one with an acknowledgement. It outlasts their release, and a revert.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OutlierWindow(BTreeMap<Version, RoundSummary>);

impl OutlierWindow {
    /// A round with only refusals, which a revert can end, is no reference.
    fn find_reference_round(&self, open_round: Version) -> Option<Version> {
        self.0.range(..open_round).rfind(|(_, summary)| summary.acknowledged_count > 0).map(|(round, _)| *round)
    }

    pub fn find_outlier(&self, open_round: Version, size: SubmissionSize, settings: &Settings) -> Option<Outlier> {
        let previous = self.find_reference_round(open_round).map(|round| &self.0[&round]);
        let summaries = previous.into_iter().chain(self.0.get(&open_round));
        if summaries.clone().map(|summary| summary.acknowledged_count).sum::<usize>() < MIN_REFERENCE_COUNT {
            return None;
        }
        let largest = summaries.map(|summary| summary.largest).reduce(SubmissionSize::compute_maximum)?;
        let (count_factor, rms_factor) = (settings.outlier_count_factor?, settings.outlier_rms_factor?);
        [
            (OutlierMeasure::TokenCount, size.token_count as f64, largest.token_count as f64, count_factor),
            (OutlierMeasure::Rms, size.rms.into(), largest.rms.into(), rms_factor),
            (OutlierMeasure::GroupRms, size.group_rms.into(), largest.group_rms.into(), rms_factor),
        ]
        .into_iter()
        // A factor of 0 disables its check. A reference of 0 would refuse every submission that changes the model.
        .find(|(_, value, reference, factor)| factor * reference > 0.0 && *value > factor * reference)
        .map(|(measure, value, reference, factor)| Outlier { measure, value, reference, factor })
    }

    pub fn record_acknowledgement(&mut self, open_round: Version, size: SubmissionSize) {
        let summary = self.get_summary_mut(open_round);
        summary.acknowledged_count += 1;
        summary.largest = summary.largest.compute_maximum(size);
    }

    pub fn record_refusal(&mut self, open_round: Version, site: &str, outlier: Outlier) {
        self.get_summary_mut(open_round).refusals.insert(site.to_owned(), outlier);
    }

    pub fn list_refusals(&self, open_round: Version) -> BTreeMap<&str, Outlier> {
        let summaries = self.0.range(open_round.get_previous().unwrap_or_default()..);
        summaries.flat_map(|(_, summary)| &summary.refusals).map(|(site, outlier)| (site.as_str(), *outlier)).collect()
    }

    fn get_summary_mut(&mut self, open_round: Version) -> &mut RoundSummary {
        let reference_round = self.find_reference_round(open_round);
        self.0.retain(|round, _| Some(*round) == reference_round || round.get_next() >= open_round);
        self.0.entry(open_round).or_default()
    }
}
