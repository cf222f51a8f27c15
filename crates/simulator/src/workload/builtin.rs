//! The built-in workloads. Each is a pure function of [`BuiltinOptions`] and uses only correctly rounded arithmetic,
//! so every machine generates the same one. Counts that the descriptions give for 400 sites scale with `site_count`.

use std::str::FromStr;

use anyhow::ensure;
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::{Encoding, ExpertIndex, TokenCounts};

use super::token_routing::{RoutedSite, route_tokens};
use super::validation::{MAX_SITE_COUNT, check_range, validate_model};
use super::{
    Crash, Fault, FaultAction, FaultTarget, ModelShape, SiteLink, WORKLOAD_FORMAT, Workload, WorkloadRound,
    WorkloadSubmission,
};
use crate::random::RandomStream;

/// The last `CLINIC_COUNT` sites are small clinics. In `meridale` and its variants, only they use the last expert.
pub const CLINIC_COUNT: usize = 3;
const HOT_EXPERT_COUNT: usize = 5;
const MAX_SUBMISSION_COUNT: usize = 2_000_000;
const HOSPITAL_LINK: SiteLink = SiteLink { uplink_mbps: Some(20.0), downlink_mbps: Some(100.0), rtt_ms: 30.0 };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BuiltinWorkload {
    Meridale,
    HotExperts,
    DeadlineBurst,
    /// Every site trains most experts, and transfers as many as its link's budget allows.
    TokenRouting,
    Failures,
    /// `meridale` with random site crashes, lost acknowledgements and node faults of every action, for soak tests.
    RandomFaults,
}

impl BuiltinWorkload {
    pub const ALL: [Self; 6] =
        [Self::Meridale, Self::HotExperts, Self::DeadlineBurst, Self::TokenRouting, Self::Failures, Self::RandomFaults];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Meridale => "meridale",
            Self::HotExperts => "hot-experts",
            Self::DeadlineBurst => "deadline-burst",
            Self::TokenRouting => "token-routing",
            Self::Failures => "failures",
            Self::RandomFaults => "random-faults",
        }
    }

    pub fn generate(self, options: &BuiltinOptions) -> anyhow::Result<Workload> {
        let mut generator = Generator::new(options)?;
        let rounds = (0..options.round_count).map(|round_index| generator.generate_round(self, round_index)).collect();
        let workload = Workload {
            format: WORKLOAD_FORMAT,
            name: self.get_name().to_owned(),
            seed: options.seed,
            model: generator.model,
            round_seconds: generator.round_seconds,
            private: false,
            sites: vec![HOSPITAL_LINK; options.site_count],
            rounds,
        };
        workload.validate()?;
        Ok(workload)
    }
}

impl FromStr for BuiltinWorkload {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let expected = || format!("the built-in workloads are {}", Self::ALL.map(Self::get_name).join(", "));
        Self::ALL.into_iter().find(|workload| workload.get_name() == name).ok_or_else(expected)
    }
}

#[derive(Clone, Debug)]
pub struct BuiltinOptions {
    pub site_count: usize,
    pub expert_count: u32,
    pub expert_bytes: u64,
    /// Defaults to a quarter of an expert.
    pub gate_bytes: Option<u64>,
    pub stripe_bytes: Option<u32>,
    /// Defaults to 10 to 40, and to at most half of the experts. `token-routing` ignores it.
    pub site_expert_count: Option<usize>,
    pub round_count: usize,
    /// Defaults to 22.5 s for each MB of an expert, which is production's byte rate, and to at least 3 s.
    pub round_seconds: Option<f64>,
    pub seed: u64,
    /// The nodes among which `random-faults` chooses.
    pub node_count: usize,
    /// With `weights_format`, it determines how many experts fit the link budgets of `token-routing`.
    pub encoding: Encoding,
    pub weights_format: WeightsFormat,
}

impl Default for BuiltinOptions {
    fn default() -> Self {
        Self {
            site_count: 400,
            expert_count: 256,
            expert_bytes: 1_000_000,
            gate_bytes: None,
            stripe_bytes: None,
            site_expert_count: None,
            round_count: 3,
            round_seconds: None,
            seed: 1,
            node_count: 5,
            encoding: Encoding::Lossless,
            weights_format: WeightsFormat::F32,
        }
    }
}

struct SiteProfile {
    /// Tokens per round.
    size: f64,
    /// Indexes into the popularity ranking.
    ranks: Vec<usize>,
    is_clinic: bool,
    routing: Option<RoutedSite>,
}

struct Generator {
    random: RandomStream,
    model: ModelShape,
    round_seconds: f64,
    node_count: usize,
    formats: (Encoding, WeightsFormat),
    /// Every expert but the clinics', most popular first.
    ranking: Vec<ExpertIndex>,
    sites: Vec<SiteProfile>,
}

