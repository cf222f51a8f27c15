//! Frees disk space when its lack blocks submissions or a publication. Only a publication would otherwise free any.
//!
//! A shortage is a refused begin or write for which the nodes' measurements still show no majority with space. Their
//! caches and dead records count as free. History is released only if the shortage lasts, and only if that ends it.
//! Space that is only reserved costs no history: the nodes admit as much again as a release would free.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use moefed_blobs::DiskReport;
use moefed_ledger::{Ledger, Operation};
use moefed_platform::process::{generate_random_u64, run_compute};
use moefed_protocol::{FeatureLevel, NodeId, StripePlacement, SubmissionId};
use tokio::time::{Instant, sleep};

use super::Controller;
use super::release_plan::{Deficits, ReleasePlanner};
use crate::disk_admission::{BytesByNode, REFUSAL_LIFETIME, STALL_TIMEOUT, has_pending_submission};
use crate::failure_detector::TICK_INTERVAL;
use crate::probes::NodeReport;

/// A shortage must last this long before chunks are released. Each node measures its disk twice in that time.
const MIN_SHORTAGE_DURATION: Duration = Duration::from_secs(1);
/// Old versions would otherwise stay for weeks, so they are released only for a longer shortage.
pub(super) const MIN_VERSION_SHORTAGE_DURATION: Duration = Duration::from_secs(3);
/// The release of a base within `max_staleness` refuses the sites that are still training on it.
const MIN_FRESH_BASE_SHORTAGE_DURATION: Duration = Duration::from_secs(10);
/// After a shortage this long, the stalled uploads have been evicted.
pub(super) const MAX_EVICTION_DELAY: Duration = STALL_TIMEOUT.saturating_add(Duration::from_secs(2));
/// The nodes' reports reflect a release or a publication within this time.
pub(super) const DELETION_DELAY: Duration = Duration::from_millis(1500);
/// Pending submissions whose writes fail are evicted after no node has stored anything for this long.
const FAILED_UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// Those that only reserve space are evicted after one `round_duration` within these bounds.
const MIN_IDLE_UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_IDLE_UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// One in this many pending submissions survives such an eviction.
const SURVIVOR_DIVISOR: usize = 4;

struct DiskSample {
    report: DiskReport,
    unreserved_bytes: i64,
    stored_bytes: u64,
    disk_full_count: u64,
    refused_record_bytes: u64,
    /// The age of the latest refused begin, its site, and the space that it required.
    refused_begin: Option<(Duration, String, BytesByNode)>,
    stalled_submissions: BTreeSet<SubmissionId>,
    applied_index: u64,
    has_stalled_write: bool,
    has_lost_chunks: bool,
}

impl DiskSample {
    /// Returns `None` for a node that cannot write, which no release would change. A stalled write may yet complete,
    /// so such a node counts until the ledger marks it as failed.
    fn from_report(report: &NodeReport, is_failed: bool) -> Option<Self> {
        let may_write = if is_failed { report.can_write() } else { !report.has_write_error() };
        may_write.then(|| Self {
            report: report.get_disk_report(),
            unreserved_bytes: report.shard.unreserved_bytes,
            stored_bytes: report.shard.stored_bytes,
            disk_full_count: report.disk_full_count,
            refused_record_bytes: report.refused_record_bytes,
            refused_begin: report
                .space_refusal_age
                .map(|age| (age, report.refused_site.clone(), report.refused_begin_bytes.clone())),
            stalled_submissions: report.stalled_submissions.clone(),
            applied_index: report.consensus.applied_index,
            has_stalled_write: report.has_stalled_write(),
            has_lost_chunks: !report.shard.lost_chunks.is_empty(),
        })
    }

    /// Returns the space that the node lacks for `chunk_bytes`, if it reserved none for pending submissions.
    fn compute_deficit(&self, chunk_bytes: u64) -> u64 {
        let free_bytes = self.unreserved_bytes.saturating_add_unsigned(self.report.upload_bytes);
        chunk_bytes.saturating_add_signed(free_bytes.saturating_neg())
    }
}

struct Shortage {
    /// What would end the shortage, and then what would at least let some work proceed.
    alternatives: Vec<Deficits>,
    /// How long nothing must be stored before pending submissions are evicted.
    upload_timeout: Duration,
    /// A site is refused only because of idle uploads of other sites, which may yet be evicted as stalled.
    is_awaiting_eviction: bool,
}

