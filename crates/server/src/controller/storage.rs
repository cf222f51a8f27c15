//! Brings the measured inputs of the ledger's storage account into the log: the nodes' storage and the uploads' leases.
//! The ledger alone decides what to admit and to release.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use moefed_ledger::{Ledger, NodeStorage, Operation, count_stripe_bytes};
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, NodeId, SubmissionId};
use tokio::time::{Instant, sleep};

use super::Controller;
use super::node_health::NodeHealth;
use crate::failure_detector::TICK_INTERVAL;
use crate::probes::PROBE_TIMEOUT;
use crate::shard::LedgerView;
use crate::upload_activity::{LEASE_DURATION, LIST_ACTIVE_UPLOADS};

/// A change of a node's storage must last for this many ticks, because a write or a deletion briefly distorts it.
const SAMPLE_COUNT: usize = 7;
/// A node declares less than it measures by this fraction of its free space, so that a small change needs no entry.
const MARGIN_DIVISOR: u64 = 64;
/// The margin is at least this fraction of `reserved_disk_bytes`, because the ledger's own files keep changing.
const MIN_MARGIN_DIVISOR: u64 = 256;
const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the `storage_bytes` to declare: at most the latest `samples`, and less by at most two margins.
fn choose_storage_bytes(declared_bytes: Option<u64>, samples: &VecDeque<u64>, margin_bytes: u64) -> Option<u64> {
    let (min_bytes, max_bytes) = (*samples.iter().min()?, *samples.iter().max()?);
    let has_all_samples = samples.len() == SAMPLE_COUNT;
    Some(match declared_bytes {
        Some(bytes) if has_all_samples && bytes > max_bytes => max_bytes.saturating_sub(margin_bytes),
        Some(bytes) if !has_all_samples || bytes >= min_bytes.saturating_sub(2 * margin_bytes) => bytes,
        _ => min_bytes.saturating_sub(margin_bytes),
    })
}

/// Returns `None` while the leader knows nothing of the node.
fn build_declaration(
    declared: Option<NodeStorage>,
    health: &NodeHealth,
    accounted_bytes: u64,
    samples: &mut VecDeque<u64>,
) -> Option<NodeStorage> {
    let Some(report) = health.get_current_report() else {
        samples.clear();
        return Some(NodeStorage { is_available: false, ..declared.filter(|_| health.detector.is_down())? });
    };
    let (measured_bytes, reserved_bytes) = (report.disk.storage_bytes?, report.disk.reserved_bytes);
    if samples.len() == SAMPLE_COUNT {
        samples.pop_front();
    }
    samples.push_back(measured_bytes);
    let margin_bytes = (measured_bytes.saturating_sub(accounted_bytes.saturating_add(reserved_bytes)) / MARGIN_DIVISOR)
        .max(reserved_bytes / MIN_MARGIN_DIVISOR);
    let storage_bytes = choose_storage_bytes(declared.map(|storage| storage.storage_bytes), samples, margin_bytes)?;
    // The size of some file systems changes with every write to their pool.
    let unchanged = declared.filter(|storage| storage.storage_bytes == storage_bytes);
    let disk_bytes = unchanged.map_or(report.disk.disk_bytes, |storage| storage.disk_bytes);
    Some(NodeStorage { disk_bytes, storage_bytes, reserved_bytes, is_available: !report.has_write_error() })
}

fn has_account(ledger: &Ledger) -> bool {
    ledger.is_open() && ledger.get_feature_level() >= FeatureLevel::V5
}

impl Controller {
    pub(super) async fn run_storage_declarations(self: Arc<Self>) {
        loop {
            let (term, mut samples) = (self.wait_for_leader_term().await, BTreeMap::new());
            while self.is_leader_in(term) {
                let declarations = self.context.ledger.read(|ledger| self.list_declarations(ledger, &mut samples));
                if !declarations.is_empty() {
                    self.propose_storage_input(Operation::DeclareStorage(declarations), term).await;
                }
                sleep(TICK_INTERVAL).await;
            }
        }
    }

    /// Returns the declarations that differ from those in `ledger`.
    fn list_declarations(
        &self,
        ledger: &Ledger,
        samples: &mut BTreeMap<NodeId, VecDeque<u64>>,
    ) -> BTreeMap<NodeId, NodeStorage> {
        let (accounted_bytes, health_by_node) =
            (ledger.count_all_accounted_bytes().unwrap_or_default(), self.health.lock());
        // With ample space the availability decides nothing, so a failure need not cost an entry.
        let has_ample_space = !ledger.iterate_studies().any(|(_, study)| study.is_storage_limited());
        let declarations = ledger.iterate_nodes().filter(|_| has_account(ledger)).filter_map(|record| {
            let node = record.spec.id;
            let (health, accounted_bytes) =
                (health_by_node.get(&node)?, accounted_bytes.get(&node).copied().unwrap_or(0));
            let storage = build_declaration(record.storage, health, accounted_bytes, samples.entry(node).or_default())?;
            let storage = NodeStorage { is_available: storage.is_available || has_ample_space, ..storage };
            (record.storage != Some(storage)).then_some((node, storage))
        });
        declarations.collect()
    }

