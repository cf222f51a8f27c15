//! The main loop of a site: wait for the round, sync, train, submit.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use moefed_client::budget::get_typical_delta_fraction;
use moefed_client::{ClientOptions, Event as ClientEvent, Observer, Site, SubmissionInput, load_site_config};
use moefed_platform::{HttpsOptions, HttpsTransport, Link, LinkShape, OsFileSystem};
use moefed_protocol::api::RoundInfo;
use moefed_protocol::privacy::{PrivacyConfig, PrivacyMode};
use moefed_protocol::{Encoding, ModelLayout, Receipt, Version};
use parking_lot::Mutex;

use super::process::read_cpu_wait_seconds;
use super::training::{TrainedDeltas, TrainingInput, generate_deltas};
use super::transport::{Exchange, PendingCrash, RecordingTransport};
use super::{SitePlan, SitePlanner, emit_event};
use crate::history::{Decision, PrepareRecord, SiteEvent, SubmissionKey, SyncRecord, get_unix_seconds};
use crate::synthetic::SyntheticGenerator;
use crate::workload::WorkloadSubmission;
use crate::zones::RemoteNodes;

#[derive(Default)]
struct TimingObserver {
    /// The awaited version, and when the client first learned of it or of a later one.
    version_seen_at: Mutex<(Version, Option<f64>)>,
    /// When the latest submission got its id.
    prepared_at: Mutex<Option<Instant>>,
    /// That of the latest submission, which is lossless if the cluster lacks the requested one.
    encoding: Mutex<Option<Encoding>>,
}

impl Observer for TimingObserver {
    fn observe(&self, event: &ClientEvent<'_>) {
        match event {
            ClientEvent::VersionSeen { version } => {
                let (awaited_version, seen_at) = &mut *self.version_seen_at.lock();
                if version >= awaited_version {
                    seen_at.get_or_insert_with(get_unix_seconds);
                }
            }
            ClientEvent::SubmissionPrepared { manifest, .. } => {
                *self.prepared_at.lock() = Some(Instant::now());
                *self.encoding.lock() = manifest.encoding;
            }
            _ => {}
        }
    }
}

pub(super) struct SimulatedSite<'a> {
    plan: &'a SitePlan,
    pub client: Site,
    layout: Arc<ModelLayout>,
    state_directory: PathBuf,
    pub transport: Arc<RecordingTransport>,
    observer: Arc<TimingObserver>,
    pub planner: Mutex<SitePlanner>,
}

impl<'a> SimulatedSite<'a> {
    pub async fn connect(plan: &'a SitePlan) -> anyhow::Result<Self> {
        let mut config = load_site_config(&plan.config_path)?;
        // The deltas are synthetic.
        config.privacy = PrivacyConfig { key_file: config.privacy.key_file, ..PrivacyMode::Public.into() };
        let shape = LinkShape {
            uplink_mbps: plan.link.uplink_mbps,
            downlink_mbps: plan.link.downlink_mbps,
            round_trip: Duration::from_secs_f64(plan.link.rtt_ms / 1000.0),
        };
        let RemoteNodes { api_addresses, extra_round_trip } = &plan.remote_nodes;
        let extra_round_trips = api_addresses.iter().map(|address| anyhow::Ok((address.parse()?, *extra_round_trip)));
        let link = Link::with_extra_round_trips(shape, extra_round_trips.collect::<Result<_, _>>()?);
        let ca_file = config.connection.ca_file.clone();
        let https = HttpsTransport::new(HttpsOptions { ca_file, link: Some(link.clone()), ..HttpsOptions::default() })?;
        let transport = Arc::new(RecordingTransport::new(https, link, api_addresses.clone()));
        let observer = Arc::new(TimingObserver::default());
        let options =
            ClientOptions { timeout: plan.timeout, observer: Some(observer.clone()), ..ClientOptions::default() };
        let state_directory = config.get_study_directory();
        let client = Site::open(config, options, Arc::new(OsFileSystem), transport.clone()).await?;
        let layout = client.get_layout().await?;
        let mut planner = SitePlanner::new(plan.model, plan.encoding);
        if plan.is_private {
            planner.enable_privacy(&layout);
            client.keep_whole_version();
            if plan.link.uplink_mbps.is_some() && client.get_link_rates().uplink_bytes_per_second.is_none() {
                client.measure_uplink().await?;
                transport.take_transferred_bytes();
            }
            planner.round = (&client.get_round().await?).into();
            planner.round.duration_seconds = plan.round_seconds;
            planner.planner.link_rates = client.get_link_rates();
        }
        let planner = planner.into();
        Ok(Self { plan, client, layout, state_directory, transport, observer, planner })
    }