/// The nodes' reports, and when they last changed.
struct DiskMonitor {
    samples: BTreeMap<NodeId, DiskSample>,
    write_failed_at: Option<Instant>,
    stored_at: Instant,
    shortage_since: Instant,
    /// When this leader last saw a publication or freed space, and its log index then.
    freed_at: (Instant, u64),
    /// Recently evicted submissions. One that returns is alive, perhaps behind a buffering proxy.
    evicted_ids: BTreeSet<SubmissionId>,
}

impl DiskMonitor {
    fn record_samples(&mut self, mut samples: BTreeMap<NodeId, DiskSample>) {
        let (now, (freed_at, freed_index)) = (Instant::now(), self.freed_at);
        // A further release would free nothing on a node that has not applied the previous one.
        samples.retain(|_, sample| {
            sample.applied_index >= freed_index || now < freed_at + DELETION_DELAY / 2 || sample.has_stalled_write
        });
        for (old, new) in samples.iter().filter_map(|(node, new)| Some((self.samples.get(node)?, new))) {
            if new.disk_full_count > old.disk_full_count {
                self.write_failed_at = Some(now);
            }
            if new.stored_bytes != old.stored_bytes {
                self.stored_at = now;
            }
        }
        self.samples = samples;
    }

    /// Omits a node that lacks space and has a stalled write, because it would not apply a release.
    fn compute_deficits(&self, compute_deficit: impl Fn(NodeId, &DiskSample) -> u64) -> Deficits {
        let deficits = self.samples.iter().map(|(node, sample)| (*node, compute_deficit(*node, sample)));
        Deficits(deficits.filter(|(node, deficit)| *deficit == 0 || !self.samples[node].has_stalled_write).collect())
    }

    /// Considers the refusals of the last `max_age`.
    fn find_shortage(&self, ledger: &Ledger, max_age: Duration) -> Option<Shortage> {
        let is_blocking = |deficits: &Deficits| {
            deficits.0.values().any(|bytes| *bytes > 0)
                && !deficits.is_covered_by(ledger, |_| 0)
                && deficits.is_covered_by(ledger, |_| u64::MAX)
        };
        let is_recent = |age: Duration| age < REFUSAL_LIFETIME.min(max_age);
        let mut alternatives = vec![self.compute_deficits(|_, sample| sample.report.publication_deficit_bytes)];
        let may_repeat_write = ledger.get_pending_count() > 0
            || ledger.get_closing_round().is_some()
            || self.samples.values().any(|sample| sample.has_lost_chunks);
        if may_repeat_write && self.write_failed_at.is_some_and(|failed_at| is_recent(failed_at.elapsed())) {
            let pending_count = ledger.get_pending_count().max(1) as u64;
            let get_submission_bytes =
                |sample: &DiskSample| sample.refused_record_bytes.max(sample.report.upload_bytes / pending_count);
            alternatives.extend([
                self.compute_deficits(|_, it| {
                    it.compute_deficit(get_submission_bytes(it).max(it.report.active_upload_bytes))
                }),
                self.compute_deficits(|_, it| it.compute_deficit(get_submission_bytes(it))),
            ]);
        }
        alternatives.retain(is_blocking);
        let upload_timeout = if alternatives.is_empty() {
            ledger.get_max_period().clamp(MIN_IDLE_UPLOAD_TIMEOUT, MAX_IDLE_UPLOAD_TIMEOUT)
        } else {
            FAILED_UPLOAD_TIMEOUT
        };
        let (mut is_blocked, mut is_awaiting_eviction) = (!alternatives.is_empty(), false);
        let refusals = self.samples.values().filter_map(|sample| sample.refused_begin.as_ref());
        for (_, site, required_bytes) in refusals.filter(|(age, ..)| is_recent(*age)) {
            let compute_deficits = |get_reserved_bytes: fn(&DiskReport) -> u64| {
                self.compute_deficits(|node, sample| {
                    sample.compute_deficit(required_bytes.get(&node).unwrap_or(&0) + get_reserved_bytes(&sample.report))
                })
            };
            if !is_blocking(&compute_deficits(|report| report.upload_bytes)) {
                continue;
            }
            is_blocked = true;
            // The site has been admitted since, or wants more than its share.
            if has_pending_submission(ledger, site) {
                continue;
            }
            match Some(compute_deficits(|report| report.active_upload_bytes)).filter(is_blocking) {
                Some(deficits) => alternatives.push(deficits),
                None => is_awaiting_eviction = self.shortage_since.elapsed() < MAX_EVICTION_DELAY,
            }
        }
        is_blocked.then_some(Shortage { alternatives, upload_timeout, is_awaiting_eviction })
    }

