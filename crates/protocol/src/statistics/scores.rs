//! AUROC, sensitivity, specificity and calibration from a noisy histogram of a classifier's scores.
//!
//! The ledger selects the best version by the values of [`ScoreHistogram::estimate_metrics`]. They therefore use only
//! correctly rounded operations, and a change of them needs a feature level.

use serde::Serialize;

use super::{Estimate, Statistic, StatisticDefinition, estimate_total};
use crate::ApiError;

/// A report has the histogram under the metric whose name ends with this.
pub const AUROC_SUFFIX: &str = "/auroc";
/// The metrics that follow from a histogram end with these.
pub const SCORE_SUFFIXES: [&str; 4] = [AUROC_SUFFIX, "/sensitivity", "/specificity", "/calibration_error"];

/// A record's weights in its count and in its offset from the bin's center. Their squares total less than 1. An offset
/// is a small part of a score, so it needs little of the norm.
const COUNT_WEIGHT: f64 = 0.95;
const OFFSET_WEIGHT: f64 = 0.312;

fn get_bin_range(edges: &[f64], bin: usize) -> (f64, f64) {
    (bin.checked_sub(1).map_or(0.0, |index| edges[index]), edges.get(bin).copied().unwrap_or(1.0))
}

/// Returns the vector of a patient whose records, each a score and a label, have equal weights. Records with NaN are
/// left out.
pub fn encode_scores(edges: &[f64], records: &[(f64, f64)]) -> Result<Vec<f32>, ApiError> {
    let records = Vec::from_iter(records.iter().filter(|(score, label)| !(score.is_nan() || label.is_nan())));
    let (bin_count, weight) = (edges.len() + 1, 1.0 / records.len() as f64);
    let mut vector = vec![0.0; 3 * bin_count];
    for &(score, label) in records {
        if !(0.0..=1.0).contains(&score) || ![0.0, 1.0].contains(&label) {
            return Err(ApiError::invalid_input(format!(
                "a score is {score} and its label {label}, expected a probability from 0 to 1 and a label of 0 or 1"
            )));
        }
        let bin = edges.partition_point(|edge| *edge <= score);
        let (low, high) = get_bin_range(edges, bin);
        vector[label as usize * bin_count + bin] += weight * COUNT_WEIGHT;
        vector[2 * bin_count + bin] += weight * OFFSET_WEIGHT * (2.0 * (score - low) / (high - low) - 1.0);
    }
    Ok(vector.into_iter().map(|value| value as f32).collect())
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct CalibrationBin {
    pub low: f64,
    pub high: f64,
    pub patients: Estimate,
    pub mean_score: f64,
    pub positive_share: Estimate,
}

pub struct ScoreHistogram<'a> {
    edges: &'a [f64],
    threshold: f64,
    negatives: Vec<f64>,
    positives: Vec<f64>,
    /// The sums of the scores' distances from the bin's center, in half widths.
    offsets: Vec<f64>,
    /// Of a count.
    deviation: f64,
}

impl<'a> ScoreHistogram<'a> {
    /// Returns `None` for a cohort statistic.
    pub fn decode(statistic: &'a Statistic) -> Option<Self> {
        let StatisticDefinition::Scores { edges, threshold } = &statistic.definition else { return None };
        let read_row = |row: usize, weight: f64| {
            let sums = statistic.sums.iter().skip(row * (edges.len() + 1)).take(edges.len() + 1);
            sums.map(|sum| f64::from(*sum) / weight).collect()
        };
        Some(Self {
            edges,
            threshold: *threshold,
            negatives: read_row(0, COUNT_WEIGHT),
            positives: read_row(1, COUNT_WEIGHT),
            offsets: read_row(2, OFFSET_WEIGHT),
            deviation: f64::from(statistic.deviation) / COUNT_WEIGHT,
        })
    }