    pub async fn run_submissions(&self) {
        let mut last_round = None;
        for (index, (round, submission)) in self.plan.submissions.iter().enumerate() {
            let key = SubmissionKey { round: *round, site: submission.site };
            *self.transport.exchange.lock() =
                Exchange { key, drops_acknowledgement: submission.drop_ack, ..Exchange::default() };
            let is_resuming = index == 0 && self.plan.is_resuming;
            let may_omit_experts = submission.crash.is_none() && !(index == 0 && self.plan.has_crashed);
            let result = if is_resuming {
                self.resume_submission().await
            } else {
                self.run_round(key, submission, may_omit_experts).await
            };
            self.transport.emit_transferred_bytes(key);
            match result {
                Ok(decision) => {
                    last_round = last_round.max(decision.receipt.round);
                    emit_event(key, SiteEvent::Decided(decision));
                }
                Err(error) => return emit_event(key, SiteEvent::Failed { message: format!("{error:#}") }),
            }
        }
        // The wait resends the chunks that the cluster loses. The observer reports a version that is not published.
        if let Some(round) = last_round {
            let timeout = self.plan.timeout + Duration::from_secs_f64(2.0 * self.plan.round_seconds);
            _ = tokio::time::timeout(timeout, self.client.wait_for_version(round)).await;
        }
    }

    async fn resume_submission(&self) -> anyhow::Result<Decision> {
        let started_at = Instant::now();
        let receipts = self.client.resume_submissions().await?;
        let receipt = receipts.into_iter().max_by_key(|receipt| receipt.base_version);
        Ok(self.create_decision(receipt.context("the spool holds no submission to resume")?, started_at, started_at))
    }

    async fn run_round(
        &self,
        key: SubmissionKey,
        submission: &WorkloadSubmission,
        may_omit_experts: bool,
    ) -> anyhow::Result<Decision> {
        let (sync, submission) = self.sync_weights(key, submission, may_omit_experts).await?;
        if self.plan.is_private {
            return self.run_private_round(key, &submission, sync).await;
        }
        let (training_started_at, base_version, downloaded_bytes) =
            (Instant::now(), sync.version, sync.downloaded_bytes);
        // Generating deltas at once would take the processors from the syncs of the other sites on this machine.
        let max_upload_bytes = self.plan.model.get_submission_bytes(submission.tokens.0.len()) as f64
            * get_typical_delta_fraction(self.plan.encoding);
        let plan_training = |upload_bytes| {
            self.plan_training(&submission, base_version, training_started_at, upload_bytes, downloaded_bytes)
        };
        let spare_duration = plan_training(max_upload_bytes as u64).0.saturating_duration_since(training_started_at);
        tokio::time::sleep((spare_duration / 4).min(Duration::from_secs_f64(self.plan.round_seconds / 10.0))).await;
        let deltas = self.train_experts(key, &submission, sync).await?;
        let encoding = self.plan.encoding;
        let delta_bytes = self.plan.model.get_submission_bytes(submission.tokens.0.len());
        let upload_bytes = deltas.estimated_encoded_bytes;
        self.planner.lock().planner.encoded_fractions = vec![(encoding, upload_bytes as f64 / delta_bytes as f64)];
        let (training_end, advance) = plan_training(upload_bytes);
        // A real site does this beside its training, so a slow answer must not prolong that.
        tokio::time::timeout_at(training_end.into(), self.client.maintain_spool()).await.unwrap_or(Ok(()))?;
        tokio::time::sleep_until(training_end.into()).await;
        let input =
            SubmissionInput { base_version, tokens: submission.tokens.clone(), encoding, deltas: Arc::new(deltas) };
        let decision = self.submit_deltas(key, &submission, input, None).await?;
        Ok(Decision { schedule_advance_seconds: advance.as_secs_f64(), ..decision })
    }

