//! The state that takes deltas to their receipt, through [`super::prepare`], [`super::upload`] and [`super::maintenance`].
//!
//! No request is made about a noisy submission before its charge is recorded and the cluster has witnessed that.

use std::sync::Arc;

use moefed_platform::process::run_blocking;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::privacy::MergedNoise;
use moefed_protocol::{ErrorCode, FeatureLevel};
use parking_lot::Mutex;

use super::cache::WeightsCache;
use super::round_watcher::RoundWatcher;
use super::spool::{Spool, SpooledSubmission};
use super::state_directory::StateDirectory;
use crate::connection::{Connection, Request};
use crate::privacy::budgets::PatientBudgets;
use crate::{ClientError, Result};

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
    pub budgets: Arc<Mutex<PatientBudgets>>,
    /// Has a receiver for each upload whose chunks are in transit.
    pub uploads: tokio::sync::watch::Sender<()>,
    pub prepare_lock: Arc<tokio::sync::Mutex<()>>,
    pub maintenance_lock: Arc<tokio::sync::Mutex<()>>,
    /// A request that a later charge's has overtaken would be refused as a rollback.
    pub witness_lock: Arc<tokio::sync::Mutex<()>>,
    /// Orders the writes of the privacy log and of the noise key.
    pub privacy_file_lock: Arc<Mutex<()>>,
}

impl Submitter {
    pub async fn witness_charges(&self) -> Result<MergedNoise> {
        let _witness_guard = self.witness_lock.lock().await;
        self.send_witness().await
    }

    /// Sends no request if an earlier or a running one succeeds for the same record.
    pub async fn require_witness(&self) -> Result<()> {
        let _witness_guard = self.witness_lock.lock().await;
        if self.budgets.lock().is_witnessed() { Ok(()) } else { self.send_witness().await.map(drop) }
    }

    async fn send_witness(&self) -> Result<MergedNoise> {
        if self.rounds.get_round_for_level(FeatureLevel::V3).await?.get_feature_level() < FeatureLevel::V3 {
            let message = "private steps need a cluster at feature level 3; ask its operator to upgrade every node";
            return Err(ClientError::InvalidInput(message.into()));
        }
        let budgets = self.budgets.clone();
        let privacy = run_blocking(move || budgets.lock().begin_witness()).await?;
        match self.connection.request_json(Request::put_json("/v1/privacy".into(), &privacy)).await {
            Err(error) if error.get_api_code() == Some(ErrorCode::Conflict) => {
                Err(self.budgets.lock().create_rollback_error(error))
            }
            // `plan_charge` learns from the round that the study is read-only.
            Err(error) if error.get_api_code() == Some(ErrorCode::Released) => {
                self.rounds.refresh_round().await.and(Err(error))
            }
            result => {
                let (noise, budgets) = (result?, self.budgets.clone());
                run_blocking(move || budgets.lock().finish_witness(privacy)).await.map(|()| noise)
            }
        }
    }

    /// Must precede every request about `submission`, whose id is a hash of its contents.
    pub async fn check_charge(&self, submission: &SpooledSubmission) -> Result<()> {
        if submission.entry.manifest.get_noise().is_none() {
            return Ok(());
        }
        if !self.budgets.lock().is_charged(submission.get_id()) {
            return Err(ClientError::SpoolDamaged(submission.get_id()));
        }
        self.require_witness().await
    }
}
