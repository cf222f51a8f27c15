//! Frees disk space when its lack blocks submissions or a publication. Only a publication would otherwise free any.
//!
//! Each step releases half of the old versions and either old rounds or stalled uploads. The next follows only if
//! writes or begins still fail after its deletion.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::{Ledger, Operation};
use moefed_platform::process::generate_random_u64;
use moefed_protocol::{NodeId, Version};
use tokio::time::{Instant, sleep};

use super::Controller;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const DELETION_DELAY: Duration = Duration::from_secs(1);
/// Pending submissions whose writes fail are evicted after no node has stored anything for this long.
const FAILED_UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// Those that only reserve space are evicted after one `round_duration` within these bounds, because a chunk on a slow
/// link is indistinguishable from an abandoned upload.
const MIN_IDLE_UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_IDLE_UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// One in this many pending submissions survives an eviction. The store compacts only segments of which less than a
/// third is live, and concurrent uploads share their segments.
const SURVIVOR_DIVISOR: usize = 4;
/// The store deletes whole segments, and fills two of 64 MiB at a time. Releasing fewer chunk bytes may free nothing.
const MIN_RELEASED_BYTES: u64 = 192 << 20;

struct DiskSample {
    stored_bytes: u64,
    /// The chunk bytes of the largest retained round.
    round_bytes: u64,
    disk_full_count: u64,
    has_refused_begin: bool,
}

fn choose_versions(ledger: &Ledger) -> Option<Operation> {
    let versions = Some(ledger.list_releasable_versions()).filter(|versions| !versions.is_empty())?;
    tracing::warn!(?versions, "the disks are full: releasing unpinned old versions");
    Some(Operation::ReleaseVersions(versions))
}

/// Returns what yields next. `may_evict` says that the pending submissions make no progress.
fn choose_releases(ledger: &Ledger, round_bytes: u64, may_evict: bool) -> Vec<Operation> {
    if let Some(Version(oldest)) = ledger.find_releasable_round() {
        let further_count = (MIN_RELEASED_BYTES / round_bytes.max(1)).min((ledger.get_latest_version().0 - oldest) / 2);
        let rounds = oldest..=oldest + further_count;
        tracing::warn!(?rounds, "the disks are full: releasing the chunks of published rounds ahead of retention");
        return rounds.map(|round| Operation::ReleaseRound { round: Version(round) }).collect();
    }
    let mut ids = ledger.list_evictable_submissions();
    if ids.is_empty() || !may_evict {
        return Vec::new();
    }
    // The survivors are random, because they may be the abandoned ones.
    ids.sort_by_cached_key(|_| generate_random_u64());
    ids.drain(..ids.len() / SURVIVOR_DIVISOR);
    tracing::warn!(
        submission_count = ids.len(),
        "the disks are full: evicting stalled uploads, which must begin again"
    );
    vec![Operation::EvictSubmissions(ids)]
}

impl Controller {
    pub(super) async fn run_disk_space(self: Arc<Self>) {
        loop {
            self.wait_until_leader().await;
            // Failures before the nodes have begun to delete what a step or a publication released do not count.
            sleep(DELETION_DELAY).await;
            self.monitor_disks().await;
        }
    }

    /// Returns after one step, after a publication, or when this node no longer leads.
    async fn monitor_disks(&self) {
        let ledger = &self.context.ledger;
        let (mut samples, mut changed_at) = (self.sample_disks(), Instant::now());
        let version = ledger.read(Ledger::get_latest_version);
        loop {
            sleep(CHECK_INTERVAL).await;
            if !self.is_leader() || ledger.read(Ledger::get_latest_version) != version {
                return;
            }
            let previous_samples = std::mem::replace(&mut samples, self.sample_disks());
            let iterate_changes = || samples.iter().filter_map(|(node, new)| Some((previous_samples.get(node)?, new)));
            if iterate_changes().any(|(old, new)| new.stored_bytes != old.stored_bytes) {
                changed_at = Instant::now();
            }
            let is_deleting = iterate_changes().any(|(old, new)| new.stored_bytes < old.stored_bytes);
            let is_publishing =
                ledger.read(Ledger::get_closing_round).is_some() && self.publication_delay.lock().is_none();
            let upload_timeout = if is_deleting || is_publishing {
                continue;
            } else if self.do_writes_lack_majority(&previous_samples, &samples) {
                FAILED_UPLOAD_TIMEOUT
            } else if samples.values().any(|sample| sample.has_refused_begin) {
                let round_duration = ledger.read(|ledger| ledger.get_settings().round_duration);
                round_duration.clamp(MIN_IDLE_UPLOAD_TIMEOUT, MAX_IDLE_UPLOAD_TIMEOUT)
            } else {
                continue;
            };
            let may_evict = changed_at.elapsed() >= upload_timeout;
            let thinning = ledger.read(choose_versions);
            let round_bytes = samples.values().map(|sample| sample.round_bytes).max().unwrap_or(0);
            let releases = ledger.read(|ledger| choose_releases(ledger, round_bytes, may_evict && thinning.is_none()));
            if thinning.is_none() && releases.is_empty() {
                continue;
            }
            for operation in thinning.into_iter().chain(releases) {
                if let Err(error) = ledger.propose(operation).await {
                    tracing::debug!(%error, "cannot free disk space yet");
                }
            }
            return;
        }
    }

    fn sample_disks(&self) -> BTreeMap<NodeId, DiskSample> {
        self.map_reports(|report| DiskSample {
            stored_bytes: report.shard.stored_bytes,
            round_bytes: report.shard.round_chunk_bytes.iter().map(|(_, bytes)| *bytes).max().unwrap_or(0),
            disk_full_count: report.disk_full_count,
            has_refused_begin: report.space_refusal_age.is_some_and(|age| age < CHECK_INTERVAL),
        })
    }

    /// Returns whether some stripe has a majority of replicas that are up, but none without a failed write.
    fn do_writes_lack_majority(&self, old: &BTreeMap<NodeId, DiskSample>, new: &BTreeMap<NodeId, DiskSample>) -> bool {
        let is_up = |node| new.contains_key(&node);
        let is_full = |node| old.get(&node).is_some_and(|old| new[&node].disk_full_count > old.disk_full_count);
        self.has_stripe_majorities(is_up) && !self.has_stripe_majorities(|node| is_up(node) && !is_full(node))
    }
}