    /// Generates the deltas, and completes and records `sync`.
    pub(super) async fn train_experts(
        &self,
        key: SubmissionKey,
        submission: &WorkloadSubmission,
        mut sync: SyncRecord,
    ) -> anyhow::Result<TrainedDeltas> {
        let generation_started_at = Instant::now();
        let stripes = self.layout.list_submission_stripes(submission.tokens.iterate_experts());
        let delta_bytes = stripes.iter().map(|stripe| self.layout.get_stripe(*stripe).get_f32_bytes() as u64).sum();
        let (generator, encoding) = (SyntheticGenerator::new(self.plan.seed, self.plan.is_private), self.plan.encoding);
        let state_directory = &self.state_directory;
        let input = TrainingInput {
            generator,
            key,
            base_version: sync.version,
            stripes: &stripes,
            tokens: &submission.tokens,
            delta_bytes,
            encoding,
            state_directory,
            skips_shared: submission.skip_shared,
        };
        let deltas = generate_deltas(&self.client, input).await?;
        sync.weights_digest = deltas.weights_digest;
        sync.generation_seconds = generation_started_at.elapsed().as_secs_f64();
        emit_event(key, SiteEvent::Synced(sync));
        Ok(deltas)
    }

    /// Also returns `submission` with the experts that the planner selected. Leaves `weights_digest` and
    /// `generation_seconds` unset.
    async fn sync_weights(
        &self,
        key: SubmissionKey,
        submission: &WorkloadSubmission,
        may_omit_experts: bool,
    ) -> anyhow::Result<(SyncRecord, WorkloadSubmission)> {
        let min_version = Version(key.round.0 - 1);
        *self.observer.version_seen_at.lock() = (min_version, None);
        let requested_at = get_unix_seconds();
        let experts: BTreeSet<_> = submission.tokens.iterate_experts().collect();
        let mut record = None;
        let select_experts = |round: &RoundInfo| {
            let mut planner = self.planner.lock();
            planner.round = round.into();
            record = Some(planner.select_experts(&self.client, submission)).filter(|_| may_omit_experts);
            record.as_ref().map(|record| record.experts.clone())
        };
        let format = self.planner.lock().select_private_format().unwrap_or(self.plan.weights_format);
        let outcome = self.client.sync_selection(min_version, Some(&experts), format, select_experts).await?;
        let mut submission = submission.clone();
        if let Some(record) = record {
            submission.tokens = self.planner.lock().record_round(&submission.tokens, &record.experts);
            if record.experts != experts {
                emit_event(key, SiteEvent::Planned(record));
            }
        }
        let downloads = std::mem::take(&mut self.transport.exchange.lock().downloaded_bytes);
        let sync = SyncRecord {
            version: outcome.version,
            roundings: self.client.list_synced_roundings(),
            downloaded_bytes: downloads.values().sum(),
            downloaded_stripes: downloads.into_keys().collect(),
            requested_at,
            version_seen_at: self
                .observer
                .version_seen_at
                .lock()
                .1
                .context("the client synced without seeing a version")?,
            finished_at: get_unix_seconds(),
            ..SyncRecord::default()
        };
        Ok((sync, submission))
    }

    pub(super) fn get_deadline(&self, base_version: Version) -> Option<Instant> {
        Some(self.client.get_deadline(base_version)?.into_std() - Duration::from_secs_f64(self.plan.link.rtt_ms / 2e3))
    }

    /// Returns when the training ends, and how much earlier that is because of the cluster's schedule.
    fn plan_training(
        &self,
        submission: &WorkloadSubmission,
        base_version: Version,
        started_at: Instant,
        upload_bytes: u64,
        downloaded_bytes: u64,
    ) -> (Instant, Duration) {
        let training_end = self.get_training_end(submission, base_version, started_at, upload_bytes);
        let link_seconds = self.plan.link.get_transfer_seconds(upload_bytes, downloaded_bytes);
        let is_punctual = submission.is_punctual(self.plan.model, self.plan.round_seconds, link_seconds);
        let Some(deadline) = self.get_deadline(base_version).filter(|_| is_punctual) else {
            return (training_end, Duration::ZERO);
        };
        let [lead_seconds, window_seconds] =
            [training_end, started_at].map(|time| deadline.saturating_duration_since(time).as_secs_f64());
        let start = self.planner.lock().plan_upload_start(submission, lead_seconds, window_seconds);
        let training_end = deadline - Duration::from_secs_f64(start.lead_seconds);
        (training_end, Duration::from_secs_f64(start.advance_seconds).saturating_sub(training_end.elapsed()))
    }

