//! Keeps the leadership through an overload, in which nodes miss heartbeats and link checks under any leader.

use std::collections::BTreeSet;
use std::time::Duration;

use moefed_ledger::Ledger;
use moefed_protocol::NodeId;
use tokio::time::Instant;

use crate::cluster_view::ClusterView;
use crate::node::NodeContext;

/// A link that fails for longer is broken, overload or not.
pub(super) const MAX_SILENCE: Duration = Duration::from_secs(2);
/// A leader that serves this many bytes in one tick is in the peak after a publication.
const MIN_PEAK_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct OverloadFilter {
    /// The term in which this node leads, and when it began to.
    leadership: Option<(u64, Instant)>,
    /// The acknowledged and the pending submissions of all studies.
    submission_counts: (usize, usize),
    served_bytes: u64,
    /// The nodes that have been down ever since `linked_at`. In an overload, they take turns.
    silent_nodes: BTreeSet<NodeId>,
    linked_at: Option<Instant>,
    overloaded_at: Option<Instant>,
}

impl OverloadFilter {
    /// Must be called at every tick. `is_stalled` states that a node's
    /// requests to this leader get no response.
    pub fn should_keep_leadership(
        &mut self,
        context: &NodeContext,
        newly_down_nodes: BTreeSet<NodeId>,
        is_stalled: bool,
    ) -> bool {
        let term = context.ledger.consensus.get_status().term;
        if self.leadership.is_none_or(|(previous_term, _)| previous_term != term) {
            (self.leadership, self.linked_at) = (Some((term, Instant::now())), None);
        }
        // A new leader has no symptoms at first, even if its links were broken throughout the election.
        let is_established = self.leadership.is_some_and(|(_, elected_at)| elected_at.elapsed() >= MAX_SILENCE);
        let submission_counts = context.ledger.read(|ledger| {
            let sum_counts = |count: fn(&Ledger) -> usize| ledger.iterate_studies().map(|(_, it)| count(it)).sum();
            (sum_counts(Ledger::get_acknowledged_count), sum_counts(Ledger::get_pending_count))
        });
        let served_bytes = context.count_served_bytes();
        self.silent_nodes =
            if self.silent_nodes.is_empty() { newly_down_nodes } else { &self.silent_nodes & &newly_down_nodes };
        // Only a site's entry shows that requests arrive: the leader commits its own without inbound connections.
        if is_established && self.silent_nodes.is_empty() && (submission_counts > self.submission_counts || !is_stalled)
        {
            self.linked_at = Some(Instant::now());
        }
        let views = Vec::from_iter(context.list_study_contexts().iter().map(|study| study.view.get_current()));
        let has_byte_limit = |view: &ClusterView| view.load.plan.0.is_some_and(|plan| plan.max_upload_bytes.is_some());
        if views.iter().any(|view| view.load.is_overloaded || has_byte_limit(view))
            || served_bytes >= self.served_bytes + MIN_PEAK_BYTES
        {
            self.overloaded_at = Some(Instant::now());
        }
        (self.submission_counts, self.served_bytes) = (submission_counts, served_bytes);
        views.iter().all(|view| !view.slow_nodes.nodes.contains(&context.config.node_id))
            && [self.linked_at, self.overloaded_at].iter().all(|time| time.is_some_and(|it| it.elapsed() < MAX_SILENCE))
    }
}
