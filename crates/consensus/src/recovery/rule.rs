//! The rule by which a restarted node bounds its forgotten promises when no leader can commit. No I/O.
//!
//! The reports must come from processes that were all running at one instant after the restart. Then every entry or
//! ballot that a quorum had accepted is in the report of a node with an undamaged disk, and every candidate or leader
//! that could still count a forgotten promise is itself among the reporters.

use std::collections::BTreeMap;

use crate::raft_types::{Ballot, LogId, has_quorum};
use crate::report::{LogSummary, Report};

pub(crate) type Reports = BTreeMap<u32, Report>;

/// Upper bounds of what earlier processes of a node have promised.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct PromiseBounds {
    pub incarnation_id: u64,
    pub ballot: Ballot,
    /// The node neither campaigns with nor votes for a log that ends below this id.
    pub floor: LogId,
}

/// Returns the bounds if some log is the most recent among all the electable nodes that it names. Every such log
/// gives a safe floor, and the lowest is taken.
///
/// Only the logs of nodes that can lead are compared: a learner can hold an uncommitted entry that no candidate has,
/// and nobody could reach that floor. A log that lacks a membership known to be committed gives no floor either: its
/// voters may have been wiped or restored since, which the fault model excludes for the current voters only.
pub(crate) fn compute_bounds(reports: &Reports) -> Option<PromiseBounds> {
    let is_most_recent = |log: &&LogSummary| {
        let is_not_ahead = |peer: &Report| !peer.log.can_lead || peer.log.last_log_id <= log.last_log_id;
        log.electable_nodes.keys().all(|node_id| reports.get(node_id).is_some_and(is_not_ahead))
    };
    let logs = reports.values().map(|report| &report.log);
    let committed_log_id = logs.clone().filter_map(|log| log.committed_membership_log_id).max();
    let current_logs = logs.clone().filter(|log| log.can_lead && log.last_log_id >= committed_log_id);
    let floor = current_logs.filter(is_most_recent).filter_map(|log| log.last_log_id).min()?;
    Some(PromiseBounds {
        incarnation_id: find_common_incarnation(reports)?,
        ballot: logs.map(|log| log.ballot).max()?,
        floor: lower_floor(reports, floor),
    })
}

/// Excludes the entries that a later leader lacked, since they can never commit. Their holder may need the votes of
/// learners that have stored an entry of that leader, and then nobody who reaches `floor` could be elected.
fn lower_floor(reports: &Reports, floor: LogId) -> LogId {
    let learner_logs = reports.values().map(|report| &report.log).filter(|log| !log.can_lead);
    let latest_ends = learner_logs.map(|log| log.ballot_ends.as_slice()).max().unwrap_or_default();
    match latest_ends.iter().position(|end| end.leader_id <= floor.leader_id) {
        Some(index) if index > 0 => floor.min(latest_ends[index]),
        _ => floor,
    }
}

/// Returns `None` if the logs are of several incarnations, which only a node with an empty directory can observe.
fn find_common_incarnation(reports: &Reports) -> Option<u64> {
    let mut ids =
        reports.values().filter(|report| report.log.last_log_id.is_some()).map(|report| report.incarnation_id);
    ids.next().filter(|first_id| ids.all(|id| id == *first_id))
}

fn find_most_recent_log(reports: &Reports) -> Option<&LogSummary> {
    let logs = reports.values().map(|report| &report.log);
    logs.max_by_key(|log| (log.committed_membership_log_id, log.can_lead, log.last_log_id))
}

/// Returns the electable nodes of the most recent log that have not reported.
pub(crate) fn list_missing_nodes(reports: &Reports) -> Vec<u32> {
    let electable_ids = find_most_recent_log(reports).into_iter().flat_map(|log| log.electable_nodes.keys());
    electable_ids.filter(|node_id| !reports.contains_key(node_id)).copied().collect()
}

/// Returns whether the reports for which `predicate` holds are from a quorum of the most recent log's voters.
pub(crate) fn has_reporting_quorum(reports: &Reports, predicate: fn(&Report) -> bool) -> bool {
    let is_counted = |node_id| reports.get(&node_id).is_some_and(predicate);
    find_most_recent_log(reports).is_some_and(|log| has_quorum(&log.voter_sets, is_counted))
}