    /// In the order of [`SCORE_SUFFIXES`]. A score at the threshold predicts a positive.
    pub fn estimate_metrics(&self) -> [Estimate; 4] {
        let bin = self.edges.partition_point(|edge| *edge <= self.threshold);
        let [true_negatives, false_positives, false_negatives, true_positives] =
            [&self.negatives[..bin], &self.negatives[bin..], &self.positives[..bin], &self.positives[bin..]]
                .map(|counts| estimate_total(counts, self.deviation));
        [
            self.estimate_auroc(),
            true_positives.compute_share(false_negatives),
            true_negatives.compute_share(false_positives),
            self.estimate_calibration_error(),
        ]
    }

    /// The two rows have independent noise, so the count of ordered pairs is unbiased. A pair within a bin is a tie.
    fn estimate_auroc(&self) -> Estimate {
        // For each bin, the row's count below the bin's middle, less half of the row's total.
        let list_ranks = |counts: &[f64]| {
            let mut lower_count = -counts.iter().sum::<f64>() / 2.0;
            Vec::from_iter(counts.iter().map(|count| {
                lower_count += count;
                lower_count - count / 2.0
            }))
        };
        let [negative_count, positive_count] =
            [&self.negatives, &self.positives].map(|counts| estimate_total(counts, self.deviation).get_divisor());
        let (negative_ranks, positive_ranks) = (list_ranks(&self.negatives), list_ranks(&self.positives));
        let pair_sum: f64 = self.positives.iter().zip(&negative_ranks).map(|(count, rank)| count * rank).sum();
        let excess = (pair_sum / (negative_count * positive_count)).clamp(-0.5, 0.5);
        let derivatives = (negative_ranks.iter().map(|rank| (rank / negative_count - excess) / positive_count))
            .chain(positive_ranks.iter().map(|rank| (rank / positive_count + excess) / negative_count));
        let norm = derivatives.map(|derivative| derivative * derivative).sum::<f64>().sqrt();
        Estimate { value: 0.5 + excess, standard_error: (self.deviation * norm).min(0.5) }
    }

    /// The expected calibration error. Each bin's squared gap is reduced by its variance, without which noise alone
    /// would add 0.05 for 20 sites of 200 patients.
    fn estimate_calibration_error(&self) -> Estimate {
        let (mut gap_sum, mut variance_sum) = (0.0, 0.0);
        for bin in 0..=self.edges.len() {
            let (low, high) = get_bin_range(self.edges, bin);
            let (center, half_width) = ((low + high) / 2.0, (high - low) / 2.0);
            let gap =
                (1.0 - center) * self.positives[bin] - center * self.negatives[bin] - half_width * self.offsets[bin];
            let factors = [1.0 - center, center, half_width * COUNT_WEIGHT / OFFSET_WEIGHT];
            let variance = factors.iter().map(|it| it * it).sum::<f64>() * self.deviation * self.deviation;
            gap_sum += (gap * gap - variance).max(0.0).sqrt();
            variance_sum += variance;
        }
        let count = estimate_total(&[&self.negatives[..], &self.positives].concat(), self.deviation).get_divisor();
        Estimate { value: (gap_sum / count).min(1.0), standard_error: (variance_sum.sqrt() / count).min(0.5) }
    }

    pub fn list_calibration_bins(&self) -> Vec<CalibrationBin> {
        let describe_bin = |bin: usize| {
            let ((low, high), counts) = (get_bin_range(self.edges, bin), [self.negatives[bin], self.positives[bin]]);
            let [negatives, positives] = counts.map(|count| estimate_total(&[count], self.deviation));
            let patients = estimate_total(&counts, self.deviation);
            let offset = (self.offsets[bin] / patients.get_divisor()).clamp(-1.0, 1.0);
            let mean_score = (low + high + (high - low) * offset) / 2.0;
            CalibrationBin { low, high, patients, mean_score, positive_share: positives.compute_share(negatives) }
        };
        (0..=self.edges.len()).map(describe_bin).collect()
    }
}
