//! The workload file: the model, the sites' links, and each round's submissions and faults.
//!
//! Every other module assumes that [`Workload::validate`] has succeeded. Rounds are numbered from 1, like the versions
//! that they publish.

mod builtin;
mod token_routing;
mod validation;

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use moefed_protocol::{ExpertIndex, Hash, TokenCounts, Version, quote_excerpt};
use serde::{Deserialize, Serialize};

use crate::synthetic::SyntheticGenerator;
pub use builtin::{BuiltinOptions, BuiltinWorkload, CLINIC_COUNT};

pub const WORKLOAD_FORMAT: u32 = 1;
const FULL_SIZE_EXPERT_BYTES: u64 = 40_000_000;
const MAX_FILE_BYTES: u64 = 1 << 30;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub format: u32,
    pub name: String,
    pub seed: u64,
    pub model: ModelShape,
    pub round_seconds: f64,
    /// The sites send noisy deltas, download every expert, and upload at the private loop's release time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub private: bool,
    pub sites: Vec<SiteLink>,
    pub rounds: Vec<WorkloadRound>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ModelShape {
    pub expert_count: u32,
    pub expert_bytes: u64,
    pub gate_bytes: u64,
    /// The largest stripe. With it, small experts can have a real model's number of stripes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stripe_bytes: Option<u32>,
}

/// An absent rate is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SiteLink {
    pub uplink_mbps: Option<f64>,
    pub downlink_mbps: Option<f64>,
    pub rtt_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkloadRound {
    pub submissions: Vec<WorkloadSubmission>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<Fault>,
    /// Closes the round once all its submissions are decided.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub close_early: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkloadSubmission {
    pub site: usize,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub train_seconds: Option<f64>,
    /// Trains until the upload would end this long before the deadline, or after it if negative.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finish_before_close_seconds: Option<f64>,
    pub tokens: TokenCounts,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crash: Option<Crash>,
    /// Discards the first reply to the commit.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drop_ack: bool,
    /// Leaves the shared tensor untrained.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skip_shared: bool,
    /// Sends only the experts that fit the round at the uplink's measured rate.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uses_link_budget: bool,
}

/// A SIGKILL of the site's process during its upload.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Crash {
    /// If the submission has fewer, the site crashes after its last chunk, before the commit.
    pub after_deltas: u32,
    #[serde(default)]
    pub restart_seconds: f64,
    #[serde(default)]
    pub lose_state: bool,
}

/// Has exactly one of `after_acks` and `after_close_seconds`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after_acks: Option<usize>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after_close_seconds: Option<f64>,
    /// From the trigger to the fault.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delay_seconds: Option<f64>,
    pub action: FaultAction,
    pub target: FaultTarget,
    pub duration_seconds: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    /// SIGTERM. The duration begins when the process has ended.
    Terminate,
    Pause,
    Isolate,
    /// The node returns with an empty data directory.
    Wipe,
    /// The node returns with its data directory as it was when the previous round began.
    Rollback,
}

impl fmt::Display for FaultAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FaultAction {
    pub fn loses_data(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum FaultTarget {
    /// The leader of the expert's first stripe.
    ShardLeader(ExpertIndex),
    /// The ledger's leader.
    ControlLeader,
    Node(usize),
    /// Every node of the zone.
    Zone(usize),
    All,
}

impl TryFrom<String> for FaultTarget {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let target = match text.split_once(':') {
            Some(("shard_leader", expert)) => ExpertIndex::from_str(expert).ok().map(Self::ShardLeader),
            Some(("node", index)) => index.parse().ok().map(Self::Node),
            Some(("zone", index)) => index.parse().ok().map(Self::Zone),
            None if text == "control_leader" => Some(Self::ControlLeader),
            None if text == "all" => Some(Self::All),
            _ => None,
        };
        target.ok_or_else(|| {
            let text = quote_excerpt(&text);
            format!(
                "target is {text}, expected shard_leader:<expert>, control_leader, node:<index>, zone:<index> or all"
            )
        })
    }
}

impl fmt::Display for FaultTarget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ShardLeader(expert) => write!(formatter, "shard_leader:{expert}"),
            Self::ControlLeader => formatter.write_str("control_leader"),
            Self::Node(index) => write!(formatter, "node:{index}"),
            Self::Zone(index) => write!(formatter, "zone:{index}"),
            Self::All => formatter.write_str("all"),
        }
    }
}

impl From<FaultTarget> for String {
    fn from(target: FaultTarget) -> Self {
        target.to_string()
    }
}

impl ModelShape {
    /// Returns the f32 size of the gate and of `expert_count` experts.
    pub fn get_submission_bytes(&self, expert_count: usize) -> u64 {
        self.gate_bytes + self.expert_bytes * expert_count as u64
    }