    /// Returns whether a node has reserved space for pending submissions, and lacks it for a failed node's stripe or
    /// for one without a majority.
    fn is_replacement_blocked(&self, ledger: &Ledger) -> bool {
        let is_failed = |node| ledger.iterate_nodes().any(|record| record.spec.id == node && record.is_failed);
        self.samples.iter().any(|(node, DiskSample { report, .. })| {
            let is_replacing = |stripe: &StripePlacement| {
                stripe.replica_move.is_some_and(|it| {
                    it.incoming == *node
                        && (is_failed(it.outgoing) || !stripe.has_majority(|node| self.samples.contains_key(&node)))
                })
            };
            report.is_repair_blocked
                && report.upload_bytes > 0
                && ledger.get_placement().stripes.iter().any(is_replacing)
        })
    }

    fn list_stalled_submissions(&self, ledger: &Ledger) -> Vec<SubmissionId> {
        let pending_ids = ledger.iterate_submissions().filter(|(_, record)| record.round.is_none()).map(|(id, _)| *id);
        let is_stalled = |id: &_| {
            !self.evicted_ids.contains(id)
                && self.samples.values().all(|sample| sample.stalled_submissions.contains(id))
        };
        pending_ids.filter(|id| ledger.get_feature_level() >= FeatureLevel::V2 && is_stalled(id)).collect()
    }
}

fn get_min_shortage_duration(operation: &Operation) -> Duration {
    match operation {
        Operation::ReleaseFreshBase(_) => MIN_FRESH_BASE_SHORTAGE_DURATION,
        Operation::ReleaseVersions(_) => MIN_VERSION_SHORTAGE_DURATION,
        _ => MIN_SHORTAGE_DURATION,
    }
}

/// Chooses among uploads that block each other. The survivors are random, because they may be the abandoned ones.
fn choose_evictions(ledger: &Ledger) -> Vec<SubmissionId> {
    let mut ids = ledger.list_evictable_submissions();
    ids.sort_by_cached_key(|_| generate_random_u64());
    ids.split_off(ids.len() / SURVIVOR_DIVISOR)
}

impl Controller {
    pub(super) async fn run_disk_space(self: Arc<Self>) {
        loop {
            self.monitor_disks(self.wait_for_leader_term().await).await;
            self.releasable_bytes.lock().clear();
            self.is_freeing_space.store(false, Ordering::Relaxed);
        }
    }

    /// Returns when this node no longer leads in `term`.
    async fn monitor_disks(&self, term: u64) {
        let (ledger, now) = (&self.context.ledger, Instant::now());
        let get_position = || (Instant::now(), *ledger.consensus.subscribe_applied().borrow());
        let get_retention = |ledger: &Ledger| {
            (ledger.get_latest_version(), ledger.get_oldest_round(), ledger.iterate_versions().count())
        };
        let (mut retention, mut next_step_at, mut next_count_at) = (ledger.read(get_retention), now, now);
        let mut monitor = DiskMonitor {
            samples: BTreeMap::new(),
            write_failed_at: None,
            stored_at: now,
            shortage_since: now,
            freed_at: get_position(),
            evicted_ids: BTreeSet::new(),
        };
        while self.is_leader_in(term) {
            sleep(TICK_INTERVAL).await;
            monitor.record_samples(self.collect_disk_samples());
            if std::mem::replace(&mut retention, ledger.read(get_retention)) != retention {
                monitor.freed_at = get_position();
                monitor.evicted_ids.retain(|id| ledger.read(|ledger| ledger.get_submission(id).is_some()));
            }
            let has_shortage = ledger.read(|ledger| monitor.find_shortage(ledger, REFUSAL_LIFETIME)).is_some();
            let is_overcommitted = |sample: &DiskSample| sample.unreserved_bytes < 0 && sample.report.upload_bytes > 0;
            if !has_shortage && !monitor.samples.values().any(is_overcommitted) {
                self.releasable_bytes.lock().clear();
            } else if Instant::now() >= next_count_at {
                let planner = self.create_release_planner();
                let releasable_bytes = run_compute(move || planner.count_releasable_bytes()).await;
                *self.releasable_bytes.lock() = releasable_bytes;
                next_count_at = Instant::now() + MIN_SHORTAGE_DURATION;
            }
            self.evict_for_replacement(&mut monitor, term).await;
            if !has_shortage {
                (monitor.shortage_since, next_step_at) = (Instant::now(), Instant::now());
                self.is_freeing_space.store(false, Ordering::Relaxed);
                continue;
            }
            // A site that was refused before a publication may have no further use for its submission.
            let shortage = ledger.read(|ledger| monitor.find_shortage(ledger, monitor.freed_at.0.elapsed()));
            let Some(shortage) = shortage.filter(|_| Instant::now() >= next_step_at) else { continue };
            let operations = self.choose_operations(&monitor, shortage).await;
            let min_duration = operations.iter().map(get_min_shortage_duration).max().unwrap_or(MIN_SHORTAGE_DURATION);
            next_step_at = (monitor.shortage_since + min_duration).max(monitor.freed_at.0 + DELETION_DELAY);
            if operations.is_empty() {
                next_step_at = Instant::now() + MIN_SHORTAGE_DURATION / 2;
            } else if Instant::now() >= next_step_at
                && !self.is_deletion_pending()
                && ledger.read(get_retention) == retention
            {
                if self.free_space(&operations, term).await
                    && let [Operation::EvictSubmissions(ids)] = &operations[..]
                {
                    monitor.evicted_ids.extend(ids);
                }
                (monitor.shortage_since, monitor.freed_at) = (Instant::now(), get_position());
            }
        }
    }

