//! The state that takes deltas to their receipt, through [`super::prepare`], [`super::upload`] and [`super::maintenance`].
//!
//! No request is made about a noisy submission before its charge is recorded and the cluster has witnessed that.

use std::sync::Arc;

use moefed_protocol::config::SiteConfig;
use moefed_protocol::privacy::MergedNoise;
use moefed_protocol::{ErrorCode, FeatureLevel, SubmissionId};
use parking_lot::Mutex;

use super::cache::WeightsCache;
use super::round_watcher::RoundWatcher;
use super::spool::{Spool, SpooledSubmission};
use super::state_directory::StateDirectory;
use crate::connection::Connection;
use crate::{BudgetRequest, BudgetService, ClientError, Result};

#[derive(Clone)]
pub(super) struct Submitter {
    pub config: Arc<SiteConfig>,
    pub connection: Arc<Connection>,
    pub directory: StateDirectory,
    /// Has the records of the inputs, and their receipts.
    pub study_directory: StateDirectory,
    pub other_study_directories: Arc<[StateDirectory]>,
    pub rounds: Arc<RoundWatcher>,
    /// Has the bases of the deltas.
    pub cache: Arc<WeightsCache>,
    pub spool: Arc<Spool>,
    pub budget: Arc<dyn BudgetService>,
    /// Has a receiver for each upload whose chunks are in transit.
    pub uploads: tokio::sync::watch::Sender<()>,
    pub prepare_lock: Arc<tokio::sync::Mutex<()>>,
    pub maintenance_lock: Arc<tokio::sync::Mutex<()>>,
    /// Orders the writes of the noise key and of the routers' decay.
    pub privacy_file_lock: Arc<Mutex<()>>,
}

impl Submitter {
    pub async fn witness_charges(&self) -> Result<MergedNoise> {
        self.run_witness(self.budget.begin_round()).await
    }

    /// Sends no request if an earlier or a running one succeeds for the same charges.
    pub async fn require_witness(&self) -> Result<()> {
        if self.budget.get_state().await?.is_witnessed {
            return Ok(());
        }
        self.run_witness(self.budget.execute(BudgetRequest::RequireWitness)).await
    }

    async fn run_witness<T>(&self, witness: impl Future<Output = Result<T>>) -> Result<T> {
        if self.rounds.get_round_for_level(FeatureLevel::V3).await?.get_feature_level() < FeatureLevel::V3 {
            let message = "private steps need a cluster at feature level 3; ask its operator to upgrade every node";
            return Err(ClientError::InvalidInput(message.into()));
        }
        match witness.await {
            // `plan_charge` learns from the round that the study is read-only.
            Err(error) if error.get_api_code() == Some(ErrorCode::Released) => {
                self.rounds.refresh_round().await.and(Err(error))
            }
            result => result,
        }
    }

    pub async fn is_held(&self, id: SubmissionId) -> Result<bool> {
        Ok(self.budget.get_state().await?.held_submissions.contains(&id))
    }

    /// Must precede every request about `submission`, whose id is a hash of its contents.
    pub async fn check_charge(&self, submission: &SpooledSubmission) -> Result<()> {
        if submission.entry.manifest.get_noise().is_none() {
            return Ok(());
        }
        if !self.budget.get_state().await?.charged_submissions.contains(&submission.get_id()) {
            return Err(ClientError::SpoolDamaged(submission.get_id()));
        }
        self.require_witness().await
    }
}
