//! The arithmetic on one node's stripes, with the product's codec and sums.

use std::rc::Rc;

use anyhow::{Context, Result, anyhow};
use moefed_merge::{StripeSum, check_deltas};
use moefed_protocol::limits::MAX_ABS_DELTA;
use moefed_protocol::{MergePolicy, ModelLayout, StripeIndex, TokenCounts};

use crate::frame::{Header, MAX_FRAME_BYTES};
use crate::meter::{Phase, charge_phase, prefault_allocation};
use crate::segment::SegmentWriter;
use crate::workload::{generate_initial_weights, list_replicas};

#[derive(Default)]
struct StripeState {
    is_leader: bool,
    weights: Vec<f32>,
    /// Only the leader serves downloads, so only it keeps these.
    previous_weights: Option<Vec<f32>>,
    /// The encodings of `weights` alone and against `previous_weights`.
    downloads: [Option<Rc<Vec<u8>>>; 2],
    sum: Option<StripeSum>,
    has_chunks: bool,
}

pub struct Replica {
    layout: ModelLayout,
    /// Has an empty state for each stripe that the node does not hold.
    stripes: Vec<StripeState>,
    deltas: Vec<f32>,
}

impl Replica {
    pub fn new(layout: ModelLayout, node_index: usize) -> Self {
        let create_state = |stripe: StripeIndex| {
            let replicas = list_replicas(stripe.0);
            let weights = replicas.contains(&node_index).then(|| generate_initial_weights(&layout, stripe));
            let is_leader = replicas[0] == node_index;
            StripeState { is_leader, weights: weights.unwrap_or_default(), ..StripeState::default() }
        };
        let stripes = layout.iterate_stripes().map(create_state).collect();
        Self { layout, stripes, deltas: vec![0.0; MAX_FRAME_BYTES / size_of::<f32>()] }
    }

    /// Decodes and validates `chunk`, and adds it to the sum of `stripe`.
    pub fn add_chunk(&mut self, stripe: u32, tokens: &TokenCounts, chunk: &[u8]) -> Result<()> {
        let state = &mut self.stripes[stripe as usize];
        let deltas = &mut self.deltas[..state.weights.len()];
        moefed_codec::decode_delta(chunk, Some(&state.weights), deltas)?;
        charge_phase(Phase::Decode);
        check_deltas(deltas, MAX_ABS_DELTA).map_err(|index| anyhow!("delta {index} of stripe {stripe} is invalid"))?;
        // A reset here, and not after the merge, leaves the sums in the cache for the addition.
        if let Some(sum) = state.sum.as_mut().filter(|_| !state.has_chunks) {
            sum.reset(MergePolicy::default());
        }
        let sum = state.sum.get_or_insert_with(|| {
            prefault_allocation(deltas.len() * size_of::<i64>());
            StripeSum::new(&self.layout, StripeIndex(stripe), MergePolicy::default())
        });
        sum.add(tokens, deltas);
        state.has_chunks = true;
        charge_phase(Phase::Sum);
        Ok(())
    }

    /// Computes, hashes and syncs the new weights of every stripe with chunks. Returns the hashes in stripe order.
    pub fn merge_round(&mut self, round: u32, segment: &mut SegmentWriter) -> Result<Vec<[u8; 32]>> {
        let mut hashes = Vec::new();
        for (stripe, state) in (0..).zip(&mut self.stripes).filter(|(_, state)| state.has_chunks) {
            (state.previous_weights, state.downloads, state.has_chunks) = (None, [None, None], false);
            prefault_allocation(size_of_val(&state.weights[..]));
            let weights =
                state.sum.as_ref().context("a stripe with chunks has no sum")?.compute_weights(&state.weights);
            state.previous_weights = state.is_leader.then_some(std::mem::replace(&mut state.weights, weights));
            charge_phase(Phase::Merge);
            let bytes: &[u8] = bytemuck::cast_slice(&state.weights);
            let hash = blake3::hash(bytes).into();
            charge_phase(Phase::Hash);
            let header = Header { payload_bytes: bytes.len() as u32, round, stripe, hash, ..Header::default() };
            segment.append_record(header, bytes)?;
            hashes.push(hash);
        }
        segment.sync_records()?;
        Ok(hashes)
    }

    /// Returns the encoded weights of `stripe`. Each of the two encodings is computed at its first request.
    pub fn get_download(&mut self, stripe: u32, holds_previous: bool) -> Rc<Vec<u8>> {
        let StripeState { weights, previous_weights, downloads, .. } = &mut self.stripes[stripe as usize];
        let encode_download = || {
            prefault_allocation(moefed_codec::get_max_encoded_bytes(weights.len()));
            let encoded = moefed_codec::encode_weights(weights, previous_weights.as_deref().filter(|_| holds_previous));
            charge_phase(Phase::Encode);
            Rc::new(encoded)
        };
        downloads[usize::from(holds_previous)].get_or_insert_with(encode_download).clone()
    }
}
