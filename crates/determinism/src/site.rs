//! A site's training loop on the real client: sync, train, submit. It checks P4 and P6 as it goes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use moefed_client::{ClientError, ClientOptions, Event, Observer, Site, SubmissionInput, list_model_stripes};
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::{Encoding, ExpertIndex, Hash, Receipt, StripeIndex, TokenCounts, Version};
use moefed_test_cluster::build_site_config;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::history::{Input, SyncRecord};
use crate::mistakes::{alter_deltas, is_caused_by_mistake};
use crate::model::{EXPERT_COUNT, Parameters, compute_values_hash};
use crate::request_monitor::create_transport;
use crate::study::Study;
use crate::world::{Variant, World};

/// Runs each site of `study` until a submission that it began after the faults stopped is acknowledged.
pub fn start_sites(world: &Arc<World>, study: &Arc<Study>) -> Vec<JoinHandle<()>> {
    study.site_indexes.iter().map(|index| start_site(world, study, *index)).collect()
}

fn start_site(world: &Arc<World>, study: &Arc<Study>, index: usize) -> JoinHandle<()> {
    let trainer = Arc::new(Trainer { world: world.clone(), study: study.clone(), index, state: Mutex::default() });
    world.main_process.spawn(async move {
        trainer.study.wait_until_created().await;
        trainer.world.sites[index]
            .supervise(&trainer.world, trainer.study.index, || trainer.clone().run_process().boxed())
            .await;
    })
}

struct Trainer {
    world: Arc<World>,
    study: Arc<Study>,
    index: usize,
    state: Mutex<TrainerState>,
}

/// What the test remembers across the site's crashes.
#[derive(Default)]
struct TrainerState {
    inputs: Vec<Input>,
    /// Whether the last input lacks a receipt.
    is_interrupted: bool,
    /// The stripes of the sync in progress.
    selected_stripes: Vec<StripeIndex>,
    /// What completed syncs have left in the cache, since the machine's loss number `data_loss_count`.
    cached_hashes: BTreeMap<StripeIndex, Hash>,
    data_loss_count: u64,
}

impl Observer for Trainer {
    fn observe(&self, event: &Event<'_>) {
        match event {
            Event::StripeDownloaded { stripe, hash, .. } => {
                let mut state = self.state.lock();
                if state.cached_hashes.remove(stripe) == Some(*hash) || !state.selected_stripes.contains(stripe) {
                    self.world.report_study_violation(
                        &self.study,
                        format!("P6: {} had no need for stripe {stripe}", self.get_name()),
                    );
                }
            }
            Event::SubmissionDecided { receipt } => self.world.record_receipt(&self.study, receipt),
            _ => {}
        }
    }
}

impl Trainer {
    fn get_name(&self) -> &str {
        &self.world.sites[self.index].host
    }

    async fn run_process(self: Arc<Self>) {
        let (world, machine) = (&self.world, &self.world.sites[self.index]);
        let data_loss_count = machine.state.lock().data_loss_count;
        if std::mem::replace(&mut self.state.lock().data_loss_count, data_loss_count) != data_loss_count {
            self.state.lock().cached_hashes.clear();
        }
        let config = build_site_config(&machine.host, world.build_connection_config());
        let config = SiteConfig { study: Some(self.study.name.into()), ..config };
        let timeout = Duration::from_secs(world.choose_item(&[3, 600]));
        // Every second site treats its inputs as large, and uploads them while it fills the spool.
        let max_single_pass_bytes = if self.index.is_multiple_of(2) { u64::MAX } else { 0 };
        let observer = Some(self.clone() as _);
        let options = ClientOptions { timeout, observer, max_single_pass_bytes, ..ClientOptions::default() };
        let run = async {
            let site =
                Site::open(config, options, machine.disk.clone(), create_transport(world, &machine.host)).await?;
            loop {
                match self.run_rounds(&site).await {
                    Err(ClientError::Unavailable { .. }) => world.count_event("site timeout"),
                    Err(ClientError::StudyFinished(_)) if world.variant == Variant::Mistakes => {
                        world.count_event("loop ended by a finish");
                        sleep(self.study.settings.round_duration).await;
                    }
                    result => return result,
                }
            }
        };
        if let Err(error) = run.await {
            world.report_study_violation(&self.study, format!("{} failed: {error}", machine.host));
        }
    }

