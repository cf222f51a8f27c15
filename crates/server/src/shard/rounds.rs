//! Passes the ledger's round plans to aggregation.
//!
//! One task follows the open round and computes the closing one, so the sums never serve two rounds at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use moefed_aggregation::{Intake, Publisher, RunningSums, collect_round_hashes};
use moefed_blobs::{BlobId, Catalog, Replica, WeightsSource};
use moefed_ledger::plan::plan_round;
use moefed_ledger::{Ledger, Operation};
use moefed_protocol::plan::{RoundPhase, RoundPlan};
use moefed_protocol::{ApiError, Version};
use tokio::time::{sleep, timeout};

use super::ledger_view::LedgerReader;

const CATCH_UP_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub struct RoundDriver {
    pub(super) ledger: Arc<LedgerReader>,
    pub(super) replica: Arc<Replica>,
    pub(crate) sums: Arc<RunningSums>,
    pub(super) intake: Arc<Intake>,
    pub(super) publisher: Arc<Publisher>,
}

impl RoundDriver {
    fn find_plan(&self, round: Version, phase: RoundPhase) -> Option<RoundPlan> {
        self.ledger.read(|ledger| plan_round(ledger, round, &BTreeMap::new())).filter(|plan| plan.phase == phase)
    }

    pub(super) async fn follow_rounds(self: Arc<Self>) {
        loop {
            match self.ledger.read(|ledger| (ledger.get_closing_round(), ledger.get_open_round())) {
                (Some(round), _) => self.compute_closing_round(round).await,
                (None, round) => tokio::select! {
                    biased;
                    () = self.ledger.wait_for(|ledger| (ledger.get_open_round() != round).then_some(())) => {}
                    _ = futures::future::join(self.follow_open_round(round), self.publisher.preload_bases()) => {}
                },
            }
        }
    }

    /// Never returns.
    async fn follow_open_round(&self, round: Version) {
        loop {
            let policy = self.ledger.read(|ledger| {
                let is_pending = |id: &_| ledger.get_submission(id).is_some_and(|record| record.round.is_none());
                self.intake.retain_magnitudes(is_pending);
                ledger.get_round(round).map(|round| round.policy)
            });
            if let Some(policy) = policy {
                self.sums.begin_round(round, policy);
            }
            self.sums.request_catch_up(self.replica.take_restored_chunks());
            if let Some(request) = self.sums.take_catch_up_request()
                && let Some(plan) = self.find_plan(round, RoundPhase::Open)
            {
                self.publisher.reconciler.catch_up_sums(&plan, request).await;
            }
            sleep(CATCH_UP_INTERVAL).await;
        }
    }

    /// Computes this node's stripes of `round`, and retries the failed ones until the round is published.
    async fn compute_closing_round(&self, round: Version) {
        let find_published = |ledger: &Ledger| (ledger.get_closing_round() != Some(round)).then_some(());
        while let Some(plan) = self.find_plan(round, RoundPhase::Closing) {
            self.publisher.compute_stripes(Arc::new(plan)).await;
            let _ = timeout(RETRY_DELAY, self.ledger.wait_for(find_published)).await;
        }
        if let Some(published_hashes) = self.ledger.read(|ledger| ledger.get_version(round).cloned()) {
            self.publisher.check_version(round, &published_hashes);
        }
    }

    /// Returns the operation that publishes `round`, once the replicas agree on its hashes.
    pub async fn prepare_publication(&self, round: Version) -> Result<Operation, ApiError> {
        self.ledger.restart_on_substitution(|| self.collect_hashes(round)).await
    }

    async fn collect_hashes(&self, round: Version) -> Result<Operation, ApiError> {
        let plan = self.find_plan(round, RoundPhase::Closing);
        let plan = plan.ok_or_else(|| ApiError::unavailable(format!("round {round} is not closing")))?;
        let hashes = collect_round_hashes(&plan, &self.replica.peers).await?;
        Ok(Operation::create_publication(&plan, hashes, self.ledger.read(Ledger::get_feature_level)))
    }
}

impl WeightsSource for RoundDriver {
    fn is_computing(&self, version: Version) -> bool {
        self.publisher.is_computing(version)
    }

    async fn recompute_weights(&self, blob: BlobId, version: Version) -> Result<(), ApiError> {
        let submissions = self.ledger.read(|ledger| ledger.get_round(version).map(|round| round.submissions.clone()));
        let mut manifests = BTreeMap::new();
        for submission in submissions.unwrap_or_default() {
            manifests.insert(submission, self.ledger.load_manifest(submission).await?);
        }
        let plan = self.ledger.read(|ledger| plan_round(ledger, version, &manifests));
        let plan = plan.ok_or_else(|| ApiError::unavailable(format!("round {version} has no retained chunks")))?;
        self.publisher.recompute_weights(&plan, blob).await
    }
}
