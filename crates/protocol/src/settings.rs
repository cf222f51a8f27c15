//! Cluster-wide settings, which the ledger holds.

use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::evaluation::parse_best_metric;
use crate::instructions::{
    Reservation, ReservationMode, TrainingConfig, validate_reservations, validate_training_config,
};
use crate::limits::{MAX_ABS_DELTA, MAX_STALENESS};
use crate::schedule::MaxCloseDelay;
use crate::{ApiError, FeatureLevel, duration, literal_json};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GateWeighting {
    /// Router row `e` is merged like expert `e`.
    #[default]
    PerRow,
    /// The router is merged by total tokens, like the rest of the gate.
    Total,
}

/// The options of the merge rule. A round keeps the policy that it opened with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct MergePolicy {
    pub gate_weighting: GateWeighting,
    /// Scales the counts of a site whose round total exceeds this value. It lets small sites teach classes that share
    /// an expert with large sites, but departs from weighting by use, so it is off by default. Set it to the small
    /// sites' total when their rare classes matter; see journal/rare-experts.md.
    pub site_token_cap: Option<u64>,
}

/// A setting that a later feature level added is absent below that level, and where a request leaves it unchanged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Settings {
    #[serde(with = "duration")]
    #[schema(value_type = String, example = "15m")]
    pub round_duration: Duration,
    pub policy: MergePolicy,
    /// The number of versions by which a base may be out of date and still be deferred.
    pub max_staleness: u64,
    /// The number of published rounds whose chunks are kept for audits.
    pub retained_rounds: u64,
    /// How far back a thinning series of old versions reaches. Version 0 is kept too, unless this is zero.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "duration::serialize", deserialize_with = "duration::deserialize_optional")]
    #[schema(value_type = Option<String>, example = "30days")]
    pub version_history: Option<Duration>,
    /// The largest token count that a submission may claim for one expert.
    pub max_token_count: u32,
    /// A delta's magnitude must be below this value. A submission keeps the limit that applied when it began.
    pub max_abs_delta: f32,
    /// A node that stays down for this long is replaced by a spare.
    #[serde(with = "duration")]
    #[schema(value_type = String, example = "5m")]
    pub replace_node_after: Duration,
    /// A submission is refused if its total count exceeds the other sites' by more than this factor; 0 is off.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outlier_count_factor: Option<f64>,
    /// A submission is refused if its RMS exceeds the other sites' by more than this factor; 0 is off.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outlier_rms_factor: Option<f64>,
    /// `min:NAME` or `max:NAME` retains the version with the best mean of that metric; `off` retains none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub best_metric: Option<String>,
    /// Passed to the sites. A round keeps the value that it opened with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "literal_json::deserialize_config")]
    #[schema(value_type = Option<Object>)]
    pub training_config: Option<TrainingConfig>,
    /// A round keeps the value that it opened with. Absent in a response to a site, because it names other sites.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reservations: Option<Vec<Reservation>>,
    /// How long after the deadline a close may wait for submissions that the cluster delayed; `auto` is half a period.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, example = "auto")]
    pub max_close_delay: Option<MaxCloseDelay>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reservation_mode: Option<ReservationMode>,
    /// Like `reservations`, but the ledger adds them. An operator can remove them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub automatic_reservations: Option<Vec<Reservation>>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            round_duration: Duration::from_secs(15 * 60),
            policy: MergePolicy::default(),
            max_staleness: 1,
            retained_rounds: 2,
            version_history: Some(Duration::from_secs(30 * 86_400)),
            max_token_count: u32::MAX,
            max_abs_delta: MAX_ABS_DELTA,
            replace_node_after: Duration::from_secs(5 * 60),
            outlier_count_factor: Some(10_000.0),
            outlier_rms_factor: Some(30.0),
            best_metric: Some("off".into()),
            training_config: Some(TrainingConfig::new()),
            reservations: Some(Vec::new()),
            max_close_delay: Some(MaxCloseDelay::HalfPeriod),
            reservation_mode: Some(ReservationMode::Automatic),
            automatic_reservations: Some(Vec::new()),
        }
    }
}

impl Settings {
    /// Returns the defaults of the release that introduced `level`.
    pub fn get_defaults(level: FeatureLevel) -> Self {
        match level {
            FeatureLevel::V1 | FeatureLevel::V2 => Self { outlier_rms_factor: Some(300.0), ..Self::default() },
            FeatureLevel::V3 | FeatureLevel::V4 | FeatureLevel::V5 => Self::default(),
        }
    }