    /// Returns when the workload ends the training, without the planner.
    fn get_training_end(
        &self,
        submission: &WorkloadSubmission,
        base_version: Version,
        started_at: Instant,
        upload_bytes: u64,
    ) -> Instant {
        let Some(margin_seconds) = submission.finish_before_close_seconds else {
            return started_at + Duration::from_secs_f64(submission.train_seconds.unwrap_or(0.0));
        };
        let window = self.get_deadline(base_version).unwrap_or(started_at).saturating_duration_since(started_at);
        let upload_seconds = self.plan.link.get_transfer_seconds(upload_bytes, 0);
        started_at + Duration::from_secs_f64((window.as_secs_f64() - margin_seconds - upload_seconds).max(0.0))
    }

    /// A private step is encoded at once, and uploaded at `release_at`.
    pub(super) async fn submit_deltas(
        &self,
        key: SubmissionKey,
        submission: &WorkloadSubmission,
        input: SubmissionInput,
        release_at: Option<Instant>,
    ) -> anyhow::Result<Decision> {
        let (base_version, requested_encoding) = (input.base_version, input.encoding);
        let deltas = input.deltas.clone();
        let delta_bytes = self.plan.model.get_submission_bytes(submission.tokens.0.len());
        {
            let mut exchange = self.transport.exchange.lock();
            (exchange.upload_started_at, exchange.commit_sent_at) = (None, None);
        }
        *self.observer.prepared_at.lock() = None;
        let (mut started_at, initial_cpu_wait_seconds) = (Instant::now(), read_cpu_wait_seconds());
        let prepared = match submission.crash.is_some() {
            _ if self.plan.is_private => self.prepare_private_step(input).await?,
            // The restarted process has no deltas, so the crash must find a complete spool at any link rate.
            true => self.client.prepare(input).await?,
            false => self.client.prepare_and_start_upload(input).await?,
        };
        let mut prepared_at = self.observer.prepared_at.lock().unwrap_or_else(Instant::now);
        // Releasing a gigabyte on this thread would stop the link.
        tokio::task::spawn_blocking(move || drop(deltas));
        let encoding = self.observer.encoding.lock().unwrap_or(requested_encoding);
        let (submission_id, encoded_bytes) = (prepared.get_id(), prepared.get_encoded_bytes());
        emit_event(key, SiteEvent::Prepared(PrepareRecord { submission_id, base_version, encoding, encoded_bytes }));
        let encoded_expert_bytes = self.plan.model.expert_bytes as f64 * encoded_bytes as f64 / delta_bytes as f64;
        self.transport.exchange.lock().crash = submission.crash.map(|crash| PendingCrash {
            remaining_bytes: encoded_bytes.min((f64::from(crash.after_deltas) * encoded_expert_bytes) as u64),
            loses_state: crash.lose_state,
        });
        if let Some(release_at) = release_at {
            let wait_duration = release_at.saturating_duration_since(prepared_at);
            tokio::time::sleep_until(release_at.into()).await;
            (started_at, prepared_at) = (started_at + wait_duration, prepared_at + wait_duration);
        }
        let receipt = self.client.upload_and_commit(prepared).await?;
        let cpu_wait_seconds = read_cpu_wait_seconds() - initial_cpu_wait_seconds;
        Ok(Decision { cpu_wait_seconds, ..self.create_decision(receipt, started_at, prepared_at) })
    }

    fn create_decision(&self, receipt: Receipt, started_at: Instant, prepared_at: Instant) -> Decision {
        let decided_at = Instant::now();
        let exchange = self.transport.exchange.lock();
        let upload_started_at = exchange.upload_started_at.unwrap_or(decided_at);
        // After the first early chunk, the encoding and the begin are part of the upload, and so is any idle time in them.
        let prepared_at = prepared_at.min(upload_started_at);
        let commit_sent_at = exchange.commit_sent_at.unwrap_or(decided_at).max(upload_started_at);
        Decision {
            receipt,
            encode_seconds: (prepared_at - started_at).as_secs_f64(),
            begin_seconds: (upload_started_at - prepared_at).as_secs_f64(),
            upload_seconds: (commit_sent_at - upload_started_at).as_secs_f64(),
            commit_seconds: (decided_at - commit_sent_at).as_secs_f64(),
            cpu_wait_seconds: 0.0,
            schedule_advance_seconds: 0.0,
            decided_at: get_unix_seconds(),
        }
    }
}
