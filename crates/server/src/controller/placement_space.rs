//! Derives from the nodes' reports how much disk space the planner may use, and frees what the replacement of a
//! failed node needs.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use moefed_blobs::DiskReport;
use moefed_ledger::Ledger;
use moefed_ledger::planner::{DiskSpace, NodeSpace, Planner};
use moefed_platform::process::run_compute;
use moefed_protocol::{NodeId, StripeIndex, Version};
use moefed_store::get_record_bytes;
use tokio::time::Instant;

use super::disk_space::{MAX_EVICTION_DELAY, MIN_VERSION_SHORTAGE_DURATION};
use super::node_health::NodeHealth;
use super::release_plan::{count_chunk_bytes, count_missing_weights_bytes, count_stripe_weights_bytes};
use super::{Controller, move_links};
use crate::disk_admission::REFUSAL_LIFETIME;

/// A node gives stripes away after it has lacked space for them this long, and gets none for as long after an abort.
const FULL_NODE_DELAY: Duration = Duration::from_secs(10);
/// The sizes that an aborted move has measured apply until this long after it, and from `FULL_NODE_DELAY` on, when the
/// node has deleted the partial copies.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(60);

pub(super) struct SpaceReports {
    nodes: BTreeMap<NodeId, NodeSpace>,
    /// The chunks on these nodes: of all retained rounds, and of each node's largest round.
    chunk_bytes: u64,
    round_bytes: u64,
    /// Each round's chunks in one replica, for the stripes of recently aborted moves.
    measured_chunk_bytes: BTreeMap<StripeIndex, Vec<(Version, u64)>>,
}

/// `refused_bytes` is the node's part of the largest submission that was recently refused.
fn update_node_space(health: &mut NodeHealth, refused_bytes: u64, replace_node_after: Duration) -> Option<NodeSpace> {
    let full_since = health.full_since.take();
    let report = health.get_current_report()?;
    let disk = report.get_disk_report();
    let free_bytes = report.shard.unreserved_bytes.saturating_add_unsigned(disk.upload_bytes);
    let spare_bytes = free_bytes.saturating_sub_unsigned(disk.missing_bytes);
    let demand_bytes = refused_bytes as i64;
    let full_since = full_since.filter(|(epoch, _)| *epoch == disk.placement_epoch);
    health.full_since =
        (spare_bytes < demand_bytes).then(|| full_since.unwrap_or((disk.placement_epoch, Instant::now())));
    Some(NodeSpace {
        spare_bytes,
        placement_epoch: disk.placement_epoch,
        unmet_demand_bytes: health
            .full_since
            .filter(|(_, time)| time.elapsed() >= FULL_NODE_DELAY)
            .map(|_| demand_bytes),
        is_excluded: health.move_aborted_at.is_some_and(|time| time.elapsed() < FULL_NODE_DELAY),
        has_recent_link_failure: (health.link_failure_counts.values().max())
            .is_some_and(|failure_count| move_links::CHECK_INTERVAL * *failure_count < replace_node_after),
    })
}

impl SpaceReports {
    pub fn has_deficit(&self) -> bool {
        self.nodes.values().any(|space| space.spare_bytes < 0 || space.unmet_demand_bytes.is_some())
    }

    /// Returns the reports that are expected once `ledger` is the result of a release that has freed `get_freed_bytes`.
    fn predict_reports(
        &self,
        ledger: &Ledger,
        disk_reports: &BTreeMap<NodeId, DiskReport>,
        get_freed_bytes: &dyn Fn(NodeId) -> u64,
    ) -> Self {
        let (mut nodes, mut chunk_bytes) = (self.nodes.clone(), 0);
        for (node, report) in disk_reports {
            let missing_bytes: u64 = report.missing_weights_bytes.iter().map(|(_, bytes)| bytes).sum();
            let gained_bytes = get_freed_bytes(*node) + missing_bytes - count_missing_weights_bytes(ledger, report);
            nodes
                .entry(*node)
                .and_modify(|space| space.spare_bytes = space.spare_bytes.saturating_add_unsigned(gained_bytes));
            chunk_bytes += count_chunk_bytes(ledger, report);
        }
        Self {
            nodes,
            chunk_bytes,
            round_bytes: self.round_bytes,
            measured_chunk_bytes: self.measured_chunk_bytes.clone(),
        }
    }

    /// The manifests of published rounds are archived, so each stripe is assumed to have the mean size of chunks, unless
    /// an aborted move has measured more.
    pub fn build_disk_space(&self, ledger: &Ledger) -> DiskSpace {
        let (Some(layout), placement) = (ledger.get_layout(), ledger.get_placement()) else {
            return DiskSpace::default();
        };
        let replicas = placement.stripes.iter().flat_map(|stripe| &stripe.replicas);
        let replica_count = replicas.filter(|node| self.nodes.contains_key(node)).count().max(1) as u64;
        let stripe_bytes =
            layout.iterate_stripes().zip(count_stripe_weights_bytes(ledger)).map(|(stripe, weights_bytes)| {
                let publication_bytes = get_record_bytes(layout.get_stripe(stripe).get_f32_bytes()) as u64;
                let rounds = self.measured_chunk_bytes.get(&stripe).into_iter().flatten();
                let retained_rounds = rounds.filter(|(round, _)| ledger.get_round(*round).is_some());
                let measured_bytes = retained_rounds.map(|(_, bytes)| bytes).sum();
                weights_bytes + publication_bytes + (self.chunk_bytes / replica_count).max(measured_bytes)
            });
        // A finished study has no further round.
        let growth_bytes = if ledger.get_final_version().is_some() { 0 } else { self.round_bytes / replica_count };
        DiskSpace::new(placement, &self.nodes, stripe_bytes.collect(), growth_bytes)
    }
}

