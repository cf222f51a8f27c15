//! The synthetic chunks of all rounds and the weights that must result, computed once before the measurements.
//!
//! The deltas follow the recipe in docs/simulation.md. The weights come from the product's scalar audit sum, which
//! shares no kernel with the nodes.

use anyhow::Result;
use moefed_merge::AuditSum;
use moefed_protocol::{Encoding, Group, MergePolicy, ModelLayout, StripeIndex};
use rayon::prelude::*;

use crate::workload::{Workload, generate_initial_weights, generate_normals, load_workload};

/// 0.0004 * sqrt(0.33).
const SHARED_DEVIATION: f32 = 2.297_825e-4;
/// 0.0004 * sqrt(0.67).
const OWN_DEVIATION: f32 = 3.274_141e-4;

pub struct Chunk {
    pub site: usize,
    pub hash: [u8; 32],
    pub encoded: Vec<u8>,
}

pub struct StripeHistory {
    /// Version 0, then each version that changes the stripe.
    weights: Vec<Vec<f32>>,
    /// By round.
    pub chunks: Vec<Vec<Chunk>>,
}

impl StripeHistory {
    /// Returns how many rounds before `round` change the stripe.
    pub fn count_changes(&self, round: usize) -> usize {
        self.chunks[..round].iter().filter(|chunks| !chunks.is_empty()).count()
    }

    pub fn get_weights(&self, change_count: usize) -> &[f32] {
        &self.weights[change_count]
    }
}

pub struct Traffic {
    pub workload: Workload,
    pub stripes: Vec<StripeHistory>,
}

impl Traffic {
    pub fn generate_rounds() -> Result<Self> {
        let (workload, layout) = load_workload()?;
        let stripes: Vec<_> = layout.iterate_stripes().collect();
        let stripes = stripes.into_par_iter().map(|stripe| generate_history(&workload, &layout, stripe)).collect();
        Ok(Self { workload, stripes })
    }

    /// Returns the f32 size of the deltas of `round`.
    pub fn count_delta_bytes(&self, round: usize) -> usize {
        self.stripes.iter().map(|stripe| stripe.chunks[round].len() * size_of_val(stripe.get_weights(0))).sum()
    }
}

fn generate_history(workload: &Workload, layout: &ModelLayout, stripe: StripeIndex) -> StripeHistory {
    let mut history = StripeHistory { weights: vec![generate_initial_weights(layout, stripe)], chunks: Vec::new() };
    for (round, plan) in workload.rounds.iter().enumerate() {
        let base = history.get_weights(history.count_changes(round));
        let shared: Vec<f32> =
            generate_normals(&[stripe.to_usize(), round], SHARED_DEVIATION).take(base.len()).collect();
        let mut sum = AuditSum::new(layout, stripe, MergePolicy::default());
        let mut chunks = Vec::new();
        for (site, submission) in plan.submissions.iter().enumerate() {
            let group = layout.get_stripe(stripe).group;
            if matches!(group, Group::Expert(expert) if !submission.tokens.0.contains_key(&expert)) {
                continue;
            }
            let own = generate_normals(&[stripe.to_usize(), round, site], OWN_DEVIATION);
            let updates = shared.iter().zip(own).map(|(shared, own)| shared + own);
            let deltas: Vec<f32> = base.iter().zip(updates).map(|(base, update)| (base + update) - base).collect();
            sum.add(&submission.tokens, &deltas);
            let encoded = moefed_codec::encode_delta(&deltas, Some(base), Encoding::Lossless);
            chunks.push(Chunk { site, hash: blake3::hash(&encoded).into(), encoded });
        }
        if !chunks.is_empty() {
            history.weights.push(sum.compute_weights(base));
        }
        history.chunks.push(chunks);
    }
    history
}
