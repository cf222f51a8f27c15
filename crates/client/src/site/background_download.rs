//! Downloads the rest of the synced version while the site trains, in steps that [`BackgroundPlan`] spreads over the round.
//!
//! Invariants:
//! - It changes nothing that the round reads: neither a synced stripe, nor the cached copy of another expert.
//! - No step starts during an upload, and a sync waits for at most one step.

use std::time::Duration;

use moefed_platform::process::{generate_random_u64, run_blocking};
use moefed_protocol::{Hash, StripeIndex, Version};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::downloader::{DownloadTotals, list_keys};
use super::stripe_downloads::Decoding;
use super::{Site, SyncOutcome};
use crate::Result;
use crate::budget::{ASSUMED_DOWNLINK_BYTES_PER_SECOND, BackgroundPlan};
use crate::weights::{StripeKey, collect_hashes};

/// A step consists of whole experts, and takes about this long. A shorter one would measure latency, not the link.
const STEP_SECONDS: f64 = 0.5;
const MAX_STEP_BYTES: f64 = 8e6;

#[derive(Default)]
struct Step {
    keys: Vec<StripeKey>,
    byte_count: f64,
}

impl Site {
    /// From now on, the cache keeps a version of which it holds every stripe until it holds a later one.
    pub fn keep_whole_version(&self) {
        self.downloader.cache.keep_whole_version();
    }

    /// Returns the newest version of which every stripe can be read. See [`Self::keep_whole_version`].
    pub async fn get_whole_version(&self) -> Result<Option<Version>> {
        Ok(self.downloader.cache.get_whole_version(&*self.get_layout().await?))
    }

    /// Returns a hash of the values that [`Self::export`], or without `version` [`Self::export_cached`], would give.
    /// It reads no file, and returns `None` if the cache lacks one of `stripes`.
    pub fn identify_stripes(&self, version: Option<Version>, stripes: &[StripeIndex]) -> Option<Hash> {
        let cache = &self.downloader.cache;
        let find_key =
            |stripe| version.map_or_else(|| cache.find_complete(stripe), |it| cache.get_readable_key(it, stripe));
        let checksums = stripes.iter().map(|stripe| Some(cache.get_checksum(find_key(*stripe)?)?.0));
        Some(Hash::compute(checksums.collect::<Option<Vec<_>>>()?.as_flattened()))
    }

    /// Adds every other expert to `version`, the synced version. It returns early at the plan's deadline, and once the
    /// site has seen a later version.
    pub async fn download_in_background(&self, version: Version, plan: BackgroundPlan) -> Result<SyncOutcome> {
        let (downloader, totals, started_at) = (&self.downloader, DownloadTotals::default(), Instant::now());
        let (layout, cache) = (self.get_layout().await?, downloader.cache.clone());
        if self.get_synced_version() != Some(version) || cache.get_whole_version(&layout) == Some(version) {
            return Ok(totals.into_outcome(version));
        }
        cache.pin_complete_copies();
        let manifest = self.downloader.fetch_manifest(version, None).await?;
        let format = self.get_synced_format();
        let mut keys = list_keys(&layout, collect_hashes(&layout, &manifest, None)?, format);
        keys.retain(|key| cache.get_synced_key(version, key.stripe).is_none());
        let get_group = |key: &StripeKey| layout.get_stripe(key.stripe).group;
        let mut groups = Vec::from_iter(keys.chunk_by(|left, right| get_group(left) == get_group(right)));
        // On a link that cannot carry all experts in a round, they take turns.
        let first_index = (version.0 as usize).wrapping_mul(0x9e37_79b9) % groups.len().max(1);
        groups.rotate_left(first_index);

        let rate = self.get_link_rates().downlink_bytes_per_second.unwrap_or(ASSUMED_DOWNLINK_BYTES_PER_SECOND);
        let mut steps = Vec::<Step>::new();
        for group in groups {
            if steps.last().is_none_or(|step| step.byte_count >= MAX_STEP_BYTES.min(STEP_SECONDS * rate)) {
                steps.push(Step::default());
            }
            let step = steps.last_mut().expect("a step was added");
            for key in group.iter().filter(|key| cache.get_verification(cache.resolve_key(**key)).is_none()) {
                step.byte_count += key.estimate_encoded_bytes(&layout, cache.find_held(*key).is_some()) as f64;
            }
            step.keys.extend(group);
        }
        let link_seconds = steps.iter().map(|step| step.byte_count).sum::<f64>() / rate;
        let phase = generate_random_u64() as f64 / u64::MAX as f64;
        let convert_time = |seconds: f64| started_at + Duration::from_secs_f64(seconds);
        let deadline = convert_time(plan.deadline_seconds);
        for (seconds, step) in plan.list_step_times(steps.len(), link_seconds, phase).into_iter().zip(steps) {
            if step.byte_count > 0.0 {
                sleep_until(convert_time(seconds)).await;
                if Instant::now() > deadline || timeout_at(deadline, self.submitter.uploads.closed()).await.is_err() {
                    break;
                }
            }
            let _download_guard = downloader.download_lock.lock().await;
            let is_current = self.rounds.get_high_water_mark() == version && self.get_synced_format() == format;
            if !is_current {
                break;
            }
            downloader.fetch_stripes(&layout, version, &step.keys, Decoding::OnUse, &totals).await?;
            cache.extend_synced_version(&step.keys);
        }
        run_blocking(move || cache.persist_synced_version()).await?;
        Ok(totals.into_outcome(version))
    }
}
