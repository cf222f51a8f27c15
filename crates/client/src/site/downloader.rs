//! Downloads: brings the cache to one version, and reads that version back.
//!
//! Only stripes whose hash the cache lacks are fetched. The synced version changes after all of them have arrived, and
//! never to a version below the high-water mark. `download_lock` is held from the comparison to the switch.

use std::collections::BTreeSet;
use std::sync::Arc;

use moefed_platform::process::{run_blocking, run_compute, spawn};
use moefed_protocol::api::{RoundInfo, Roundings, VersionManifest, WeightsFormat};
use moefed_protocol::{ErrorCode, ExpertIndex, FeatureLevel, Group, ModelLayout, StripeIndex, Version};
use parking_lot::Mutex;
use serde::Serialize;

use super::cache::WeightsCache;
use super::link_rates::persist_rates;
use super::round_watcher::RoundWatcher;
use super::state_directory::StateDirectory;
use super::stripe_downloads::Decoding;
use crate::connection::{Connection, Direction};
use crate::stripe_io::map_stripes;
use crate::weights::{
    HeldManifest, StripeHashes, StripeKey, collect_hashes, fetch_manifest, hold_version_during, list_model_stripes,
};
use crate::{ClientError, Event, Result, StripeSink};

const MAX_CONCURRENT_DECODES: usize = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SyncOutcome {
    pub version: Version,
    /// The experts of which any stripe was downloaded, in order.
    pub downloaded_experts: Vec<ExpertIndex>,
    /// The encoded bytes of all downloaded stripes, including the gate's.
    pub downloaded_bytes: u64,
}

#[derive(Clone, Copy)]
struct SyncRequest<'a> {
    minimum: Version,
    experts: Option<&'a BTreeSet<ExpertIndex>>,
    format: WeightsFormat,
    decoding: Decoding,
}

/// What one call has downloaded, across restarts.
#[derive(Default)]
pub(super) struct DownloadTotals(Mutex<(BTreeSet<ExpertIndex>, u64)>);

impl DownloadTotals {
    fn add_stripe(&self, group: Group, byte_count: u64) {
        let mut totals = self.0.lock();
        totals.1 += byte_count;
        if let Group::Expert(expert) = group {
            totals.0.insert(expert);
        }
    }

    pub fn into_outcome(self, version: Version) -> SyncOutcome {
        let (experts, downloaded_bytes) = self.0.into_inner();
        SyncOutcome { version, downloaded_experts: experts.into_iter().collect(), downloaded_bytes }
    }
}

/// Returns whether every node of the cluster knows the quantized encodings, and logs a warning if not.
pub(super) fn check_quantization_support(feature_level: FeatureLevel) -> bool {
    let is_supported = feature_level >= FeatureLevel::V2;
    if !is_supported {
        tracing::warn!("transfers are lossless instead of quantized until every node is upgraded to feature level 2");
    }
    is_supported
}

fn select_format(requested: WeightsFormat, round: &RoundInfo) -> WeightsFormat {
    if requested == WeightsFormat::Quantized && !check_quantization_support(round.get_feature_level()) {
        WeightsFormat::F32
    } else {
        requested
    }
}

pub(super) fn list_keys(layout: &ModelLayout, hashes: StripeHashes, format: WeightsFormat) -> Vec<StripeKey> {
    hashes.into_iter().map(|(stripe, hash)| StripeKey::new(layout, stripe, hash, format)).collect()
}

pub(super) struct Downloader {
    pub connection: Arc<Connection>,
    directory: StateDirectory,
    study_directory: StateDirectory,
    pub rounds: Arc<RoundWatcher>,
    pub cache: Arc<WeightsCache>,
    pub download_lock: tokio::sync::Mutex<()>,
    /// Bounds the memory of downloaded stripes that are being decoded.
    pub decode_permits: tokio::sync::Semaphore,
}

impl Downloader {
    pub fn open(
        connection: Arc<Connection>,
        directory: StateDirectory,
        study_directory: StateDirectory,
        rounds: Arc<RoundWatcher>,
    ) -> Result<Self> {
        let cache = Arc::new(WeightsCache::open(study_directory.clone())?);
        let decode_permits = tokio::sync::Semaphore::new(MAX_CONCURRENT_DECODES);
        Ok(Self {
            connection,
            directory,
            study_directory,
            rounds,
            cache,
            download_lock: Default::default(),
            decode_permits,
        })
    }