impl Generator {
    fn new(options: &BuiltinOptions) -> anyhow::Result<Self> {
        check_range("the site count", options.site_count, 1..=MAX_SITE_COUNT)?;
        check_range("the round count", options.round_count, 1..=MAX_SUBMISSION_COUNT / options.site_count)?;
        ensure!(options.node_count > 0, "the node count is 0");
        ensure!(options.expert_count >= 8, "the expert count is {}, expected at least 8", options.expert_count);
        let model = ModelShape {
            expert_count: options.expert_count,
            expert_bytes: options.expert_bytes,
            gate_bytes: options.gate_bytes.unwrap_or(options.expert_bytes.div_ceil(16) * 4),
            stripe_bytes: options.stripe_bytes,
        };
        validate_model(&model)?;
        let mut random = RandomStream::new(&[options.seed]);
        let ranks: Vec<usize> = (0..model.expert_count as usize - 1).collect();
        let max_used_count = options.site_expert_count.unwrap_or((ranks.len() / 2).min(40));
        check_range("the number of a site's experts", max_used_count, 1..=ranks.len())?;
        let min_used_count = options.site_expert_count.unwrap_or(max_used_count.div_ceil(4));
        let create_site = |site: usize| {
            let is_clinic = site + CLINIC_COUNT >= options.site_count;
            // Pareto with shape 1: the largest sites have about a thousand times the tokens of the smallest.
            let size = if is_clinic { 2_000.0 } else { 20_000.0 / random.draw_fraction().max(1e-3) };
            let used_count =
                if is_clinic { min_used_count - 1 } else { random.draw_integer(min_used_count..=max_used_count) };
            SiteProfile { size, ranks: random.draw_by_rank(&ranks, used_count), is_clinic, routing: None }
        };
        let sites = (0..options.site_count).map(create_site).collect();
        Ok(Self {
            random,
            model,
            round_seconds: options.round_seconds.unwrap_or((22.5 * model.expert_bytes as f64 / 1e6).max(3.0)),
            node_count: options.node_count,
            formats: (options.encoding, options.weights_format),
            ranking: (0..model.expert_count - 1).map(ExpertIndex).collect(),
            sites,
        })
    }

    fn generate_round(&mut self, workload: BuiltinWorkload, round_index: usize) -> WorkloadRound {
        let submissions = (0..self.sites.len()).map(|site| {
            let experts = match workload {
                BuiltinWorkload::HotExperts => self.select_hot_experts(site, round_index),
                BuiltinWorkload::TokenRouting => return self.create_routed_submission(site),
                _ => self.select_popular_experts(site),
            };
            self.create_submission(site, &experts)
        });
        let mut round = WorkloadRound { submissions: submissions.collect(), faults: Vec::new(), close_early: false };
        match workload {
            BuiltinWorkload::Meridale | BuiltinWorkload::HotExperts | BuiltinWorkload::TokenRouting => {}
            BuiltinWorkload::DeadlineBurst => self.align_with_deadline(&mut round),
            BuiltinWorkload::Failures => self.add_scripted_faults(&mut round, round_index),
            BuiltinWorkload::RandomFaults => self.add_random_faults(&mut round),
        }
        self.drift_popularity();
        round
    }

    fn select_popular_experts(&self, site: usize) -> Vec<ExpertIndex> {
        let profile = &self.sites[site];
        let clinic_expert = profile.is_clinic.then_some(ExpertIndex(self.model.expert_count - 1));
        clinic_expert.into_iter().chain(profile.ranks.iter().map(|rank| self.ranking[*rank])).collect()
    }

    /// Three quarters of the sites use the five hot experts. The others share the next fifth of the model.
    fn select_hot_experts(&mut self, site: usize, round_index: usize) -> Vec<ExpertIndex> {
        let expert_count = self.model.expert_count as usize;
        let warm_count = expert_count / 5;
        if site % 4 == 3 {
            let warm_experts: Vec<ExpertIndex> = (0..warm_count as u32).map(ExpertIndex).collect();
            return self.random.draw_by_rank(&warm_experts, self.sites[site].ranks.len().max(1));
        }
        let hot_offsets = round_index * HOT_EXPERT_COUNT..(round_index + 1) * HOT_EXPERT_COUNT;
        hot_offsets.map(|offset| ExpertIndex((warm_count + offset % (expert_count - warm_count)) as u32)).collect()
    }

    /// Swaps a tenth of the experts with one that is up to ten ranks less popular.
    fn drift_popularity(&mut self) {
        let last_rank = self.ranking.len() - 1;
        for _ in 0..self.ranking.len().div_ceil(10) {
            let rank = self.random.draw_integer(0..=last_rank);
            self.ranking.swap(rank, self.random.draw_integer(rank..=(rank + 10).min(last_rank)));
        }
    }

    fn create_submission(&mut self, site: usize, experts: &[ExpertIndex]) -> WorkloadSubmission {
        let size = self.sites[site].size;
        let tokens = experts.iter().enumerate().map(|(index, expert)| {
            let count = size * (0.5 + self.random.draw_fraction()) / (4 * (index + 1)) as f64;
            (*expert, (count as u32).max(1))
        });
        let tokens = TokenCounts(tokens.collect());
        let bytes = self.model.get_submission_bytes(experts.len());
        self.schedule_submission(site, tokens, HOSPITAL_LINK.get_transfer_seconds(bytes, bytes))
    }

