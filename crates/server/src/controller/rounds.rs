//! Closes each round at its deadline or once the cluster has made up its own delay, and publishes it once its replicas agree.

use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::{Ledger, Operation, Outcome};
use moefed_platform::process::get_unix_millis;
use moefed_protocol::{ApiError, Version};
use tokio::time::{sleep, timeout};

use super::Controller;

/// The wall clock is read at least this often, in case it jumps.
const MAX_SLEEP: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);

enum Step {
    Publish(Version),
    StartPeriod(Version),
    CheckDeadline(Version),
    Wait(Duration),
}

fn choose_due_step(ledger: &Ledger, time_ms: u64) -> Step {
    if let Some(round) = ledger.get_closing_round() {
        return Step::Publish(round);
    }
    match ledger.get_round(ledger.get_open_round()).filter(|_| !ledger.is_paused()) {
        Some(round) if round.awaits_period_start => Step::StartPeriod(ledger.get_open_round()),
        Some(round) if time_ms >= round.deadline_ms || round.is_deadline_skewed(time_ms) => {
            Step::CheckDeadline(ledger.get_open_round())
        }
        Some(round) => Step::Wait(Duration::from_millis(round.deadline_ms - time_ms).min(MAX_SLEEP)),
        None => Step::Wait(MAX_SLEEP),
    }
}

impl Controller {
    fn choose_step(&self) -> Step {
        match self.context.ledger.read(|ledger| choose_due_step(ledger, get_unix_millis())) {
            Step::CheckDeadline(round) if !self.prepare_close(round) => Step::Wait(RETRY_DELAY),
            step => step,
        }
    }

    pub(super) async fn run_rounds(self: Arc<Self>) {
        let ledger = &self.context.ledger;
        let mut applied = ledger.consensus.subscribe_applied();
        loop {
            let term = self.wait_for_leader_term().await;
            applied.mark_unchanged();
            let result = match self.choose_step() {
                Step::Publish(round) => self.publish_round(round).await,
                Step::StartPeriod(round) => {
                    ledger.propose_in_term(Operation::StartPeriod { round }, term).await.map(drop)
                }
                Step::CheckDeadline(round) => {
                    ledger.propose_in_term(Operation::CheckDeadline { round }, term).await.map(drop)
                }
                Step::Wait(duration) => {
                    let _ = timeout(duration, applied.changed()).await;
                    Ok(())
                }
            };
            let delay = result.err().map(|error| error.message);
            if std::mem::replace(&mut *self.publication_delay.lock(), delay.clone()) != delay
                && let Some(cause) = &delay
            {
                tracing::warn!(cause, "the round is delayed");
            }
            if delay.is_some() {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn publish_round(&self, round: Version) -> Result<(), ApiError> {
        let operation = self.context.shard.rounds.prepare_publication(round).await?;
        if self.context.ledger.propose(operation).await? == Outcome::Applied {
            let state = self.context.ledger.read(|ledger| ledger.get_round(round).cloned()).unwrap_or_default();
            let close_to_publish_ms = state.published_at_ms.map(|time_ms| time_ms.saturating_sub(state.deadline_ms));
            tracing::info!(version = %round, submission_count = state.submissions.len(), close_to_publish_ms, "published");
        }
        Ok(())
    }
}
