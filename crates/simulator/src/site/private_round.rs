//! A private site's round after its sync: it downloads the other experts while it trains, encodes its step, and uploads
//! that at the release time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use moefed_client::{ChargeKind, ChargeTerms, PreparedSubmission, SubmissionInput};
use moefed_platform::process::generate_random_u64;

use super::emit_event;
use super::rounds::SimulatedSite;
use crate::history::{BackgroundRecord, Decision, SiteEvent, SubmissionKey, SyncRecord, get_unix_seconds};
use crate::synthetic::NOISE_DEVIATION;
use crate::workload::WorkloadSubmission;

/// Multiples of it are spread evenly modulo 1.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

impl SimulatedSite<'_> {
    pub(super) async fn run_private_round(
        &self,
        key: SubmissionKey,
        submission: &WorkloadSubmission,
        sync: SyncRecord,
    ) -> anyhow::Result<Decision> {
        let version = sync.version;
        let window = self.get_deadline(version).map_or(Duration::ZERO, |it| it.duration_since(Instant::now()));
        let plan = self.planner.lock().plan_background_download(window);
        let mut finished_at = None;
        let download_experts = async {
            self.client.download_in_background(version, plan).await?;
            finished_at = (self.client.get_whole_version().await? == Some(version)).then(get_unix_seconds);
            std::future::pending().await
        };
        let result = tokio::select! {
            result = self.release_step(key, submission, sync, window) => result,
            result = download_experts => result,
        };
        let downloaded_bytes = self.transport.exchange.lock().downloaded_bytes.values().sum();
        emit_event(key, SiteEvent::BackgroundDownloaded(BackgroundRecord { downloaded_bytes, finished_at }));
        result
    }

    /// Each step charges a new synthetic patient in a new campaign, so that a workload can have any number of rounds.
    pub(super) async fn prepare_private_step(&self, input: SubmissionInput) -> anyhow::Result<PreparedSubmission> {
        let (identifier, base_version) = (generate_random_u64(), input.base_version);
        let campaign_id = (base_version, identifier as u32);
        let terms = ChargeTerms { kind: ChargeKind::Step, base_version, campaign_id, budget_share: 0.5, period_ms: 0 };
        let charge = self.client.plan_charge(terms, vec![identifier.to_le_bytes().into()]).await?;
        let charge = charge.context("the study accepts no private step")?;
        Ok(self
            .client
            .prepare_private_step(input, charge, NOISE_DEVIATION, NOISE_DEVIATION, Default::default())
            .await?)
    }

    /// `window` is the time from now to the deadline.
    async fn release_step(
        &self,
        key: SubmissionKey,
        submission: &WorkloadSubmission,
        sync: SyncRecord,
        window: Duration,
    ) -> anyhow::Result<Decision> {
        let (started_at, base_version) = (Instant::now(), sync.version);
        let release = self.planner.lock().plan_release(&submission.tokens, window);
        let follows_plan = submission.finish_before_close_seconds.is_some_and(|seconds| seconds >= 0.0);
        let release_at = match submission.finish_before_close_seconds {
            _ if follows_plan => started_at + Duration::from_secs_f64(release.release_seconds.max(0.0)),
            // The workload makes this site late.
            Some(seconds) => {
                let upload_duration = Duration::from_secs_f64(release.upload.link_seconds);
                started_at + (window + Duration::from_secs_f64(-seconds)).saturating_sub(upload_duration)
            }
            None => started_at + Duration::from_secs_f64(submission.train_seconds.unwrap_or(0.0)),
        };
        // The sites of one machine share its processors, so they encode at different times.
        let delay_share = 0.15 + 0.5 * (key.site as f64 * GOLDEN_RATIO).fract();
        let train_experts = async {
            tokio::time::sleep((release_at - started_at).mul_f64(delay_share)).await;
            self.train_experts(key, submission, sync).await
        };
        let (noise, deltas) = tokio::join!(self.client.witness_charges(), train_experts);
        noise?;
        let (encoding, deltas) = (release.upload.encoding, Arc::new(deltas?));
        let input = SubmissionInput { base_version, tokens: submission.tokens.clone(), encoding, deltas };
        tokio::time::timeout_at(release_at.into(), self.client.maintain_spool()).await.unwrap_or(Ok(()))?;
        let decision = self.submit_deltas(key, submission, input, Some(release_at)).await?;
        let unused_reserve = (started_at + window).duration_since(Instant::now());
        Ok(Decision { schedule_advance_seconds: f64::from(follows_plan) * unused_reserve.as_secs_f64(), ..decision })
    }
}
