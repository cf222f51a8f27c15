//! The disk space of each node during one plan. It follows from the ledger's account and the declared storage alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_protocol::placement::ReplicaMove;
use moefed_protocol::{NodeId, StripeIndex};

use crate::storage::StripeBytes;
use crate::{Ledger, NodeStorage};

/// An optional move leaves one byte free for this many that the node holds, so the node need not return it soon.
const HEADROOM_DIVISOR: u64 = 4;

/// Why a stripe moves, which determines the space that the incoming node needs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum MoveNeed {
    /// It only evens the load: the node keeps its history, space for a round, and headroom.
    Optional,
    /// The node keeps its history and space for a round.
    Required,
    /// It replaces a failed node: history yields, and the node keeps space for the latest and the open round.
    Replacement,
    /// The stripe takes no submission without it: all history yields.
    Urgent,
}

#[derive(Clone, Debug)]
struct NodeBudget {
    storage: NodeStorage,
    /// Includes the stripes that move to or from the node.
    held: StripeBytes,
    /// What the node holds once all moves complete.
    remaining: StripeBytes,
}

/// A node that has declared no storage has unlimited space.
#[derive(Clone, Debug)]
pub(super) struct StorageBudget {
    nodes: BTreeMap<NodeId, NodeBudget>,
    stripes: Arc<[StripeBytes]>,
    /// The substitutes and former substitutes, to which a move adds no bytes.
    substitutes: BTreeSet<(StripeIndex, NodeId)>,
}

impl StripeBytes {
    fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            current: operation(self.current, other.current),
            unreleasable: operation(self.unreleasable, other.unreleasable),
            protected: operation(self.protected, other.protected),
            round: operation(self.round, other.round),
            submission: operation(self.submission, other.submission),
        }
    }

    fn count_next_round_bytes(&self) -> u64 {
        self.current + self.round.max(self.submission)
    }
}

impl StorageBudget {
    pub fn new(ledger: &Ledger) -> Self {
        let (held, remaining) = Default::default();
        let nodes = ledger.nodes.iter();
        let nodes = nodes.filter_map(|(node, record)| {
            Some((*node, NodeBudget { storage: ledger.get_study_storage(record)?, held, remaining }))
        });
        let mut budget =
            Self { nodes: nodes.collect(), stripes: ledger.list_stripe_bytes().into(), substitutes: BTreeSet::new() };
        for (index, stripe) in ledger.placement.iterate_stripes() {
            stripe.replicas.iter().for_each(|node| budget.update_node(*node, index, u64::saturating_add));
            let substitutes = stripe.substitutes.iter().chain(&stripe.former_substitutes);
            substitutes.for_each(|node| budget.record_substitute(index, *node));
            stripe.replica_move.into_iter().for_each(|replica_move| budget.record_move(index, replica_move));
        }
        budget
    }

    fn update_node(&mut self, node: NodeId, stripe: StripeIndex, operation: fn(u64, u64) -> u64) {
        if let Some(budget) = self.nodes.get_mut(&node).filter(|_| !self.substitutes.contains(&(stripe, node))) {
            budget.held = budget.held.combine(self.stripes[stripe.to_usize()], operation);
            budget.remaining = budget.remaining.combine(self.stripes[stripe.to_usize()], operation);
        }
    }

    pub fn record_substitute(&mut self, stripe: StripeIndex, node: NodeId) {
        self.update_node(node, stripe, u64::saturating_add);
        self.substitutes.insert((stripe, node));
    }

    pub fn record_move(&mut self, stripe: StripeIndex, ReplicaMove { outgoing, incoming }: ReplicaMove) {
        self.update_node(incoming, stripe, u64::saturating_add);
        if let Some(budget) = self.nodes.get_mut(&outgoing).filter(|_| outgoing != incoming) {
            budget.remaining = budget.remaining.combine(self.stripes[stripe.to_usize()], u64::saturating_sub);
        }
    }

    /// Returns whether `incoming` lacks space for its moves, in which case the caller aborts that of `stripe`.
    pub fn abort_move_without_space(&mut self, stripe: StripeIndex, incoming: NodeId) -> bool {
        let is_full =
            self.nodes.get(&incoming).is_some_and(|node| node.storage.count_free_bytes(node.held.current) < 0);
        if is_full {
            self.update_node(incoming, stripe, u64::saturating_sub);
        }
        is_full
    }

    pub fn can_hold_stripe(&self, node: NodeId, stripe: StripeIndex, need: MoveNeed) -> bool {
        self.nodes.get(&node).is_none_or(|budget| {
            let bytes = match self.substitutes.contains(&(stripe, node)) {
                true => budget.held,
                false => budget.held.combine(self.stripes[stripe.to_usize()], u64::saturating_add),
            };
            let required_bytes = match need {
                MoveNeed::Optional => bytes.count_next_round_bytes() + bytes.current / HEADROOM_DIVISOR,
                MoveNeed::Required => bytes.current + bytes.round,
                MoveNeed::Replacement => bytes.unreleasable.max(bytes.protected + 2 * bytes.round),
                MoveNeed::Urgent => bytes.unreleasable,
            };
            budget.storage.count_free_bytes(required_bytes) >= 0
        })
    }

    /// Returns whether the node, after its moves, needs a release of history to store another round.
    pub fn is_filling(&self, node: NodeId) -> bool {
        let budget = self.nodes.get(&node);
        budget.is_some_and(|budget| budget.storage.count_free_bytes(budget.remaining.count_next_round_bytes()) < 0)
    }

    /// Returns the space for chunks that the node has after its moves and after every release.
    pub fn count_chunk_space(&self, node: NodeId) -> i128 {
        self.nodes.get(&node).map_or(i128::MAX, |budget| budget.storage.count_free_bytes(budget.remaining.protected))
    }

    /// Returns whether no release gives the node space for one lossless submission of all experts.
    pub fn is_full(&self, node: NodeId) -> bool {
        let budget = self.nodes.get(&node);
        budget.is_some_and(|budget| self.count_chunk_space(node) < budget.remaining.submission.into())
    }

    /// Returns whether the move lowers the sum of the squares of the nodes' space for chunks.
    pub fn is_more_even_after(&self, stripe: StripeIndex, ReplicaMove { outgoing, incoming }: ReplicaMove) -> bool {
        let stripe_bytes = i128::from(self.stripes[stripe.to_usize()].protected);
        self.count_chunk_space(incoming) - stripe_bytes > self.count_chunk_space(outgoing)
    }
}
