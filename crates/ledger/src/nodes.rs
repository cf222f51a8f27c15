//! The cluster's nodes, and the entries that move replicas between nodes or substitute them.
//!
//! A stripe has at most one move at a time, and every change to a stripe gives it a new epoch. A node leaves the
//! ledger only when it holds no stripe, and its id is never used again.

use std::sync::Arc;

use moefed_protocol::limits::validate_name;
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, NodeId, NodeSpec, StripeIndex, is_default, quote_excerpt};
use serde::{Deserialize, Serialize};

use crate::planner::{MovePlan, SubstitutionPlan};
use crate::state::create_conflict;
use crate::{Ledger, NodeStorage, Outcome, Response};

const MAX_NODE_COUNT: usize = 1024;
const MAX_ADDRESS_LENGTH: usize = 260;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NodeState {
    Active,
    /// Its stripes and its vote move to other nodes.
    Draining,
    /// As `Draining`, and it leaves the ledger once it holds no stripe.
    Removing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub spec: NodeSpec,
    pub state: NodeState,
    /// The node has been down for `replace_node_after`.
    pub is_failed: bool,
    /// The desired role, to which the consensus group converges.
    pub is_voter: bool,
    /// `None` until the node's first declaration.
    #[serde(default, skip_serializing_if = "is_default")]
    pub storage: Option<NodeStorage>,
}

impl NodeRecord {
    /// Returns whether the node should hold stripes.
    pub fn is_eligible(&self) -> bool {
        self.state == NodeState::Active && !self.is_failed
    }
}

fn validate_address(kind: &str, address: &str) -> Result<(), ApiError> {
    let is_host_character = |character: char| character.is_ascii_alphanumeric() || "-_.:[]".contains(character);
    let is_valid = address.len() <= MAX_ADDRESS_LENGTH
        && address.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && host.chars().all(is_host_character) && port.parse::<u16>().is_ok()
        });
    if is_valid {
        return Ok(());
    }
    Err(ApiError::invalid_input(format!("{kind} {} is not of the form host:port", quote_excerpt(address))))
}

impl Ledger {
    pub fn get_node(&self, node: NodeId) -> Option<&NodeSpec> {
        self.nodes.get(&node).map(|record| &record.spec)
    }

    /// Yields the members of the consensus group, in order of id.
    pub fn iterate_nodes(&self) -> impl Iterator<Item = &NodeRecord> {
        self.nodes.values()
    }

    /// Returns whether `node` is a member or a removed node.
    pub fn is_node_id_used(&self, node: NodeId) -> bool {
        self.nodes.contains_key(&node) || self.removed_nodes.contains(&node)
    }

    /// Omits the nodes that left before feature level 4.
    pub fn get_removed_nodes(&self) -> &[NodeSpec] {
        &self.removed_node_specs
    }

    /// Returns whether any node has been removed or is being removed.
    pub fn has_node_removals(&self) -> bool {
        !self.removed_nodes.is_empty() || self.nodes.values().any(|record| record.state == NodeState::Removing)
    }

    pub(crate) fn insert_node(&mut self, spec: NodeSpec) -> Result<(), ApiError> {
        validate_name("node", &spec.name)?;
        spec.zone.as_deref().map_or(Ok(()), |zone| validate_name("zone", zone))?;
        validate_address("api_address", &spec.api_address)?;
        validate_address("peer_address", &spec.peer_address)?;
        if self.removed_nodes.contains(&spec.id) {
            return Err(create_conflict(format!("node id {} belonged to a removed node: choose another", spec.id)));
        }
        let has_conflict = |other: &&NodeSpec| {
            other.id == spec.id || other.name == spec.name || other.peer_address == spec.peer_address
        };
        if let Some(other) = self.nodes.values().map(|record| &record.spec).find(has_conflict) {
            return Err(create_conflict(format!(
                "node {} has the id, name or peer_address of node {} (id {}, {})",
                spec.name, other.name, other.id, other.peer_address
            )));
        }
        if self.nodes.len() == MAX_NODE_COUNT {
            return Err(create_conflict(format!("the cluster has {MAX_NODE_COUNT} nodes, which is the limit")));
        }
        let record = NodeRecord { spec, state: NodeState::Active, is_failed: false, is_voter: false, storage: None };
        self.nodes.insert(record.spec.id, record);
        Ok(())
    }

    /// Adding a node that is being drained returns it to service.
    pub(crate) fn add_node(&mut self, spec: &NodeSpec) -> Result<(), ApiError> {
        match self.nodes.get_mut(&spec.id) {
            Some(record) if record.spec == *spec => record.state = NodeState::Active,
            _ => self.insert_node(spec.clone())?,
        }
        self.advance_placement_epochs();
        self.choose_voters();
        Ok(())
    }

