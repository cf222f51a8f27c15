//! The operator's part of a run: it starts the rounds, closes them early if asked, and records every publication.
//!
//! A cluster is created with [`IDLE_ROUND_DURATION`]. The run starts when the observer sets the workload's duration, so
//! every machine can tell from the cluster alone.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use moefed_client::Admin;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::api::RoundInfo;
use moefed_protocol::round::compute_version_hash;
use moefed_protocol::{ErrorCode, Hash, Settings, StripeIndex, Version};
use parking_lot::Mutex;

use crate::history::{Event, HistoryWriter, Publication, RunStart, get_unix_seconds};
use crate::node_load::measure_node_loads;
use crate::progress::ProgressTracker;
use crate::synthetic::build_layout;
use crate::workload::Workload;

pub(crate) const IDLE_ROUND_DURATION: Duration = Duration::from_secs(365 * 86_400);
/// The wait for one round's node loads must not delay the reading of later versions until they are released.
const MAX_CONCURRENT_PUBLICATIONS: usize = 16;

pub(crate) fn has_run_started(round: &RoundInfo) -> bool {
    round.remaining_ms.is_some() && round.settings.round_duration != IDLE_ROUND_DURATION
}

pub(crate) struct Observer<'a> {
    pub admin: &'a Admin,
    pub workload: &'a Workload,
    pub history: &'a HistoryWriter,
    pub progress: &'a ProgressTracker,
    pub closes_early: bool,
    /// How long after its deadline a round may remain unpublished.
    pub timeout: Duration,
}

impl Observer<'_> {
    /// Starts the period of round 1.
    pub async fn start_rounds(&self) -> anyhow::Result<()> {
        let status = self.admin.get_status().await?;
        ensure!(
            status.version == Version(0) && status.acknowledged_count == 0,
            "the cluster has been used: a run needs a new one, at version 0 and without submissions"
        );
        ensure!(
            *self.admin.get_layout().await? == build_layout(&self.workload.model)?,
            "the cluster's model is not the workload's"
        );
        let settings = Settings { round_duration: self.workload.get_round_duration(), ..status.settings };
        self.admin.execute(AdminAction::PauseRounds).await?;
        self.admin.execute(AdminAction::UpdateSettings { settings: settings.clone() }).await?;
        self.admin.execute(AdminAction::ResumeRounds).await?;
        let (workload, node_count) = (self.workload.clone(), status.nodes.len());
        self.history.append(&Event::Started(Box::new(RunStart {
            workload,
            settings,
            node_count,
            time: get_unix_seconds(),
        })))
    }

    /// Returns the last version, once the run is complete and recorded.
    pub async fn observe_rounds(&self) -> anyhow::Result<Version> {
        let observation_times = Mutex::new(BTreeMap::new());
        tokio::select! {
            result = self.record_publications(&observation_times) => result,
            Err(error) = self.watch_versions(&observation_times) => Err(error),
            Err(error) = self.close_rounds() => Err(error),
        }
    }

    /// Does nothing but wait, so that the time of each publication is exact.
    async fn watch_versions(&self, observation_times: &Mutex<BTreeMap<u64, f64>>) -> anyhow::Result<Infallible> {
        let mut version = Version(0);
        loop {
            let round = version.get_next();
            let wait_limit =
                self.workload.get_round_duration() + self.workload.get_max_scripted_delay(round) + self.timeout;
            let Ok(result) = tokio::time::timeout(wait_limit, self.admin.wait_for_version(round)).await else {
                let problems = self.admin.get_status().await?.problems.join(" ");
                anyhow::bail!("round {round} was not published within {wait_limit:?}. {problems}");
            };
            version = result?.version;
            observation_times.lock().extend((round.0..=version.0).map(|version| (version, get_unix_seconds())));
            self.progress.record_publication(version);
        }
    }

    async fn record_publications(&self, observation_times: &Mutex<BTreeMap<u64, f64>>) -> anyhow::Result<Version> {
        let versions = stream::unfold(Version(0), async |version| {
            self.progress.wait_for_later_version(version).await.map(|_| (version.get_next(), version.get_next()))
        });
        let publications = versions.map(async |version| {
            let observed_at = observation_times.lock().remove(&version.0).context("the version was not observed")?;
            self.read_publication(version, observed_at).await
        });
        let record_publication = async |_, publication: Publication| {
            let version = publication.record.round;
            eprintln!("version {version} published with {} submissions", publication.record.contributions.len());
            self.history.append(&Event::Published(publication)).map(|()| version)
        };
        publications.buffered(MAX_CONCURRENT_PUBLICATIONS).try_fold(Version(0), record_publication).await
    }

    async fn read_publication(&self, version: Version, observed_at: f64) -> anyhow::Result<Publication> {
        let read_reports = async || {
            anyhow::Ok(self.admin.get_status().await?.nodes.into_iter().filter_map(|node| node.shard).collect())
        };
        let (record, stripe_hashes, node_chunk_bytes) = tokio::join!(
            self.admin.get_round_record(version),
            self.admin.get_stripe_hashes(version),
            measure_node_loads(version, read_reports)
        );
        let stripe_hashes = match stripe_hashes {
            Err(error) if error.get_api_code() == Some(ErrorCode::Released) => None,
            result => Some(result?),
        };
        Ok(Publication { record: record?, stripe_hashes, observed_at, node_chunk_bytes: node_chunk_bytes? })
    }

    /// A round after the workload's last holds deferred submissions only, and always closes early.
    async fn close_rounds(&self) -> anyhow::Result<Infallible> {
        let mut round = Version(0);
        loop {
            let previous_round = round;
            round = round.get_next();
            let plan = self.workload.rounds.get(previous_round.0 as usize);
            if !self.closes_early && plan.is_some_and(|plan| !plan.close_early) {
                continue;
            }
            let is_open = self.progress.wait_for_value(|progress| {
                let is_closable = progress.version >= previous_round
                    && progress.is_decided_through(round)
                    && progress.get_acknowledged_count(round) > 0;
                (is_closable || progress.closed_round >= round).then_some(progress.closed_round < round)
            });
            if is_open.await {
                self.admin.execute(AdminAction::CloseRound { round }).await?;
                self.progress.record_close(round);
            }
        }
    }

    /// Downloads the whole model, which shows that the cluster can serve the weights that no site asked for.
    pub async fn export_version(&self, version: Version) -> anyhow::Result<()> {
        let stripe_hashes = Arc::new(Mutex::new(BTreeMap::new()));
        let sink_hashes = stripe_hashes.clone();
        let sink = move |stripe: StripeIndex, weights: &[f32]| {
            let hash = Hash::compute(bytemuck::cast_slice(weights));
            sink_hashes.lock().insert(stripe, hash);
            Ok(())
        };
        self.admin.export_model(version, Arc::new(sink)).await?;
        let stripe_hashes: Vec<Hash> = stripe_hashes.lock().values().copied().collect();
        self.history.append(&Event::Exported { version, weights_digest: compute_version_hash(&stripe_hashes) })
    }
}
