//! The size of a submission's deltas, and the figures behind its refusal as an outlier.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ManifestSummary, Version};

/// Measured by the replicas on the decoded deltas, without those of statistics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Magnitude {
    /// The largest absolute delta.
    pub largest_delta: f32,
    /// The root mean square of all deltas.
    pub rms: f32,
    /// The largest root mean square of one expert or of the gate.
    pub group_rms: f32,
}

/// Valid deltas are finite, so no field is NaN.
impl Eq for Magnitude {}

/// The figures by which the outlier rule judges a submission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SubmissionSize {
    pub token_count: u64,
    pub rms: f32,
    pub group_rms: f32,
    /// For a differentially private submission, the declared deviation of the noise in its deltas.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub noise_deviation: Option<f32>,
}

impl SubmissionSize {
    pub fn new(manifest: &ManifestSummary, magnitude: Option<Magnitude>) -> Self {
        let Magnitude { rms, group_rms, .. } = magnitude.unwrap_or_default();
        let noise_deviation = manifest.get_noise().map(|noise| noise.delta_deviation);
        Self { token_count: manifest.tokens.get_total(), rms, group_rms, noise_deviation }
    }

    pub fn has_noise(&self) -> bool {
        self.noise_deviation.is_some()
    }
}

/// How a site's acknowledged deltas compared with the other sites'.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UsualSize {
    /// Its RMS as a share of its reference, at most 1.
    pub share: f64,
    /// Its noise deviation then, or the square root of its token count.
    pub scale: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteSize {
    /// That of the site's latest commit.
    pub latest: SubmissionSize,
    pub is_acknowledged: bool,
    /// The number of rounds that have closed since.
    pub age: u32,
    pub has_earlier_round: bool,
    pub usual: Option<UsualSize>,
    /// The configured `learning_rate` with which `latest` was trained. `None` with noise, or below feature level 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub learning_rate: Option<f64>,
}

/// The state of the outlier rule from feature level 3 on, in the ledger and in a backup.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteSizes {
    pub sites: BTreeMap<String, SiteSize>,
    /// For each recent round, the RMS and the group RMS of reference, without noise and with it.
    pub references: BTreeMap<Version, [[f64; 2]; 2]>,
    /// The `learning_rate` of the `references` without noise, from feature level 4 on.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub reference_rates: BTreeMap<Version, f64>,
    /// The `learning_rate` with which each recent round opened, from feature level 4 on. It outlasts the round's release.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub initial_rates: BTreeMap<Version, f64>,
}

impl SiteSizes {
    /// Returns `None` if the site has changed between training with noise and without.
    pub fn find_usual_size(&self, site: &str, size: &SubmissionSize) -> Option<UsualSize> {
        self.sites.get(site).filter(|earlier| earlier.latest.has_noise() == size.has_noise())?.usual
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OutlierMeasure {
    TokenCount,
    Rms,
    GroupRms,
}

/// The submission's `value` exceeds `factor` times `reference`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Outlier {
    pub measure: OutlierMeasure,
    pub value: f64,
    /// What the other sites' recent submissions lead the cluster to expect of this site.
    pub reference: f64,
    pub factor: f64,
}

/// No field is NaN.
impl Eq for Outlier {}

impl fmt::Display for Outlier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, setting) = match self.measure {
            OutlierMeasure::TokenCount => ("total token count", "outlier_count_factor"),
            OutlierMeasure::Rms => ("RMS of the deltas", "outlier_rms_factor"),
            OutlierMeasure::GroupRms => ("RMS of the deltas of one expert or of the gate", "outlier_rms_factor"),
        };
        let [value, reference] = [self.value, self.reference].map(|number| match self.measure {
            OutlierMeasure::TokenCount => number.to_string(),
            OutlierMeasure::Rms | OutlierMeasure::GroupRms => (number as f32).to_string(),
        });
        let factor = self.factor;
        write!(
            formatter,
            "the {name} is {value}, over {factor} times ({setting}) the {reference} that is expected from the other sites"
        )
    }
}