    pub(crate) fn retire_node(&mut self, name: &str, state: NodeState) -> Result<(), ApiError> {
        let replica_count =
            self.placement.stripes.iterate_distinct().map(|stripe| stripe.replicas.len()).max().unwrap_or(1);
        let other_count = self.nodes.values().filter(|other| other.is_eligible() && other.spec.name != name).count();
        // Only an open study's stripes can move.
        let is_named = |node| self.nodes[&node].spec.name == name;
        let is_importing = |study: &&Arc<Self>| {
            !study.is_open() && study.placement.stripes.iter().any(|stripe| stripe.iterate_holders().any(is_named))
        };
        if let Some(study) = self.studies.by_index.values().find(is_importing).map(|study| study.get_study_name()) {
            return Err(create_conflict(format!(
                "study {study} is being imported to node {name}: complete its creation or restore, or run `moefed study \
                 delete {study}`"
            )));
        }
        let record = self.nodes.values_mut().find(|record| record.spec.name == name);
        let record = record
            .ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("unknown node {}", quote_excerpt(name))))?;
        if record.state == NodeState::Active && other_count < replica_count {
            return Err(create_conflict(format!(
                "without node {name}, {other_count} nodes are in service for {replica_count} replicas: add a node first"
            )));
        }
        record.state = record.state.max(state);
        self.advance_placement_epochs();
        self.choose_voters();
        self.remove_empty_nodes();
        Ok(())
    }

    pub(crate) fn set_node_failed(&mut self, node: NodeId, is_failed: bool) -> Response {
        if let Some(record) = self.nodes.get_mut(&node) {
            record.is_failed = is_failed;
            self.choose_voters();
        }
        Ok(Outcome::Applied)
    }

    /// Makes the clients of every study reload the nodes.
    fn advance_placement_epochs(&mut self) {
        self.placement.epoch += 1;
        self.studies.by_index.values_mut().for_each(|study| Arc::make_mut(study).placement.epoch += 1);
    }

    /// In a named study it does nothing, and the default study calls it after the entry.
    pub(crate) fn remove_empty_nodes(&mut self) {
        let is_held = |node| self.iterate_distinct_placements().any(|stripe| stripe.is_held_by(node));
        let leaving_nodes = self.nodes.values().filter(|it| it.state == NodeState::Removing && self.is_default_study());
        for id in Vec::from_iter(leaving_nodes.map(|record| record.spec.id).filter(|node| !is_held(*node))) {
            let record = self.nodes.remove(&id).expect("the id is that of a member");
            self.removed_nodes.insert(id);
            self.removed_node_specs.extend((self.feature_level >= FeatureLevel::V4).then_some(record.spec));
        }
    }

    pub(crate) fn apply_move_plan(&mut self, plan: MovePlan) -> Response {
        let is_eligible = |node| self.nodes.get(&node).is_some_and(NodeRecord::is_eligible);
        let mut new_moves = plan.changes.iter().filter_map(|(_, replica_move)| *replica_move);
        if plan.placement_epoch != self.placement.epoch || !new_moves.all(|new_move| is_eligible(new_move.incoming)) {
            return Ok(Outcome::PlacementChanged);
        }
        self.placement.epoch += 1;
        for (stripe, replica_move) in plan.changes {
            self.placement.update_stripe(stripe, |stripe| stripe.replica_move = replica_move);
        }
        self.remove_empty_nodes();
        Ok(Outcome::Applied)
    }

    pub(crate) fn apply_substitution_plan(&mut self, plan: &SubstitutionPlan) -> Response {
        let mut substitutes = plan.changes.iter().flat_map(|(substitution, _)| &substitution.substitutes);
        if plan.placement_epoch != self.placement.epoch || !substitutes.all(|node| self.nodes.contains_key(node)) {
            return Ok(Outcome::PlacementChanged);
        }
        self.placement.epoch += 1;
        for (substitution, stripes) in &plan.changes {
            for stripe in stripes {
                self.placement.update_stripe(*stripe, |stripe| substitution.apply_to(stripe));
            }
        }
        self.remove_empty_nodes();
        Ok(Outcome::Applied)
    }

    pub(crate) fn complete_moves(&mut self, moves: &[(StripeIndex, u64)]) -> Response {
        let next_epoch = self.placement.epoch + 1;
        for (stripe, move_epoch) in moves {
            let placement = self.placement.stripes.get(stripe.to_usize()).filter(|it| it.epoch == *move_epoch);
            if placement.is_some_and(|it| it.replica_move.is_some() || it.has_any_substitutes()) {
                self.placement.epoch = next_epoch;
                self.placement.update_stripe(*stripe, |stripe| stripe.complete_transition());
            }
        }
        self.remove_empty_nodes();
        Ok(Outcome::Applied)
    }
}
