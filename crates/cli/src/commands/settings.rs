//! `moefed settings`: the cluster-wide settings and the merge policy.

use std::num::{ParseFloatError, ParseIntError};
use std::time::Duration;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use moefed_protocol::instructions::{ReservationMode, TrainingConfig};
use moefed_protocol::schedule::MaxCloseDelay;
use moefed_protocol::{GateWeighting, MergePolicy, Settings};

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{format_table, list_settings};
use crate::exit::{ExitStatus, create_error};
use crate::training_config::parse_training_config;

#[derive(clap::Subcommand)]
pub enum SettingsCommand {
    /// Print the current settings
    #[command(after_help = "Example:\n  moefed settings show --config admin.toml")]
    Show(AdminOptions),
    /// Change settings; the round duration, merge policy and training configuration apply from the next round on
    #[command(
        after_help = "Example:\n  moefed settings set --round-duration 10m --site-token-cap off --config admin.toml"
    )]
    Set {
        #[command(flatten)]
        admin: AdminOptions,
        #[command(flatten)]
        changes: Box<SettingsOptions>,
    },
}

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "Settings")]
pub struct SettingsOptions {
    /// The time from a round's opening to its deadline
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    round_duration: Option<Duration>,
    /// How long a close may wait for submissions that the cluster delayed; auto is half the round duration
    #[arg(long, value_name = "DURATION|auto", value_parser = |text: &str| MaxCloseDelay::try_from(text.to_owned()))]
    max_close_delay: Option<MaxCloseDelay>,
    /// Whether a router row is merged like its expert or by total tokens
    #[arg(long, value_parser = PossibleValuesParser::new(["per_row", "total"]).map(parse_gate_weighting))]
    gate_weighting: Option<GateWeighting>,
    /// Scale down the counts of a site whose total in a round exceeds this value
    #[arg(long, value_name = "TOKENS|off", value_parser = parse_token_cap)]
    site_token_cap: Option<TokenCap>,
    /// How many versions a base may be out of date and still be deferred
    #[arg(long, value_name = "VERSIONS")]
    max_staleness: Option<u64>,
    /// How many published rounds keep their chunks for audits
    #[arg(long, value_name = "ROUNDS")]
    retained_rounds: Option<u64>,
    /// How far back a thinning series of old versions reaches; 0s keeps none, nor version 0
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    version_history: Option<Duration>,
    /// The largest token count that a submission may claim for one expert
    #[arg(long, value_name = "TOKENS")]
    max_token_count: Option<u32>,
    /// A delta's magnitude must be below this value
    #[arg(long, value_name = "NUMBER")]
    max_abs_delta: Option<f32>,
    /// Refuse a submission whose total token count exceeds the other sites' reference by more than this factor
    #[arg(long, value_name = "FACTOR|off", value_parser = parse_outlier_factor)]
    outlier_count_factor: Option<f64>,
    /// Refuse a submission whose deltas' RMS, overall or of one expert or the gate, exceeds the other sites' reference
    /// by more than this factor
    #[arg(long, value_name = "FACTOR|off", value_parser = parse_outlier_factor)]
    outlier_rms_factor: Option<f64>,
    /// How long a node stays down before others take over its stripes
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    replace_node_after: Option<Duration>,
    /// Keep the version with the best mean of this reported metric pinned
    #[arg(long, value_name = "min:NAME|max:NAME|off")]
    best_metric: Option<String>,
    /// A JSON object that sites read from each round, such as '{"learning_rate": 0.001}'
    #[arg(long, value_name = "JSON", value_parser = parse_training_config)]
    training_config: Option<TrainingConfig>,
    /// Whether the cluster reserves experts for small sites at which the model fails. manual ends those reservations,
    /// and unmasked also lets every site route to reserved experts
    #[arg(long, value_parser = PossibleValuesParser::new(["automatic", "manual", "unmasked"]).map(parse_reservation_mode))]
    reservation_mode: Option<ReservationMode>,
}

#[derive(Clone, Copy, PartialEq)]
struct TokenCap(Option<u64>);

fn parse_token_cap(text: &str) -> Result<TokenCap, ParseIntError> {
    (text != "off").then(|| text.parse()).transpose().map(TokenCap)
}

fn parse_outlier_factor(text: &str) -> Result<f64, ParseFloatError> {
    if text == "off" { Ok(0.0) } else { text.parse() }
}

fn parse_gate_weighting(text: String) -> GateWeighting {
    if text == "total" { GateWeighting::Total } else { GateWeighting::PerRow }
}

fn parse_reservation_mode(text: String) -> ReservationMode {
    serde_json::from_value(text.into()).expect("the parser accepts only the names of modes")
}

impl SettingsOptions {
    pub fn apply_to(&self, current: Settings) -> Result<Settings> {
        let mut settings = Settings {
            round_duration: self.round_duration.unwrap_or(current.round_duration),
            max_close_delay: self.max_close_delay.or(current.max_close_delay),
            policy: MergePolicy {
                gate_weighting: self.gate_weighting.unwrap_or(current.policy.gate_weighting),
                site_token_cap: self.site_token_cap.map_or(current.policy.site_token_cap, |cap| cap.0),
            },
            max_staleness: self.max_staleness.unwrap_or(current.max_staleness),
            retained_rounds: self.retained_rounds.unwrap_or(current.retained_rounds),
            version_history: self.version_history.or(current.version_history),
            max_token_count: self.max_token_count.unwrap_or(current.max_token_count),
            outlier_count_factor: self.outlier_count_factor.or(current.outlier_count_factor),
            outlier_rms_factor: self.outlier_rms_factor.or(current.outlier_rms_factor),
            max_abs_delta: self.max_abs_delta.unwrap_or(current.max_abs_delta),
            replace_node_after: self.replace_node_after.unwrap_or(current.replace_node_after),
            best_metric: self.best_metric.clone().or(current.best_metric),
            training_config: self.training_config.clone().or(current.training_config),
            reservations: current.reservations,
            reservation_mode: self.reservation_mode.or(current.reservation_mode),
            automatic_reservations: current.automatic_reservations,
        };
        settings.limit_automatic_reservations();
        settings.validate().map_err(|error| create_error(ExitStatus::BadInput, error))?;
        Ok(settings)
    }
}

impl SettingsCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let settings = match self {
            Self::Show(admin) => {
                admin.read_with_either_role(context, async |client| client.get_round().await).await?.settings
            }
            Self::Set { changes, .. } if *changes == SettingsOptions::default() => {
                return Err(create_error(
                    ExitStatus::BadInput,
                    "no setting is given; see `moefed settings set --help`",
                ));
            }
            Self::Set { admin, changes } => {
                let client = admin.connect_for_change(context)?;
                client.update_settings(|current| changes.apply_to(current)).await?
            }
        };
        context.print_result(&settings, || format_table(["SETTING", "VALUE"], list_settings(&settings)))?;
        Ok(ExitStatus::Success)
    }
}
