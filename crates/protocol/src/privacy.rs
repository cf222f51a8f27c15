//! The `[privacy]` section of a site's kit, which the cluster cannot change, and what a site declares of it.
//!
//! | Request | Role | Response |
//! |---|---|---|
//! | `PUT /v1/privacy` with a [`SitePrivacy`] | site | [`MergedNoise`] |

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, ExpertIndex};

/// At this epsilon the noise is negligible. The limit keeps budgets and fixed-point sums within 64 bits.
const MAX_EPSILON: f64 = 1e8;
/// The limits of a step's statistics. The values suffice for the mean of an input of width 4,096 and some histograms.
const MAX_STATISTIC_COUNT: usize = 32;
const MAX_STATISTIC_NAME_BYTES: usize = 32;
const MAX_STATISTIC_VALUE_COUNT: usize = 4608;
pub(crate) const MAX_STATISTICS_JSON_BYTES: usize = 256 * MAX_STATISTIC_COUNT + 20 * MAX_STATISTIC_VALUE_COUNT;

/// The least protection that a hospital accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PrivacyMode {
    /// Everything that leaves the site is differentially private for each patient.
    Differential,
    /// The floors apply. Other participants can recover records.
    Consortium,
    /// No floors.
    Public,
}

impl std::str::FromStr for PrivacyMode {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

impl fmt::Display for PrivacyMode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// How many distinct records must have shaped a tensor before it leaves the site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrivacyFloors {
    pub min_records: u32,
    /// Where a record is several tokens: the distinct (record, position) pairs, as a multiple of the expert's width.
    pub min_positions_per_width: u32,
}

impl PrivacyFloors {
    pub const OFF: Self = Self { min_records: 0, min_positions_per_width: 0 };
}

/// The keys as the kit has them. A rewritten kit gains none, because an older client refuses an unknown key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PrivacyConfig {
    pub mode: Option<PrivacyMode>,
    pub epsilon: Option<f64>,
    pub delta: Option<f64>,
    /// The key of the identifiers' hashes in the record of patients' budgets.
    pub key_file: Option<PathBuf>,
    pub min_records: Option<u32>,
    pub min_positions_per_width: Option<u32>,
}

/// No field of a valid section is NaN.
impl Eq for PrivacyConfig {}

impl From<PrivacyMode> for PrivacyConfig {
    fn from(mode: PrivacyMode) -> Self {
        Self { mode: Some(mode), ..Self::default() }
    }
}

impl PrivacyConfig {
    pub fn get_mode(&self) -> PrivacyMode {
        self.mode.unwrap_or(PrivacyMode::Differential)
    }

    /// Returns each patient's lifetime budget.
    pub fn get_epsilon(&self) -> f64 {
        self.epsilon.unwrap_or(8.0)
    }

    pub fn get_delta(&self) -> f64 {
        self.delta.unwrap_or(1e-6)
    }

    /// journal/privacy-floors.md has the reasons for the defaults.
    pub fn get_floors(&self) -> PrivacyFloors {
        if self.get_mode() == PrivacyMode::Public {
            return PrivacyFloors::OFF;
        }
        PrivacyFloors {
            min_records: self.min_records.unwrap_or(64),
            min_positions_per_width: self.min_positions_per_width.unwrap_or(8),
        }
    }

    pub(crate) fn deserialize_valid<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let config = Self::deserialize(deserializer)?;
        let (epsilon, delta) = (config.get_epsilon(), config.get_delta());
        let has_floor = config.min_records.max(config.min_positions_per_width) > Some(0);
        Err(serde::de::Error::custom(if !(0.1..=MAX_EPSILON).contains(&epsilon) {
            format!("privacy.epsilon is {epsilon}, expected 0.1 to {MAX_EPSILON:e}")
        } else if !(1e-12..=0.01).contains(&delta) {
            format!("privacy.delta is {delta:e}, expected 1e-12 to 1e-2")
        } else if has_floor && config.get_mode() == PrivacyMode::Public {
            "privacy.mode \"public\" has no floors: remove min_records and min_positions_per_width, or set the mode \
             \"consortium\""
                .into()
        } else {
            return Ok(config);
        }))
    }
}

