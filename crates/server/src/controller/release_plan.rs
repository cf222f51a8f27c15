//! Chooses the history whose release ends a shortage of disk space, by applying releases to a copy of the ledger.
//!
//! The order is the chunks of superseded rounds, every second old version, and the chunks of the latest round. Bases
//! within `max_staleness` come last, and only where the caller allows it, because sites may be training on them.

use std::collections::{BTreeMap, BTreeSet};

use moefed_blobs::DiskReport;
use moefed_ledger::{Command, Ledger, Operation};
use moefed_protocol::{NodeId, StripeIndex, Version};
use moefed_store::get_record_bytes;

use crate::disk_admission::BytesByNode;

/// The bytes that each node lacks for some write. A node without an entry cannot store it, whatever is released.
#[derive(Clone, Debug)]
pub(super) struct Deficits(pub BytesByNode);

impl Deficits {
    /// Returns whether a majority of each stripe's replicas has space after `freed_bytes` are deleted.
    pub fn is_covered_by(&self, ledger: &Ledger, freed_bytes: impl Fn(NodeId) -> u64) -> bool {
        let covered_nodes = self.0.iter().filter(|(node, deficit)| freed_bytes(**node) >= **deficit);
        let covered_nodes = BTreeSet::from_iter(covered_nodes.map(|(node, _)| *node));
        ledger.get_placement().stripes.iter().all(|stripe| stripe.has_majority(|node| covered_nodes.contains(&node)))
    }
}

/// Returns the disk space of each stripe's weights in all retained versions.
pub(super) fn count_stripe_weights_bytes(ledger: &Ledger) -> Vec<u64> {
    let Some(layout) = ledger.get_layout() else { return Vec::new() };
    let count_bytes = |stripe: StripeIndex| {
        let hashes = BTreeSet::from_iter(ledger.iterate_versions().map(|(_, hashes)| hashes[stripe.to_usize()]));
        (hashes.len() * get_record_bytes(layout.get_stripe(stripe).get_f32_bytes())) as u64
    };
    layout.iterate_stripes().map(count_bytes).collect()
}

/// Returns the disk space of the node's chunks in the rounds that `ledger` retains.
pub(super) fn count_chunk_bytes(ledger: &Ledger, report: &DiskReport) -> u64 {
    report.round_bytes.iter().filter(|(round, _)| ledger.get_round(*round).is_some()).map(|(_, bytes)| bytes).sum()
}

/// Returns the disk space of the node's missing weights in the versions that `ledger` retains.
pub(super) fn count_missing_weights_bytes(ledger: &Ledger, report: &DiskReport) -> u64 {
    let is_retained = |&(first, last): &(Version, Version)| {
        ledger.iterate_versions().any(|(version, _)| (first..=last).contains(&version))
    };
    let entries = report.missing_weights_bytes.iter().filter(|(ranges, _)| ranges.iter().any(is_retained));
    entries.map(|(_, bytes)| bytes).sum()
}

fn choose_next_release(ledger: &Ledger, may_release_fresh_bases: bool) -> Option<Operation> {
    let (round, versions) = (ledger.find_releasable_round(), ledger.list_releasable_versions());
    match round {
        Some(round) if round < ledger.get_latest_version() || versions.is_empty() => {
            Some(Operation::ReleaseRound { round })
        }
        _ if !versions.is_empty() => Some(Operation::ReleaseVersions(versions)),
        _ => ledger.find_releasable_fresh_base().filter(|_| may_release_fresh_bases).map(Operation::ReleaseFreshBase),
    }
}

fn apply_release(ledger: &mut Ledger, operation: &Operation) -> Option<()> {
    ledger.apply(Command { time_ms: 0, operation: operation.clone() }, &mut Vec::new()).ok().map(drop)
}

pub(super) struct ReleasePlanner {
    pub ledger: Ledger,
    pub reports: BTreeMap<NodeId, DiskReport>,
    pub may_release_fresh_bases: bool,
}

impl ReleasePlanner {
    /// Returns the releases whose resulting ledger and freed bytes satisfy `is_enough`, or `None` if all history would not.
    pub fn plan_releases(&self, is_enough: impl Fn(&Ledger, &dyn Fn(NodeId) -> u64) -> bool) -> Option<Vec<Operation>> {
        let initial_bytes = self.count_retained_bytes(&self.ledger);
        let is_sufficient = |ledger: &Ledger| {
            let retained_bytes = self.count_retained_bytes(ledger);
            is_enough(ledger, &|node| {
                initial_bytes.get(&node).map_or(0, |bytes| bytes.saturating_sub(retained_bytes[&node]))
            })
        };
        let (mut ledger, mut operations) = (self.ledger.clone(), Vec::new());
        while !is_sufficient(&ledger) {
            let operation = choose_next_release(&ledger, self.may_release_fresh_bases)?;
            apply_release(&mut ledger, &operation)?;
            operations.push(operation);
        }
        // Versions that share most of their weights free little, and the later releases may suffice without them.
        for index in (0..operations.len()).rev() {
            if matches!(operations[index], Operation::ReleaseVersions(_)) {
                let (mut ledger, omitted) = (self.ledger.clone(), operations.remove(index));
                operations.iter().try_for_each(|operation| apply_release(&mut ledger, operation))?;
                if !is_sufficient(&ledger) {
                    operations.insert(index, omitted);
                }
            }
        }
        Some(operations)
    }

    /// Omits the chunks of the latest round, which the first acknowledgement of the open round makes unreleasable.
    pub fn count_releasable_bytes(&self) -> BytesByNode {
        let (mut ledger, latest_round) = (self.ledger.clone(), self.ledger.get_latest_version());
        while let Some(operation) = choose_next_release(&ledger, false)
            && !matches!(operation, Operation::ReleaseRound { round } if round == latest_round)
            && apply_release(&mut ledger, &operation).is_some()
        {}
        let retained_bytes = self.count_retained_bytes(&ledger);
        let initial_bytes = self.count_retained_bytes(&self.ledger).into_iter();
        initial_bytes.map(|(node, byte_count)| (node, byte_count.saturating_sub(retained_bytes[&node]))).collect()
    }

    fn count_retained_bytes(&self, ledger: &Ledger) -> BytesByNode {
        let mut retained_bytes: BytesByNode =
            self.reports.iter().map(|(node, report)| (*node, count_chunk_bytes(ledger, report))).collect();
        for (stripe, byte_count) in ledger.get_placement().stripes.iter().zip(count_stripe_weights_bytes(ledger)) {
            stripe.iterate_holders().for_each(|node| *retained_bytes.entry(node).or_default() += byte_count);
        }
        for (node, report) in &self.reports {
            let missing_bytes = count_missing_weights_bytes(ledger, report);
            retained_bytes.entry(*node).and_modify(|bytes| *bytes = bytes.saturating_sub(missing_bytes));
        }
        retained_bytes
    }
}
