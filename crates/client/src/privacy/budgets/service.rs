//! All that a study's client can ask of the site's budgets and privacy log.
//!
//! Requests and replies are serializable, so the service can be in another process. No reply holds the key, a hash of
//! an identifier or another study's results, and no request can lower a planned cost or raise a budget.

use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::privacy::MergedNoise;
use moefed_protocol::{SubmissionId, TimelineId};
use serde::{Deserialize, Serialize};

use super::charge::{Charge, ChargeCommit};
use crate::privacy::{ChargeTerms, ChargedStatistics, LogEntry};
use crate::{ClientError, Result};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BudgetRequest {
    /// Returns [`BudgetReply::State`].
    GetState,
    /// Has the cluster witness the record and, unless charges are held, renews the study's reservation. It must precede
    /// a round's first pass. Returns [`BudgetReply::Noise`].
    BeginRound,
    /// Has the cluster witness the study's durable charges, unless it has already.
    RequireWitness,
    /// Returns [`BudgetReply::Charge`]. The plan is valid until the study's next commit or `BeginRound`.
    PlanCharge {
        terms: ChargeTerms,
        /// See [`BudgetState::root_id`].
        root_id: Option<TimelineId>,
        identifiers: Vec<Vec<u8>>,
    },
    CommitCharge(Box<ChargeCommit>),
    /// Keeps later charges and their log entries in memory until `ReleaseCharges`.
    HoldCharges,
    /// Logs the held charges and makes them durable. It sends no request.
    ReleaseCharges,
    /// Applies to later charges, where the values are lower than the current ones.
    LowerBudget {
        epsilon: f64,
        delta: f64,
    },
    /// Returns [`BudgetReply::Count`] of the site's open studies, this one included. They share its uplink.
    CountOpenStudies,
    /// The service sets the entry's study, mode and epsilon.
    AppendToLog(Box<LogEntry>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BudgetReply {
    Done,
    State(BudgetState),
    Noise(MergedNoise),
    Count(usize),
    /// `None` if the schedule has no such charge.
    Charge(Option<Box<Charge>>),
}

/// What a study's charges have paid for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BudgetState {
    /// The root timeline of the named study that the results are of. A study that is created again under its name
    /// continues the spending and the limit, but neither the campaign nor the results.
    pub root_id: Option<TimelineId>,
    /// The latest ones, whose charges are durable.
    pub charged_submissions: Vec<SubmissionId>,
    pub held_submissions: Vec<SubmissionId>,
    /// Those of the version that was evaluated last, whose charges are durable.
    pub charged_reports: Vec<MetricReport>,
    /// The same after the release of the held charges.
    pub latest_reports: Vec<MetricReport>,
    pub charged_statistics: ChargedStatistics,
    pub is_holding: bool,
    /// Whether the charged results may be sent.
    pub is_witnessed: bool,
}

/// The budgets as one study sees them. Calls may run concurrently.
#[async_trait::async_trait]
pub trait BudgetService: Send + Sync {
    async fn call(&self, request: BudgetRequest) -> Result<BudgetReply>;

    /// Closes a forked child's descriptors of locks, so that the locks end with the parent.
    fn discard_after_fork(&self) {}
}

fn create_reply_error<T>(expected: &str) -> Result<T> {
    Err(ClientError::InvalidResponse(format!("the budget service's reply is not the expected {expected}")))
}

impl dyn BudgetService {
    pub async fn execute(&self, request: BudgetRequest) -> Result<()> {
        self.call(request).await.map(drop)
    }

    pub async fn get_state(&self) -> Result<BudgetState> {
        match self.call(BudgetRequest::GetState).await? {
            BudgetReply::State(state) => Ok(state),
            _ => create_reply_error("state"),
        }
    }

    pub async fn count_open_studies(&self) -> Result<usize> {
        match self.call(BudgetRequest::CountOpenStudies).await? {
            BudgetReply::Count(count) => Ok(count),
            _ => create_reply_error("count"),
        }
    }

    pub async fn begin_round(&self) -> Result<MergedNoise> {
        match self.call(BudgetRequest::BeginRound).await? {
            BudgetReply::Noise(noise) => Ok(noise),
            _ => create_reply_error("merged noise"),
        }
    }

    pub async fn plan_charge(
        &self,
        terms: ChargeTerms,
        root_id: Option<TimelineId>,
        identifiers: Vec<Vec<u8>>,
    ) -> Result<Option<Charge>> {
        match self.call(BudgetRequest::PlanCharge { terms, root_id, identifiers }).await? {
            BudgetReply::Charge(charge) => Ok(charge.map(|charge| *charge)),
            _ => create_reply_error("charge"),
        }
    }
}