    fn create_routed_submission(&mut self, site: usize) -> WorkloadSubmission {
        let experts = self.ranking.iter().copied().chain([ExpertIndex(self.model.expert_count - 1)]);
        let trained_tokens = route_tokens(&mut self.random, experts, self.sites[site].size);
        let (encoding, format) = self.formats;
        let create_routing = || RoutedSite::new(self.model, HOSPITAL_LINK, self.round_seconds, encoding, format);
        let routing = self.sites[site].routing.get_or_insert_with(create_routing);
        let (tokens, transfer_seconds) = routing.select_experts(&trained_tokens);
        WorkloadSubmission { uses_link_budget: true, ..self.schedule_submission(site, tokens, transfer_seconds) }
    }

    /// Trains for a random part of the time that `transfer_seconds` leaves, less a twentieth of the round.
    fn schedule_submission(&mut self, site: usize, tokens: TokenCounts, transfer_seconds: f64) -> WorkloadSubmission {
        let slack_seconds = 0.95 * self.round_seconds - transfer_seconds - 0.5;
        let train_seconds = Some(self.random.draw_seconds(0.0..slack_seconds.max(0.0)));
        WorkloadSubmission { site, train_seconds, tokens, ..WorkloadSubmission::default() }
    }

    /// Ends 95% of the uploads within twice the on-time margin before the close, and the rest just after it.
    fn align_with_deadline(&mut self, round: &mut WorkloadRound) {
        let margin = self.model.get_on_time_margin_seconds();
        for submission in &mut round.submissions {
            let range = if submission.site % 20 == 19 { -margin..0.0 } else { margin..2.0 * margin };
            submission.train_seconds = None;
            submission.finish_before_close_seconds = Some(self.random.draw_seconds(range));
        }
    }

    /// Rounds 1, 4, ... have site faults only. The next loses a shard leader, and the one after it the ledger leader.
    fn add_scripted_faults(&mut self, round: &mut WorkloadRound, round_index: usize) {
        let restart_seconds = self.round_seconds / 22.5;
        for (index, submission) in round.submissions.iter_mut().enumerate() {
            submission.drop_ack = (index + round_index) % 20 == 1;
        }
        // The sites whose expert counts are nearest to 30 crash after three fifths of their deltas.
        let mut candidates: Vec<&mut WorkloadSubmission> = round.submissions.iter_mut().collect();
        candidates.sort_by_key(|submission| submission.tokens.0.len().abs_diff(30));
        for (index, submission) in candidates.into_iter().take(self.sites.len().div_ceil(40).max(2)).enumerate() {
            let after_deltas = submission.tokens.0.len() as u32 * 3 / 5;
            submission.crash = Some(Crash { after_deltas, restart_seconds, lose_state: index % 2 == 1 });
        }
        let (after_acks, after_close_seconds, target) = match round_index % 3 {
            0 => return,
            1 => (Some(self.sites.len() * 250 / 400), None, FaultTarget::ShardLeader(self.ranking[0])),
            _ => (None, Some(0.0), FaultTarget::ControlLeader),
        };
        let duration_seconds = 5.0 * restart_seconds;
        round.faults.push(Fault {
            after_acks,
            after_close_seconds,
            delay_seconds: None,
            action: FaultAction::Kill,
            target,
            duration_seconds,
        });
    }

    fn add_random_faults(&mut self, round: &mut WorkloadRound) {
        use FaultAction::{Isolate, Kill, Pause, Rollback, Wipe};

        let random = &mut self.random;
        for submission in &mut round.submissions {
            submission.drop_ack = random.draw_fraction() < 0.05;
            submission.crash = (random.draw_fraction() < 0.03).then(|| Crash {
                after_deltas: random.draw_integer(0..=submission.tokens.0.len()) as u32,
                restart_seconds: random.draw_seconds(0.0..self.round_seconds),
                lose_state: random.draw_fraction() < 0.5,
            });
        }
        if random.draw_fraction() < 0.6 {
            return;
        }
        let action = [Kill, Kill, Pause, Isolate, Wipe, Rollback][random.draw_integer(0..=5)];
        let target = match random.draw_integer(0..=9) {
            0 if !action.loses_data() => FaultTarget::All,
            1..=3 => FaultTarget::ControlLeader,
            4..=5 => FaultTarget::ShardLeader(self.ranking[0]),
            _ => FaultTarget::Node(random.draw_integer(0..=self.node_count - 1)),
        };
        let after_acks = (random.draw_fraction() < 0.6).then(|| random.draw_integer(0..=self.sites.len()));
        let after_close_seconds = after_acks.is_none().then(|| random.draw_seconds(0.0..0.05));
        let duration_seconds = random.draw_seconds(0.0..2.0 * self.round_seconds);
        round.faults.push(Fault {
            after_acks,
            after_close_seconds,
            delay_seconds: None,
            action,
            target,
            duration_seconds,
        });
    }
}