    /// `maintain` runs while the site waits for the version, and beside its download.
    pub async fn sync_selection<M: Future<Output = ()>>(
        &self,
        minimum: Version,
        experts: Option<&BTreeSet<ExpertIndex>>,
        format: WeightsFormat,
        select_experts: impl FnMut(&RoundInfo) -> Option<BTreeSet<ExpertIndex>>,
        maintain: impl Fn(RoundInfo) -> M,
    ) -> Result<SyncOutcome> {
        let request = SyncRequest { minimum, experts, format, decoding: Decoding::AtOnce };
        let totals = DownloadTotals::default();
        let version = self.sync_version(request, select_experts, maintain, &totals).await?;
        Ok(totals.into_outcome(version))
    }

    /// Decodes each stripe once, for its verification and for `sink`. A damaged one causes an ordinary sync and export.
    pub async fn sync_and_export<M: Future<Output = ()>>(
        &self,
        minimum: Version,
        experts: Option<&BTreeSet<ExpertIndex>>,
        sink: Arc<dyn StripeSink>,
        maintain: impl Fn(RoundInfo) -> M,
    ) -> Result<SyncOutcome> {
        let (format, totals) = (self.connection.options.weights_format, DownloadTotals::default());
        let request = SyncRequest { minimum, experts, format, decoding: Decoding::InExport };
        let mut version = self.sync_version(request, |_| None, &maintain, &totals).await?;
        let layout = self.rounds.get_layout().await?;
        let stripes = list_model_stripes(&layout, experts);
        let export_if_valid = |stripe| {
            let (cache, layout, sink) = (self.cache.clone(), layout.clone(), sink.clone());
            run_compute(move || {
                let weights = cache.get_readable_key(version, stripe).and_then(|key| cache.read_stripe(&layout, key));
                weights
                    .map_or(Ok(false), |it| sink.write_stripe(stripe, &it).map(|()| true))
                    .map_err(ClientError::Output)
            })
        };
        if map_stripes(&layout, stripes.clone(), export_if_valid).await?.contains(&false) {
            let request = SyncRequest { decoding: Decoding::AtOnce, ..request };
            version = self.sync_version(request, |_| None, maintain, &totals).await?;
            self.export(version, stripes, sink).await?;
        }
        Ok(totals.into_outcome(version))
    }

    async fn sync_version<M: Future<Output = ()>>(
        &self,
        SyncRequest { minimum, experts, format, decoding }: SyncRequest<'_>,
        mut select_experts: impl FnMut(&RoundInfo) -> Option<BTreeSet<ExpertIndex>>,
        maintain: impl Fn(RoundInfo) -> M,
        totals: &DownloadTotals,
    ) -> Result<Version> {
        let mut released_version = None;
        loop {
            let (layout, manifest) = tokio::try_join!(biased; self.prepare_download(experts), self.poll_manifest(minimum, experts, &maintain))?;
            let (version, format) = (manifest.version, select_format(format, &manifest.round));
            let selection = select_experts(&manifest.round);
            let keys = list_keys(&layout, collect_hashes(&layout, &manifest, selection.as_ref().or(experts))?, format);
            let download = async {
                let _download_guard = self.download_lock.lock().await;
                if version < self.rounds.get_high_water_mark() {
                    return Ok(false);
                }
                self.announce_download(version, &keys);
                let fetch = self.fetch_stripes(&layout, version, &keys, decoding, totals);
                tokio::try_join!(biased; fetch, self.rounds.persist_high_water_mark())?;
                self.switch_version(&layout, version, format, keys.clone()).await.map(|()| true)
            };
            match tokio::join!(biased; download, maintain(manifest.round)).0 {
                Ok(true) => return Ok(version),
                Ok(false) => {}
                Err(error) if error.get_api_code() == Some(ErrorCode::Released) && released_version < Some(version) => {
                    released_version = Some(version);
                    tracing::warn!(%version, "the version was released during its download; continuing at the latest");
                }
                Err(error) if self.cache.evict_if_disk_full(&error, keys.clone()).await => {}
                Err(error) => return Err(error),
            }
        }
    }