impl Controller {
    /// Releases history if that lets other nodes take all stripes of the failed ones, and those that full nodes leave
    /// without a majority, which `space` has long prevented. Before that, the pending submissions get the time to commit or
    /// to be evicted as stalled. Only they yield to the replacement of a majority that has not failed.
    pub(super) async fn free_space_for_replacements(
        &self,
        term: u64,
        space: &DiskSpace,
        reports: SpaceReports,
        move_planner: Planner,
        blocked_since: &mut Option<Instant>,
    ) {
        let has_deficits = !space.list_replacement_deficits().is_empty();
        if !has_deficits && !space.has_blocked_majority {
            return self.reset_replacement_wait(blocked_since);
        }
        let blocked_duration = blocked_since.get_or_insert_with(Instant::now).elapsed();
        let pending_bytes = self.map_reports(|report| report.get_disk_report().stored_upload_bytes);
        let should_evict = blocked_duration < MAX_EVICTION_DELAY && pending_bytes.values().any(|bytes| *bytes > 0);
        if blocked_duration < MIN_VERSION_SHORTAGE_DURATION
            || self.is_deletion_pending()
            || (should_evict && self.is_eviction_requested.load(Ordering::Relaxed))
        {
            return;
        }
        if !has_deficits && !should_evict {
            return self.reset_replacement_wait(blocked_since);
        }
        let planner = self.create_release_planner();
        // The next publication would take this round's space again, and leave too little for the round after it.
        let keeps_latest_round = !space.has_urgent_replacement && planner.ledger.get_final_version().is_none();
        let required_round = Some(planner.ledger.get_latest_version())
            .filter(|round| keeps_latest_round && planner.ledger.get_round(*round).is_some());
        let plan = move || {
            // A release also shrinks the incoming stripes, and may change their targets.
            let is_enough = |ledger: &Ledger, get_released_bytes: &dyn Fn(NodeId) -> u64| {
                let get_freed_bytes =
                    |node| get_released_bytes(node) + pending_bytes.get(&node).filter(|_| should_evict).unwrap_or(&0);
                let mut space =
                    reports.predict_reports(ledger, &planner.reports, &get_freed_bytes).build_disk_space(ledger);
                move_planner.plan_moves_within(&mut space);
                required_round.is_none_or(|round| ledger.get_round(round).is_some())
                    && space.list_replacement_deficits().is_empty()
                    && (has_deficits || !space.has_blocked_majority)
            };
            match has_deficits {
                true => planner.plan_releases(is_enough),
                false => is_enough(&planner.ledger, &|_| 0).then(Vec::new),
            }
        };
        match run_compute(plan).await {
            Some(_) if should_evict => self.is_eviction_requested.store(true, Ordering::Relaxed),
            operations => {
                self.free_space(&operations.unwrap_or_default(), term).await;
                self.reset_replacement_wait(blocked_since);
            }
        }
    }

    pub(super) fn reset_replacement_wait(&self, blocked_since: &mut Option<Instant>) {
        *blocked_since = None;
        self.is_eviction_requested.store(false, Ordering::Relaxed);
    }

    pub(super) fn collect_space_reports(&self) -> SpaceReports {
        let round_bytes = self.map_reports(|report| report.get_disk_report().round_bytes);
        let iterate_nodes = || round_bytes.values().map(|rounds| rounds.iter().map(|(_, bytes)| *bytes));
        let refusals = self.map_reports(|report| {
            report.space_refusal_age.filter(|age| *age < REFUSAL_LIFETIME).map(|_| report.refused_begin_bytes.clone())
        });
        let get_refused_bytes =
            |node| refusals.values().flatten().filter_map(|bytes| bytes.get(&node).copied()).max().unwrap_or(0);
        let replace_node_after = self.context.ledger.read(|ledger| ledger.get_settings().replace_node_after);
        let mut health_by_node = self.health.lock();
        let has_measurement = |health: &&NodeHealth| {
            health.move_aborted_at.is_some_and(|time| (FULL_NODE_DELAY..MEASUREMENT_LIFETIME).contains(&time.elapsed()))
        };
        let measurements = health_by_node.values().filter(has_measurement);
        let measured_chunk_bytes = measurements.flat_map(|health| health.aborted_chunk_bytes.clone()).collect();
        SpaceReports {
            measured_chunk_bytes,
            nodes: health_by_node
                .iter_mut()
                .filter_map(|(node, health)| {
                    Some((*node, update_node_space(health, get_refused_bytes(*node), replace_node_after)?))
                })
                .collect(),
            chunk_bytes: iterate_nodes().flatten().sum(),
            round_bytes: iterate_nodes().filter_map(Iterator::max).sum(),
        }
    }
}
