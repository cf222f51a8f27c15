//! Checks P1 on the disks themselves, at the instant at which any node first applies a ledger entry.
//!
//! Every committed chunk and every retained version must then survive a power loss of all nodes on two of its stripe's
//! replicas, substitutes and former substitutes. The check is repeated in each new epoch of the stripe, so it covers
//! the entries that remove a holder. In the epoch of its commit, a blob needs two of the holders that will remain.
//! Repair and the sites' spools would otherwise hide a violation from the clients.

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_ledger::Ledger;
use moefed_protocol::placement::ReplicaMove;
use moefed_protocol::{Hash, NodeId, Placement, StripeIndex, Version};
use moefed_server::LedgerView;

use crate::study::Study;
use crate::world::World;

/// Stored payloads begin at multiples of this offset, and those of the tiny model are shorter.
const PAYLOAD_ALIGNMENT: usize = 512;

#[derive(Default)]
pub struct DurabilityState {
    applied_index: u64,
    /// The latest version that any node has applied.
    pub latest_version: Version,
    /// Some node has been down for `replace_node_after`.
    pub has_node_failed: bool,
    /// The latest that any node has applied.
    pub placement: Placement,
    /// The blobs checked so far, each with the epoch of its stripe at the latest check.
    checked_blobs: BTreeMap<(StripeIndex, Hash), u64>,
}

/// Follows one node's ledger until its process ends.
pub async fn watch_ledger(world: &World, view: Arc<dyn LedgerView>) {
    let mut applied = view.subscribe_applied();
    while applied.changed().await.is_ok() {
        let applied_index = *applied.borrow();
        for study in &world.studies {
            let mut state = study.durability.lock();
            if applied_index > state.applied_index {
                state.applied_index = applied_index;
                view.read(&mut |cluster| {
                    cluster
                        .find_study(study.name)
                        .inspect(|(_, ledger)| check_ledger(world, study, &mut state, ledger));
                });
            }
        }
    }
}

fn check_ledger(world: &World, study: &Study, state: &mut DurabilityState, ledger: &Ledger) {
    let Some(layout) = ledger.get_layout().filter(|_| ledger.is_open()) else { return };
    state.latest_version = ledger.get_latest_version();
    state.has_node_failed |= ledger.iterate_nodes().any(|node| node.is_failed);
    let previous_placement = std::mem::replace(&mut state.placement, ledger.get_placement().clone());
    let is_new_placement = state.placement != previous_placement;
    for stripe in state.placement.stripes.iter().filter(|_| is_new_placement) {
        let events = [
            ("substitute", !stripe.substitutes.is_empty()),
            ("substitute during a move", !stripe.substitutes.is_empty() && stripe.replica_move.is_some()),
            ("second substitute", stripe.substitutes.len() > 1),
            ("former substitute", !stripe.former_substitutes.is_empty()),
        ];
        events.iter().filter(|(_, is_reached)| *is_reached).for_each(|(name, _)| world.count_event(name));
    }
    let committed = ledger.iterate_submissions().filter(|(_, record)| record.round.is_some());
    let chunk_lists = world.request_monitor.chunk_lists.lock();
    let chunks = committed.flat_map(|(id, _)| &chunk_lists[id]);
    let chunks = chunks.map(|chunk| ("chunk", chunk.stripe, chunk.hash, chunk.length as usize));
    let weights = ledger.iterate_versions().flat_map(|(_, hashes)| layout.iterate_stripes().zip(hashes.iter()));
    let weights = weights.map(|(stripe, hash)| ("weights", stripe, *hash, layout.get_stripe(stripe).get_f32_bytes()));
    for (kind, stripe, hash, length) in chunks.chain(weights) {
        let placement = ledger.get_placement().get_stripe(stripe);
        let checked_epoch = state.checked_blobs.insert((stripe, hash), placement.epoch);
        if checked_epoch == Some(placement.epoch) {
            continue;
        }
        world.count_event("durability check");
        let is_of_this_epoch =
            checked_epoch.is_none() && previous_placement.stripes.get(stripe.to_usize()) == Some(placement);
        let mut holders = [&placement.replicas[..], &placement.substitutes].concat();
        match placement.replica_move {
            _ if !is_of_this_epoch => holders.extend(&placement.former_substitutes),
            Some(ReplicaMove { outgoing, incoming }) => {
                holders.retain(|node| ![outgoing, incoming].contains(node));
                holders.push(incoming);
            }
            None => {}
        }
        holders.retain(|node| holds_blob(world, *node, hash, length));
        if 2 * holders.len() <= placement.replicas.len() {
            world.report_study_violation(
                study,
                format!("P1: {kind} {hash:?} of stripe {stripe} is on {holders:?} of {placement:?}"),
            );
        }
    }
}

/// A node whose disk has been damaged is assumed to have held the blob.
fn holds_blob(world: &World, node: NodeId, hash: Hash, length: usize) -> bool {
    let machine = &world.nodes[node.0 as usize];
    let is_blob = |payload: &[u8]| payload.iter().any(|byte| *byte != 0) && Hash::compute(payload) == hash;
    machine.state.lock().damage_count > 0
        || machine.disk.has_durable_file(|contents| {
            contents.chunks(PAYLOAD_ALIGNMENT).any(|part| part.get(..length).is_some_and(is_blob))
        })
}