    pub async fn fetch_experts(&self, version: Version, experts: &BTreeSet<ExpertIndex>) -> Result<SyncOutcome> {
        let (layout, totals) = (self.prepare_download(Some(experts)).await?, DownloadTotals::default());
        let _download_guard = self.download_lock.lock().await;
        if self.get_synced_version() != Some(version) {
            return Err(self.build_unsynced_error(version, "further experts"));
        }
        let stripes = list_model_stripes(&layout, Some(experts)).into_iter();
        let hashes =
            match stripes.map(|stripe| Some((stripe, self.cache.get_synced_key(version, stripe)?.hash))).collect() {
                Some(hashes) => hashes,
                None => {
                    let manifest = self.fetch_manifest(version, Some(experts)).await?;
                    collect_hashes(&layout, &manifest, Some(experts))?
                }
            };
        let format = self.get_synced_format();
        let keys = list_keys(&layout, hashes, format);
        self.announce_download(version, &keys);
        self.fetch_stripes(&layout, version, &keys, Decoding::AtOnce, &totals).await?;
        self.switch_version(&layout, version, format, keys).await?;
        Ok(totals.into_outcome(version))
    }

    pub fn get_synced_version(&self) -> Option<Version> {
        self.cache.get_synced_version()
    }

    pub fn get_synced_format(&self) -> WeightsFormat {
        self.cache.get_synced_format().unwrap_or(self.connection.options.weights_format)
    }

    pub fn list_synced_roundings(&self) -> Roundings {
        self.cache.list_synced_roundings()
    }

    pub async fn read_stripe(&self, version: Version, stripe: StripeIndex) -> Result<Vec<f32>> {
        let layout = self.rounds.get_layout().await?;
        if let Some(weights) = self.read_cached(&layout, self.get_readable_key(version, stripe)?).await {
            return Ok(weights);
        }
        let _download_guard = self.download_lock.lock().await;
        let key = self.get_readable_key(version, stripe)?;
        self.download_stripe(&layout, version, key).await
    }

    pub fn read_cached_stripe(&self, layout: &ModelLayout, version: Version, stripe: StripeIndex) -> Option<Vec<f32>> {
        self.cache.read_stripe(layout, self.get_readable_key(version, stripe).ok()?)
    }

    pub async fn export(&self, version: Version, stripes: Vec<StripeIndex>, sink: Arc<dyn StripeSink>) -> Result<()> {
        let export_stripe = |stripe| {
            let sink = sink.clone();
            async move {
                let weights = self.read_stripe(version, stripe).await?;
                run_compute(move || sink.write_stripe(stripe, &weights)).await.map_err(ClientError::Output)
            }
        };
        map_stripes(&*self.rounds.get_layout().await?, stripes, export_stripe).await.map(drop)
    }

    fn get_readable_key(&self, version: Version, stripe: StripeIndex) -> Result<StripeKey> {
        let key = self.cache.get_readable_key(version, stripe);
        key.ok_or_else(|| self.build_unsynced_error(version, &format!("stripe {stripe}")))
    }

    fn build_unsynced_error(&self, version: Version, subject: &str) -> ClientError {
        let cause = match self.get_synced_version() {
            Some(synced) if synced == version => "the sync did not select it".into(),
            Some(synced) => format!("the synced version is {synced}"),
            None => "this site has not synced".into(),
        };
        ClientError::InvalidInput(format!("cannot read {subject} of version {version}: {cause}"))
    }

    /// Checks `experts` and starts to open the connections that their stripes need.
    async fn prepare_download(&self, experts: Option<&BTreeSet<ExpertIndex>>) -> Result<Arc<ModelLayout>> {
        let layout = self.rounds.get_layout().await?;
        if let Some(expert) = experts.and_then(BTreeSet::last) {
            layout.check_expert(*expert).map_err(|error| ClientError::InvalidInput(error.message))?;
        }
        self.connection.start_connecting(&list_model_stripes(&layout, experts));
        Ok(layout)
    }

    async fn find_held_manifest(&self, experts: Option<&BTreeSet<ExpertIndex>>) -> Result<Option<HeldManifest>> {
        // A first sync fetches the layout and the manifest at the same time.
        if self.get_synced_version().is_none() {
            return Ok(None);
        }
        let layout = self.rounds.get_layout().await?;
        let held = self.cache.find_version_hashes(&list_model_stripes(&layout, experts));
        Ok(held.map(|(version, hashes)| HeldManifest { layout, version, hashes }))
    }

