//! The calls of a site's round. Each goes to the part of the site that owns its state.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use moefed_platform::process::run_blocking;
use moefed_protocol::api::{RoundInfo, Roundings, WeightsFormat};
use moefed_protocol::privacy::MergedNoise;
use moefed_protocol::{Ancestry, ErrorCode, ExpertIndex, ModelLayout, Receipt, StripeIndex, Version};
use tokio::time::Instant;

use super::{PreparedSubmission, ScreenedInput, Site, SyncOutcome};
use crate::{ListedReceipt, Result, StripeSink};

impl Site {
    pub fn get_name(&self) -> &str {
        &self.config.site
    }

    pub fn get_study(&self) -> &str {
        self.config.get_study()
    }

    /// Returns the study's part of the kit's `state_directory`.
    pub fn get_state_directory(&self) -> &Path {
        self.rounds.version_directory.get_path()
    }

    /// Returns the latest version, which is never older than one that this site has seen, and the open round.
    pub async fn get_round(&self) -> Result<RoundInfo> {
        self.wait_for_version(Version(0)).await
    }

    /// Returns the deadline of the round that starts from `base_version`, if the latest sync or query found it open.
    pub fn get_deadline(&self, base_version: Version) -> Option<Instant> {
        self.connection.get_deadline(base_version)
    }

    /// Waits until `minimum` is published, for as long as the cluster answers.
    pub async fn wait_for_version(&self, minimum: Version) -> Result<RoundInfo> {
        let maintain = |round| self.submitter.maintain_spool_best_effort(round);
        let round = self
            .rounds
            .poll_until(minimum, |minimum| self.connection.poll_round(minimum), |round| round, maintain)
            .await?;
        let (persisted, ()) = tokio::join!(biased; self.rounds.persist_high_water_mark(), maintain(round.clone()));
        persisted.map(|()| round)
    }

    /// Returns the round as the latest sync or query found it.
    pub fn get_last_round(&self) -> Option<RoundInfo> {
        self.rounds.get_last_round()
    }

    /// Returns the model's layout, which is fetched once for each study.
    pub async fn get_layout(&self) -> Result<Arc<ModelLayout>> {
        self.rounds.get_layout().await
    }

    /// Returns the version that holds the study's imported model. It is current once the layout is known.
    pub fn get_first_version(&self) -> Version {
        self.rounds.get_first_version()
    }

    /// Returns the ancestry of the study's timeline that this site has seen last. It sends no request.
    pub fn get_ancestry(&self) -> Ancestry {
        self.rounds.get_ancestry()
    }

    /// Downloads the gate, the frozen tensors and `experts` (`None` selects all) of the latest version, and makes it
    /// the synced version.
    pub async fn sync(&self, experts: Option<&BTreeSet<ExpertIndex>>) -> Result<SyncOutcome> {
        self.wait_and_sync(Version(0), experts).await
    }

    /// Like [`Self::sync`], once `minimum` is published. It takes one round trip less than waiting and then syncing.
    pub async fn wait_and_sync(
        &self,
        minimum: Version,
        experts: Option<&BTreeSet<ExpertIndex>>,
    ) -> Result<SyncOutcome> {
        self.sync_in_format(minimum, experts, self.connection.options.weights_format).await
    }

    /// Like [`Self::wait_and_sync`], in a format that may differ from the previous sync's. Reads of the synced version
    /// return that format. Where the cache holds a stripe's exact weights, `Quantized` uses them and downloads nothing.
    pub async fn sync_in_format(
        &self,
        minimum: Version,
        experts: Option<&BTreeSet<ExpertIndex>>,
        format: WeightsFormat,
    ) -> Result<SyncOutcome> {
        self.sync_selection(minimum, experts, format, |_| None).await
    }

    /// Like [`Self::sync_in_format`]. Once the round is known, `select_experts` may return a part of `experts` to sync.
    pub async fn sync_selection(
        &self,
        minimum: Version,
        experts: Option<&BTreeSet<ExpertIndex>>,
        format: WeightsFormat,
        select_experts: impl FnMut(&RoundInfo) -> Option<BTreeSet<ExpertIndex>>,
    ) -> Result<SyncOutcome> {
        let maintain = |round| self.submitter.maintain_spool_best_effort(round);
        let outcome = self.downloader.sync_selection(minimum, experts, format, select_experts, maintain).await?;
        self.count_open_studies().await;
        Ok(outcome)
    }

    /// Like [`Self::wait_and_sync`] and then [`Self::export`] of the synced stripes, but it reads each stripe only once.
    /// If the cache was damaged, `sink` receives every stripe again, possibly of a later version.
    pub async fn sync_and_export(
        &self,
        minimum: Version,
        experts: Option<&BTreeSet<ExpertIndex>>,
        sink: Arc<dyn StripeSink>,
    ) -> Result<SyncOutcome> {
        let maintain = |round| self.submitter.maintain_spool_best_effort(round);
        self.downloader.sync_and_export(minimum, experts, sink, maintain).await
    }