    /// Returns the slack that a submission must leave in its round to count towards the on-time fraction.
    pub fn get_on_time_margin_seconds(&self) -> f64 {
        if self.expert_bytes >= FULL_SIZE_EXPERT_BYTES { 5.0 } else { 1.0 }
    }
}

impl WorkloadSubmission {
    /// Returns whether its training and `link_seconds` fit the round with the on-time margin.
    pub fn is_punctual(&self, model: ModelShape, round_seconds: f64, link_seconds: f64) -> bool {
        let slack_seconds = round_seconds - link_seconds - self.train_seconds.unwrap_or(0.0);
        slack_seconds.min(self.finish_before_close_seconds.unwrap_or(f64::INFINITY))
            >= model.get_on_time_margin_seconds()
    }
}

impl SiteLink {
    /// Returns the time that the link alone takes to transfer the given bytes in each direction, one after the other.
    pub fn get_transfer_seconds(&self, upload_bytes: u64, download_bytes: u64) -> f64 {
        let get_seconds = |bytes: u64, mbps: Option<f64>| mbps.map_or(0.0, |mbps| bytes as f64 * 8.0 / (mbps * 1e6));
        get_seconds(upload_bytes, self.uplink_mbps) + get_seconds(download_bytes, self.downlink_mbps)
    }
}

impl Workload {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let mut text = String::new();
        File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_string(&mut text)?;
        ensure!(text.len() as u64 <= MAX_FILE_BYTES, "the file exceeds the limit of {MAX_FILE_BYTES} bytes");
        Self::parse(&text)
    }

    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let workload: Self = serde_json::from_str(text.trim_start_matches('\u{feff}')).context("invalid JSON")?;
        workload.validate()?;
        Ok(workload)
    }

    /// Identifies the workload, so that histories of different workloads are never combined.
    pub fn compute_hash(&self) -> Hash {
        Hash::compute(&serde_json::to_vec(self).expect("a workload has string or integer keys only"))
    }

    pub fn get_round_duration(&self) -> Duration {
        Duration::from_millis((self.round_seconds * 1000.0).round() as u64)
    }

    pub fn get_last_round(&self) -> Version {
        Version(self.rounds.len() as u64)
    }

    /// Returns the longest scripted delay of a submission of `round`, other than its transfers.
    pub fn get_max_scripted_delay(&self, round: Version) -> Duration {
        let submissions = self.rounds.get(round.0 as usize - 1).into_iter().flat_map(|plan| &plan.submissions);
        let delays = submissions.map(|submission| {
            submission.train_seconds.or(submission.finish_before_close_seconds.map(|margin| -margin)).unwrap_or(0.0)
                + submission.crash.map_or(0.0, |crash| crash.restart_seconds)
        });
        Duration::from_secs_f64(delays.fold(0.0, f64::max))
    }

    pub fn iterate_rounds(&self) -> impl Iterator<Item = (Version, &WorkloadRound)> {
        (1..).map(Version).zip(&self.rounds)
    }

    pub fn iterate_submissions(&self) -> impl Iterator<Item = (Version, &WorkloadSubmission)> {
        self.iterate_rounds().flat_map(|(round, plan)| plan.submissions.iter().map(move |entry| (round, entry)))
    }

    pub fn iterate_faults(&self) -> impl Iterator<Item = (Version, &Fault)> {
        self.iterate_rounds().flat_map(|(round, plan)| plan.faults.iter().map(move |fault| (round, fault)))
    }

    pub fn uses_action(&self, action: FaultAction) -> bool {
        self.iterate_faults().any(|(_, fault)| fault.action == action)
    }

    /// Removes every link's rate limits and round-trip time.
    pub fn remove_throttling(&mut self) {
        self.sites.fill(SiteLink::default());
    }

    pub fn create_generator(&self) -> SyntheticGenerator {
        SyntheticGenerator::new(self.seed, self.private)
    }

    /// Makes every site private. Those that the workload does not make late train until their release time.
    pub fn enable_privacy(&mut self) {
        self.private = true;
        let margin_seconds = self.model.get_on_time_margin_seconds();
        for submission in self.rounds.iter_mut().flat_map(|round| &mut round.submissions) {
            submission.train_seconds = None;
            submission.finish_before_close_seconds.get_or_insert(margin_seconds);
        }
    }

    pub fn remove_training_time(&mut self) {
        for submission in self.rounds.iter_mut().flat_map(|round| &mut round.submissions) {
            submission.train_seconds = Some(0.0);
            submission.finish_before_close_seconds = None;
        }
    }
}