    /// Returns exactly the settings that exist at `level`. Those that are absent get their value in `fallback`.
    pub fn convert_to(&self, level: FeatureLevel, fallback: &Self) -> Self {
        macro_rules! select_value {
            ($first_level:ident, $name:ident) => {
                self.$name.as_ref().or(fallback.$name.as_ref()).filter(|_| level >= FeatureLevel::$first_level).cloned()
            };
        }
        Self {
            round_duration: self.round_duration,
            policy: self.policy,
            max_staleness: self.max_staleness,
            retained_rounds: self.retained_rounds,
            version_history: select_value!(V2, version_history),
            max_token_count: self.max_token_count,
            max_abs_delta: self.max_abs_delta,
            replace_node_after: self.replace_node_after,
            outlier_count_factor: select_value!(V2, outlier_count_factor),
            outlier_rms_factor: select_value!(V2, outlier_rms_factor),
            best_metric: select_value!(V2, best_metric),
            training_config: select_value!(V2, training_config),
            reservations: select_value!(V2, reservations),
            max_close_delay: select_value!(V3, max_close_delay),
            reservation_mode: select_value!(V5, reservation_mode),
            automatic_reservations: select_value!(V5, automatic_reservations),
        }
    }

    /// Returns the settings of an existing study at `level`. Its sites go on routing as they did.
    pub fn upgrade_to(&self, level: FeatureLevel) -> Self {
        self.convert_to(level, &Self { reservation_mode: Some(ReservationMode::Unmasked), ..Self::get_defaults(level) })
    }

    /// Yields the operator's reservations, and then the automatic ones.
    pub fn iterate_reservations(&self) -> impl Iterator<Item = &Reservation> + Clone {
        self.reservations.iter().chain(&self.automatic_reservations).flatten()
    }

    /// Ends the automatic reservations as far as they contradict the operator's, or the mode.
    pub fn limit_automatic_reservations(&mut self) {
        let Some(automatic_reservations) = &mut self.automatic_reservations else { return };
        let manual_reservations = self.reservations.iter().flatten();
        automatic_reservations.retain_mut(|automatic| {
            automatic.sites.retain(|site| manual_reservations.clone().all(|manual| !manual.sites.contains(site)));
            self.reservation_mode == Some(ReservationMode::Automatic)
                && !automatic.sites.is_empty()
                && manual_reservations.clone().all(|manual| manual.experts.is_disjoint(&automatic.experts))
        });
    }

    pub fn get_max_close_delay(&self, period: Duration) -> Duration {
        match self.max_close_delay {
            Some(MaxCloseDelay::Fixed { duration }) => duration,
            Some(MaxCloseDelay::HalfPeriod) | None => period / 2,
        }
    }

    /// Omits the settings that a client at `level` would reject.
    pub fn restrict_to(&self, level: FeatureLevel) -> Self {
        self.convert_to(level, self)
    }

    /// For settings that an operator wrote, where an ignored field would be a change that silently has no effect.
    pub fn deserialize_strictly<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut unknown_field = None;
        let settings = serde_ignored::deserialize(deserializer, |path| unknown_field = Some(path.to_string()))?;
        unknown_field.map_or(Ok(settings), |name| Err(D::Error::custom(format!("unknown field `{name}` in settings"))))
    }

    pub fn validate(&self) -> Result<(), ApiError> {
        let durations = Duration::from_millis(100)..=Duration::from_secs(366 * 86_400);
        check_range("round_duration", self.round_duration, durations.clone())?;
        check_range("max_close_delay", self.get_max_close_delay(Duration::ZERO), Duration::ZERO..=*durations.end())?;
        check_range("replace_node_after", self.replace_node_after, durations)?;
        check_range("max_staleness", self.max_staleness, 0..=MAX_STALENESS)?;
        check_range("retained_rounds", self.retained_rounds, 1..=1000)?;
        let history_durations = Duration::ZERO..=Duration::from_secs(3660 * 86_400);
        check_range("version_history", self.version_history.unwrap_or_default(), history_durations)?;
        check_range("max_token_count", self.max_token_count, 1..=u32::MAX)?;
        check_range("max_abs_delta", self.max_abs_delta, f32::MIN_POSITIVE..=MAX_ABS_DELTA)?;
        for (name, factor) in
            [("outlier_count_factor", self.outlier_count_factor), ("outlier_rms_factor", self.outlier_rms_factor)]
        {
            check_range(name, factor.filter(|factor| *factor != 0.0).unwrap_or(1.0), 1.0..=1e15)?;
        }
        self.best_metric.as_deref().map(parse_best_metric).transpose()?;
        self.training_config.iter().try_for_each(validate_training_config)?;
        let mut limited = self.clone();
        limited.limit_automatic_reservations();
        validate_reservations(limited.iterate_reservations())?;
        check_range("site_token_cap", self.policy.site_token_cap.unwrap_or(1), 1..=u64::MAX)
    }
}

fn check_range<T: PartialOrd + std::fmt::Debug>(
    name: &str,
    value: T,
    range: std::ops::RangeInclusive<T>,
) -> Result<(), ApiError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(ApiError::invalid_input(format!("{name} is {value:?}, expected {:?} to {:?}", range.start(), range.end())))
}