/// What a submission says of itself. The cluster cannot verify it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PrivacyDeclaration {
    pub mode: PrivacyMode,
    /// Present for a private step, which a site of any mode may take.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub noise: Option<DeclaredNoise>,
}

/// A sum over patients, with independent Gaussian noise in each value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NoisySum {
    pub values: Vec<f32>,
    /// The standard deviation of the noise.
    pub deviation: f32,
}

/// Every field is public or follows from noisy results.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeclaredNoise {
    /// The standard deviation of the noise in the site's mean gradient, before any rate.
    pub gradient_deviation: f32,
    /// The largest standard deviation of the noise in the deltas of one expert or of the gate.
    pub delta_deviation: f32,
    /// The most that any of the site's patients can have spent, with this step.
    pub max_epsilon: f64,
    /// The steps of the site's campaign after this one.
    pub remaining_steps: u32,
    /// Charged sums that the cluster pools over the sites, by names that the sites choose. From feature level 5 on.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub statistics: BTreeMap<String, NoisySum>,
}

/// No field of a valid declaration is NaN.
impl Eq for DeclaredNoise {}

impl DeclaredNoise {
    pub(crate) fn validate(&self) -> Result<(), ApiError> {
        let values = [self.gradient_deviation.into(), self.delta_deviation.into(), self.max_epsilon];
        if !values.iter().all(|value| value.is_finite() && *value > 0.0) {
            return Err(ApiError::invalid_input(format!(
                "the manifest's gradient_deviation, delta_deviation and max_epsilon are {values:?}, expected positive, \
                 finite values"
            )));
        }
        let statistic_count = self.statistics.len();
        let value_count: usize = self.statistics.values().map(|sum| sum.values.len()).sum();
        let name_bytes = self.statistics.keys().map(String::len).max().unwrap_or(0);
        if statistic_count > MAX_STATISTIC_COUNT
            || value_count > MAX_STATISTIC_VALUE_COUNT
            || name_bytes > MAX_STATISTIC_NAME_BYTES
        {
            return Err(ApiError::invalid_input(format!(
                "the manifest has {statistic_count} statistics with {value_count} values and names of up to \
                 {name_bytes} bytes, expected at most {MAX_STATISTIC_COUNT}, {MAX_STATISTIC_VALUE_COUNT} and \
                 {MAX_STATISTIC_NAME_BYTES}"
            )));
        }
        for (name, NoisySum { values, deviation }) in &self.statistics {
            if !(*deviation > 0.0 && values.iter().chain([deviation]).all(|value| value.is_finite())) {
                return Err(ApiError::invalid_input(format!(
                    "statistic {name:?} of the manifest needs finite values and a positive, finite deviation"
                )));
            }
        }
        Ok(())
    }
}

/// A site's mode, and the latest charge to its patients' budgets. The cluster witnesses the charges, so that a site
/// notices the loss or rollback of its own record of them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SitePrivacy {
    pub mode: PrivacyMode,
    pub charge_count: u64,
    /// Random, so that two copies of a record differ once either has been charged. Absent before the first charge.
    pub charge_id: Option<crate::Hash>,
    /// The most that any of the site's patients can have spent.
    pub max_epsilon: f64,
}

/// The private submissions that the open round is expected to merge.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MergedNoise {
    /// The standard deviation of the noise in each expert's merged gradient, from which sites derive their rates.
    pub experts: BTreeMap<ExpertIndex, f32>,
    pub shared: Option<f32>,
    /// For each statistic of the caller's last step, the winsorized sum over the sites that have the caller's reserved
    /// experts, if at least three have declared it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub statistics: BTreeMap<String, NoisySum>,
}