    /// Adds `experts` to the synced version, which must be `version`, even if later versions are published. Fails
    /// with [`moefed_protocol::ErrorCode::Released`] once the cluster no longer retains it.
    pub async fn fetch_experts(&self, version: Version, experts: &BTreeSet<ExpertIndex>) -> Result<SyncOutcome> {
        self.downloader.fetch_experts(version, experts).await
    }

    pub fn get_synced_version(&self) -> Option<Version> {
        self.downloader.get_synced_version()
    }

    /// Returns the format of the last sync, or that of the options before the first.
    pub fn get_synced_format(&self) -> WeightsFormat {
        self.downloader.get_synced_format()
    }

    pub fn list_synced_roundings(&self) -> Roundings {
        self.downloader.list_synced_roundings()
    }

    /// Returns one stripe of `version`, which must be the synced or the whole one. A damaged stripe is downloaded again.
    pub async fn read_stripe(&self, version: Version, stripe: StripeIndex) -> Result<Vec<f32>> {
        self.downloader.read_stripe(version, stripe).await
    }

    /// Like [`Self::read_stripe`], for a [`crate::StripeSource`]: it blocks, and returns `None` instead of downloading.
    pub fn read_cached_stripe(&self, layout: &ModelLayout, version: Version, stripe: StripeIndex) -> Option<Vec<f32>> {
        self.downloader.read_cached_stripe(layout, version, stripe)
    }

    /// Writes `stripes` of `version`, as in [`Self::read_stripe`], to `sink`. See [`crate::list_model_stripes`].
    pub async fn export(&self, version: Version, stripes: Vec<StripeIndex>, sink: Arc<dyn StripeSink>) -> Result<()> {
        self.downloader.export(version, stripes, sink).await
    }

    /// Validates and encodes `input` into the spool, and sends none of it. An input that was prepared before keeps its
    /// submission id. Once this call has returned, the deltas may change and the spool survives a crash of the process.
    /// It survives a power loss after the fsync that runs beside its upload, which is before the commit; that
    /// of an irreproducible input is synced before this call returns.
    pub async fn prepare(&self, input: impl Into<ScreenedInput>) -> Result<PreparedSubmission> {
        self.submitter.prepare(input.into()).await
    }

    /// Like [`Self::prepare`], but the upload of a reproducible input above
    /// [`crate::ClientOptions::max_single_pass_bytes`] begins with its first encoded chunks, before the others are
    /// validated. The upload pauses from this call's return until [`Self::upload_and_commit`].
    pub async fn prepare_and_start_upload(&self, input: impl Into<ScreenedInput>) -> Result<PreparedSubmission> {
        self.submitter.prepare_and_start_upload(input.into()).await
    }

    /// Prepares, uploads and commits `input`. The same input resumes its submission or returns the same receipt.
    /// A refusal is a receipt, not an error.
    pub async fn submit(&self, input: impl Into<ScreenedInput>) -> Result<Receipt> {
        self.submitter.submit(input.into()).await
    }

    pub async fn upload_and_commit(&self, submission: PreparedSubmission) -> Result<Receipt> {
        self.submitter.upload_and_commit(submission).await
    }

    /// Finishes every spooled submission that has no receipt, as after a crash. It skips, with a warning, one that is
    /// damaged, that a later input for its base has replaced, or that was screened with lower floors than the kit's.
    /// A private step stays in the spool while it is held; see [`Self::hold_charges`].
    pub async fn resume_submissions(&self) -> Result<Vec<Receipt>> {
        self.submitter.resume_submissions().await
    }

    /// Removes the spools for `base_version` that [`Self::resume_submissions`] has skipped for their lower floors.
    pub async fn discard_submissions_below_floors(&self, base_version: Version) {
        for submission in self.submitter.spool.list_submissions() {
            if submission.entry.key.base_version == base_version
                && submission.entry.has_lower_floors(self.config.privacy.get_floors())
                && submission.receipt.lock().is_none()
            {
                self.submitter.remove_spooled(&submission).await;
            }
        }
    }

    /// Sends the chunks that the cluster has lost, and removes the spools of published and expired submissions.
    pub async fn maintain_spool(&self) -> Result<()> {
        self.submitter.maintain_spool().await
    }

    /// Has the cluster witness the record of the patients' budgets, without held charges, and reserves a part of
    /// them. It must precede a round's first pass.
    pub async fn witness_charges(&self) -> Result<MergedNoise> {
        match self.submitter.witness_charges().await {
            // The study is read-only. No charge is planned, and none can be committed while the record is unwitnessed.
            Err(error) if error.get_api_code() == Some(ErrorCode::Released) => Ok(MergedNoise::default()),
            result => result,
        }
    }

    /// Like [`Self::witness_charges`], but sends no request if an earlier or a running one succeeds for the same record.
    pub async fn require_witness(&self) -> Result<()> {
        match self.submitter.require_witness().await {
            Err(error) if error.get_api_code() == Some(ErrorCode::Released) => Ok(()),
            result => result,
        }
    }

    /// Returns the receipts that this site has received for its recent bases, by base version.
    pub async fn list_receipts(&self) -> Result<Vec<ListedReceipt>> {
        let directory = self.directory.clone();
        run_blocking(move || directory.list_receipts()).await
    }
}