    pub async fn fetch_manifest(
        &self,
        version: Version,
        experts: Option<&BTreeSet<ExpertIndex>>,
    ) -> Result<VersionManifest> {
        let held = self.find_held_manifest(experts).await?;
        fetch_manifest(&self.connection, Some(version), None, experts, held.as_ref()).await
    }

    async fn poll_manifest<M: Future<Output = ()>>(
        &self,
        minimum: Version,
        experts: Option<&BTreeSet<ExpertIndex>>,
        maintain: impl Fn(RoundInfo) -> M,
    ) -> Result<VersionManifest> {
        let held = self.find_held_manifest(experts).await?;
        let poll = |minimum| fetch_manifest(&self.connection, None, minimum, experts, held.as_ref());
        self.rounds.poll_until(minimum, poll, |manifest| &manifest.round, maintain).await
    }

    async fn switch_version(
        &self,
        layout: &Arc<ModelLayout>,
        version: Version,
        format: WeightsFormat,
        keys: Vec<StripeKey>,
    ) -> Result<()> {
        let (cache, layout, directory) = (self.cache.clone(), layout.clone(), self.study_directory.clone());
        let obsolete_files = run_blocking(move || cache.switch_version(&layout, version, format, &keys)).await?;
        spawn(run_blocking(move || obsolete_files.iter().for_each(|name| directory.remove_file(name))));
        Ok(())
    }

    pub(super) async fn read_cached(&self, layout: &Arc<ModelLayout>, key: StripeKey) -> Option<Vec<f32>> {
        let (cache, layout) = (self.cache.clone(), layout.clone());
        run_compute(move || cache.read_stripe(&layout, key)).await
    }

    fn announce_download(&self, version: Version, keys: &[StripeKey]) {
        let is_missing = |key: &&StripeKey| self.cache.get_verification(self.cache.resolve_key(**key)).is_none();
        if let stripe_count @ 1.. = keys.iter().filter(is_missing).count() {
            self.connection.emit_event(Event::DownloadStarted { version, stripe_count });
        }
    }

    /// Ensures that the cache holds `keys`. Files of an earlier run are verified while the missing stripes arrive.
    pub(super) async fn fetch_stripes(
        &self,
        layout: &Arc<ModelLayout>,
        version: Version,
        keys: &[StripeKey],
        decoding: Decoding,
        totals: &DownloadTotals,
    ) -> Result<()> {
        let select_keys = |verification: Option<bool>| -> Vec<_> {
            let keys = keys.iter().map(|key| self.cache.resolve_key(*key));
            keys.filter(|key| self.cache.get_verification(*key) == verification).collect()
        };
        let download_missing = || self.download_stripes(layout, version, select_keys(None), decoding, totals);
        if decoding == Decoding::InExport {
            return download_missing().await;
        }
        let verify = map_stripes(layout, select_keys(Some(false)), |key| {
            let read = self.read_cached(layout, key);
            async move { Ok(read.await.is_some()) }
        });
        let ((), validities) = tokio::try_join!(biased; download_missing(), verify)?;
        if validities.contains(&false) {
            download_missing().await?;
        }
        Ok(())
    }

    async fn download_stripes(
        &self,
        layout: &Arc<ModelLayout>,
        version: Version,
        mut keys: Vec<StripeKey>,
        decoding: Decoding,
        totals: &DownloadTotals,
    ) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        // Stripes that change in every round come last, so that a download that outlasts its version keeps the most.
        keys.sort_by_cached_key(|key| {
            (layout.get_stripe(key.stripe).group == Group::Gate, self.cache.find_held(*key).is_some())
        });
        let items = self.batch_stripes(layout, keys);
        let transfer = |keys: Vec<StripeKey>| async move {
            let byte_counts = self.download_batch(layout, version, &keys, decoding).await?;
            for (key, byte_count) in keys.iter().zip(&byte_counts) {
                totals.add_stripe(layout.get_stripe(key.stripe).group, *byte_count);
            }
            Ok(byte_counts.iter().sum())
        };
        let download = self.connection.run_transfers(Direction::Download, items, transfer);
        hold_version_during(&self.connection, version, download).await?;
        persist_rates(&self.directory, &self.connection).await;
        Ok(())
    }
}