    async fn run_rounds(&self, site: &Site) -> Result<(), ClientError> {
        let (world, simulation) = (&self.world, &self.world.simulation);
        let interrupted_input =
            Some(self.state.lock()).and_then(|state| state.inputs.last().filter(|_| state.is_interrupted).cloned());
        // After a crash a site runs the same command again, resumes its spool, or just trains again.
        match (simulation.choose_index(3), interrupted_input) {
            (0, Some(input)) => drop(self.submit_input(site, input).await?),
            (1, _) => drop(site.resume_submissions().await?),
            _ => {}
        }
        let mut minimum = Version(0);
        loop {
            let experts: BTreeSet<_> =
                (0..2).map(|_| ExpertIndex(simulation.choose_index(EXPERT_COUNT) as u32)).collect();
            let version = self.sync_experts(site, minimum, &experts).await?;
            let have_faults_stopped = *world.have_faults_stopped.borrow();
            let mut base_version = version;
            if !have_faults_stopped {
                let round_count = world.choose_item(&[0, 1, 1, 1, 3]);
                sleep(simulation.choose_duration(self.study.settings.round_duration * round_count)).await;
                if simulation.choose_bool(0.05) {
                    base_version = version.get_next();
                }
            }
            let receipt = self.submit_input(site, self.create_input(site, base_version, experts)).await?;
            if have_faults_stopped && receipt.round.is_some() {
                return Ok(());
            }
            if receipt.round.is_some() || receipt.original.is_some() || is_caused_by_mistake(&receipt) {
                minimum = base_version.get_next();
            }
            if simulation.choose_bool(0.15) {
                let earlier_input = world.choose_item(&self.state.lock().inputs);
                self.submit_input(site, earlier_input).await?;
            }
        }
    }

    async fn sync_experts(
        &self,
        site: &Site,
        minimum: Version,
        experts: &BTreeSet<ExpertIndex>,
    ) -> Result<Version, ClientError> {
        let stripes = list_model_stripes(&*site.get_layout().await?, Some(experts));
        self.state.lock().selected_stripes = stripes.clone();
        let highest_version = self.study.history.lock().highest_version;
        let format = if self.choose_quantization() { WeightsFormat::Quantized } else { WeightsFormat::F32 };
        let version = site.sync_in_format(minimum, Some(experts), format).await?.version;
        let roundings = if format == WeightsFormat::F32 { Default::default() } else { site.list_synced_roundings() };
        roundings.iter().for_each(|_| self.world.count_event("quantized copy"));
        self.world.record_latest_version(&self.study, self.get_name(), version, highest_version.max(minimum));
        let mut hashes = BTreeMap::new();
        for stripe in stripes {
            hashes.insert(stripe, compute_values_hash(&site.read_stripe(version, stripe).await?));
        }
        self.state.lock().cached_hashes.extend(&hashes);
        self.study.history.lock().syncs.push(SyncRecord { site: self.get_name().into(), version, hashes, roundings });
        Ok(version)
    }

    fn choose_quantization(&self) -> bool {
        self.world.variant == Variant::Quantization && self.world.simulation.choose_bool(0.7)
    }

    fn create_input(&self, site: &Site, base_version: Version, experts: BTreeSet<ExpertIndex>) -> Input {
        let (world, simulation) = (&self.world, &self.world.simulation);
        let encoding = world.choose_item(&[Encoding::Lossless, Encoding::Lossless, Encoding::Raw, Encoding::Bf16]);
        let mut state = self.state.lock();
        // The low bits number the inputs.
        let input_number = self.study.history.lock().inputs.len() + 1;
        let choose_count = || (simulation.choose_index(1 << 10) << 12 | input_number) as u32;
        let tokens = TokenCounts(experts.into_iter().map(|expert| (expert, choose_count())).collect());
        let (encoding, deltas) = match self.choose_quantization() {
            true => (Encoding::Quantized, Parameters::generate_levels(simulation)),
            false => (encoding, Parameters::generate(simulation, 0.001, encoding == Encoding::Bf16)),
        };
        let deltas = match world.variant {
            Variant::Mistakes => alter_deltas(world, self.index, site.get_last_round(), &deltas),
            _ => deltas,
        };
        let input = Input { site: self.get_name().into(), base_version, tokens, encoding, deltas };
        state.inputs.push(input.clone());
        state.is_interrupted = true;
        self.study.history.lock().inputs.push(input.clone());
        input
    }

    async fn submit_input(&self, site: &Site, input: Input) -> Result<Receipt, ClientError> {
        let Input { base_version, tokens, encoding, deltas, .. } = input;
        let receipt = site.submit(SubmissionInput { base_version, tokens, encoding, deltas: Arc::new(deltas) }).await?;
        self.state.lock().is_interrupted = false;
        self.world.record_receipt(&self.study, &receipt);
        Ok(receipt)
    }
}