    async fn evict_for_replacement(&self, monitor: &mut DiskMonitor, term: u64) {
        let is_requested = self.is_eviction_requested.load(Ordering::Relaxed) && !monitor.samples.is_empty();
        let list_ids = |ledger: &Ledger| {
            (is_requested || monitor.is_replacement_blocked(ledger)).then(|| monitor.list_stalled_submissions(ledger))
        };
        if let Some(ids) = self.context.ledger.read(list_ids).filter(|ids| !ids.is_empty())
            && self.free_space(&[Operation::EvictSubmissions(ids.clone())], term).await
        {
            monitor.evicted_ids.extend(ids);
        }
    }

    /// Returns whether the nodes' reports may not yet reflect the latest release or eviction.
    pub(super) fn is_deletion_pending(&self) -> bool {
        self.space_freed_at.lock().is_some_and(|time| time.elapsed() < DELETION_DELAY)
    }

    fn collect_disk_samples(&self) -> BTreeMap<NodeId, DiskSample> {
        let failed_nodes: BTreeSet<_> = (self.context.ledger)
            .read(|ledger| ledger.iterate_nodes().filter(|node| node.is_failed).map(|node| node.spec.id).collect());
        let health_by_node = self.health.lock();
        let samples = health_by_node.iter().filter_map(|(node, health)| {
            Some((*node, DiskSample::from_report(health.get_current_report()?, failed_nodes.contains(node))?))
        });
        samples.collect()
    }

    async fn choose_operations(&self, monitor: &DiskMonitor, shortage: Shortage) -> Vec<Operation> {
        let ledger = &self.context.ledger;
        let mut ids = ledger.read(|ledger| monitor.list_stalled_submissions(ledger));
        if ids.is_empty() {
            let mut planner = self.create_release_planner();
            let plan = move || {
                [false, true].into_iter().find_map(|may_release_fresh_bases| {
                    planner.may_release_fresh_bases = may_release_fresh_bases;
                    shortage.alternatives.iter().find_map(|deficits| {
                        planner.plan_releases(|_, freed_bytes| deficits.is_covered_by(&planner.ledger, freed_bytes))
                    })
                })
            };
            let releases = run_compute(plan).await;
            self.is_freeing_space.store(releases.is_some() || shortage.is_awaiting_eviction, Ordering::Relaxed);
            if let Some(releases) = releases {
                return releases;
            }
            if monitor.stored_at.max(monitor.shortage_since).elapsed() >= shortage.upload_timeout {
                ids = ledger.read(choose_evictions);
            }
        } else if shortage.is_awaiting_eviction {
            self.is_freeing_space.store(true, Ordering::Relaxed);
        }
        Vec::from_iter((!ids.is_empty()).then_some(Operation::EvictSubmissions(ids)))
    }

    pub(super) fn create_release_planner(&self) -> ReleasePlanner {
        let reports = self.map_reports(NodeReport::get_disk_report);
        ReleasePlanner { ledger: self.context.ledger.read(Ledger::clone), reports, may_release_fresh_bases: false }
    }

    /// Returns whether all `operations` were applied.
    pub(super) async fn free_space(&self, operations: &[Operation], term: u64) -> bool {
        for operation in operations {
            match operation {
                Operation::EvictSubmissions(ids) => tracing::warn!(
                    submission_count = ids.len(),
                    "the disks are full: evicting stalled uploads, which must begin again"
                ),
                _ => tracing::warn!(?operation, "the disks are full: releasing history ahead of retention"),
            }
            if let Err(error) = self.context.ledger.propose_in_term(operation.clone(), term).await {
                tracing::debug!(%error, "cannot free disk space yet");
                return false;
            }
            *self.space_freed_at.lock() = Some(Instant::now());
        }
        true
    }
}