    async fn propose_storage_input(&self, operation: Operation, term: u64) {
        if let Err(error) = self.context.ledger.propose_in_term(operation, term).await {
            tracing::debug!(%error, "cannot update the storage account yet");
        }
    }

    pub(super) async fn run_leases(self: Arc<Self>) {
        loop {
            let (term, mut expiry_times) = (self.wait_for_leader_term().await, BTreeMap::new());
            while self.is_leader_in(term) {
                if self.context.ledger.read(has_account)
                    && let Some(operation) = self.plan_lease_changes(&mut expiry_times).await
                {
                    self.propose_storage_input(operation, term).await;
                }
                sleep(LEASE_CHECK_INTERVAL).await;
            }
        }
    }

    /// `expiry_times` has the submissions with a lease. One that this leader sees for the first time gets a whole lease.
    async fn plan_lease_changes(&self, expiry_times: &mut BTreeMap<SubmissionId, Instant>) -> Option<Operation> {
        let (context, now) = (&self.context, Instant::now());
        let (previous_times, mut idle_ids) = (std::mem::take(expiry_times), Vec::new());
        context.ledger.read(|ledger| {
            for (id, record) in ledger.iterate_submissions().filter(|(_, record)| record.round.is_none()) {
                match previous_times.get(id).copied().unwrap_or(now + LEASE_DURATION) {
                    expiry_time if expiry_time > now && !record.lacks_lease => {
                        expiry_times.insert(*id, expiry_time);
                    }
                    _ => idle_ids.push(*id),
                }
            }
        });
        let (nodes, down_nodes) = (context.list_nodes(), &context.view.get_current().down_nodes);
        let nodes = nodes.iter().filter(|node| !idle_ids.is_empty() && !down_nodes.contains(&node.id));
        let calls = nodes.map(|node| context.rpc.call_node(node, &LIST_ACTIVE_UPLOADS, &idle_ids, PROBE_TIMEOUT));
        for (id, idle_duration) in join_all(calls).await.into_iter().flatten().flatten() {
            let expiry_time = expiry_times.entry(id).or_insert(now);
            *expiry_time = (now + LEASE_DURATION.saturating_sub(idle_duration)).max(*expiry_time);
        }
        context.ledger.read(|ledger| {
            ledger.plan_lease_changes(|id| expiry_times.contains_key(id) || idle_ids.binary_search(id).is_err())
        })
    }

    /// Returns the entry that counts a round whose manifests were archived before feature level 5, if there is one.
    pub(super) async fn count_archived_round(&self) -> Result<Option<Operation>, ApiError> {
        let ledger = &self.context.ledger;
        let uncounted = ledger.read(|ledger| {
            let round = ledger.find_uncounted_round()?;
            Some((round, ledger.get_round(round)?.submissions.clone(), vec![0; ledger.get_placement().stripes.len()]))
        });
        let Some((round, ids, mut stripe_bytes)) = uncounted else { return Ok(None) };
        for id in ids {
            match ledger.load_manifest(id).await {
                Ok(manifest) => count_stripe_bytes(&manifest, &mut stripe_bytes),
                Err(ApiError { code: ErrorCode::Released, .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Some(Operation::RecordRoundBytes { round, stripe_bytes }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn declaration_follows_only_a_change_that_lasts_and_exceeds_the_margin() {
        let choose_bytes = |samples: &[u64]| choose_storage_bytes(Some(990), &samples.iter().copied().collect(), 10);
        assert_eq!(choose_storage_bytes(None, &[1000].into(), 10), Some(990));
        for unchanged in [
            &[500; 6][..],
            &[990; 7],
            &[1010; 7],
            &[1000, 0, 0, 0, 0, 0, 0],
            &[5000, 5000, 1000, 5000, 5000, 5000, 5000],
        ] {
            assert_eq!(choose_bytes(unchanged), Some(990), "{unchanged:?}");
        }
        assert_eq!(choose_bytes(&[989, 0, 0, 0, 0, 0, 0]), Some(979));
        assert_eq!(choose_bytes(&[1011; 7]), Some(1001));
    }
}
