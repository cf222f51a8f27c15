//! The synthetic chunks that the sites send, and the recomputation of what the cluster makes of them.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::{Buf, Bytes};
use moefed_codec::{DeltaOptions, WeightQuantizer};
use moefed_merge::AuditSum;
use moefed_protocol::api::Precision;
use moefed_protocol::{Encoding, ExpertIndex, Group, Hash, ModelLayout, StripeIndex, TokenCounts, Version};
use moefed_simulator::synthetic::{NOISE_DEVIATION, SyntheticGenerator};
use rayon::prelude::*;

const VARIANT_COUNT: usize = 4;

pub struct PooledChunk {
    pub data: Bytes,
    pub hash: Hash,
    pub deltas: Vec<f32>,
}

/// One version, and the round that led to it. Version 0 has no tokens.
#[derive(Default)]
pub struct VersionRecord {
    pub tokens: Vec<TokenCounts>,
    pub hashes: Vec<Hash>,
    /// For each stripe, the response to a site that holds the previous version. It is empty if the stripe is unchanged.
    pub downloads: Vec<Bytes>,
}

pub fn parse_precision(download: &[u8]) -> Precision {
    Precision((&download[size_of::<Hash>()..]).get_u64_le())
}

fn compute_hash(weights: &[f32]) -> Hash {
    Hash::compute(bytemuck::cast_slice(weights))
}

/// [`VARIANT_COUNT`] chunks for each stripe of the gate and of one expert.
pub struct ChunkPool {
    pub layout: ModelLayout,
    pub generator: SyntheticGenerator,
    pub is_private: bool,
    chunks: Vec<Vec<PooledChunk>>,
}

impl ChunkPool {
    pub fn generate(layout: ModelLayout, is_private: bool) -> Self {
        let options =
            DeltaOptions { noise_deviation: is_private.then_some(NOISE_DEVIATION), ..Encoding::Quantized.into() };
        let generator = SyntheticGenerator::new(1, is_private);
        let generate_chunk = |stripe, variant| {
            let parts = layout.get_stripe(stripe);
            let [base, mut shared, mut deltas] = [(); 3].map(|()| vec![0.0; parts.parameter_count]);
            generator.fill_shared_update(Version(1), stripe, &mut shared);
            generator.fill_delta(Version(1), variant, stripe, &base, &shared, &mut deltas);
            let data = moefed_codec::encode_slices(&deltas, None, &parts.slices, options);
            moefed_codec::decode_delta(&data, None, &mut deltas).expect("an encoding decodes");
            PooledChunk { hash: Hash::compute(&data), data: data.into(), deltas }
        };
        let generate_variants = |stripe| (0..VARIANT_COUNT).map(|variant| generate_chunk(stripe, variant)).collect();
        let chunks = layout.list_submission_stripes([ExpertIndex(0)]).into_iter().map(generate_variants).collect();
        Self { layout, generator, is_private, chunks }
    }

    pub fn get_chunk(&self, site: usize, stripe: StripeIndex) -> &PooledChunk {
        let gate_count = self.layout.iterate_group_stripes(Group::Gate).len();
        let offset = stripe.to_usize().checked_sub(gate_count);
        let index = offset.map_or(stripe.to_usize(), |offset| gate_count + offset % (self.chunks.len() - gate_count));
        &self.chunks[index][site % VARIANT_COUNT]
    }

    /// Fails unless every hash and every download of `versions` equals its recomputation.
    pub fn verify_versions(&self, versions: &[VersionRecord]) -> Result<()> {
        // Sites with the same chunks are added as one, with the sums of their counts.
        let sum_counts = |version: &VersionRecord| {
            let mut totals = vec![TokenCounts(BTreeMap::new()); VARIANT_COUNT];
            for (site, counts) in version.tokens.iter().enumerate() {
                for (expert, count) in &counts.0 {
                    *totals[site % VARIANT_COUNT].0.entry(*expert).or_default() += count;
                }
            }
            totals
        };
        let totals = Vec::from_iter(versions.iter().map(sum_counts));
        let verify_stripe = |stripe: StripeIndex| {
            let mut weights = vec![0.0; self.layout.get_stripe(stripe).parameter_count];
            self.generator.fill_initial_weights(stripe, &mut weights);
            let mut copy = weights.clone();
            for (number, (version, totals)) in versions.iter().zip(&totals).enumerate() {
                let mut sum = AuditSum::new(&self.layout, stripe, Default::default());
                for (variant, counts) in totals.iter().enumerate().filter(|(_, counts)| !counts.0.is_empty()) {
                    sum.add(counts, &self.get_chunk(variant, stripe).deltas);
                }
                weights = sum.compute_weights(&weights);
                let describe = |subject| format!("the {subject} of stripe {stripe} of version {number} is wrong");
                ensure!(compute_hash(&weights) == version.hashes[stripe.to_usize()], describe("hash"));
                let download = &version.downloads[stripe.to_usize()];
                if let Some((checksum, frame)) = download.split_at_checked(size_of::<Hash>() + size_of::<Precision>()) {
                    moefed_codec::decode_weights(frame, Some(&copy.clone()), &mut copy)?;
                    let expected =
                        WeightQuantizer::new(&self.layout, stripe).round_weights(&weights, parse_precision(download));
                    ensure!(copy == expected && checksum.starts_with(&compute_hash(&copy).0), describe("download"));
                }
            }
            Ok(())
        };
        Vec::from_iter(self.layout.iterate_stripes()).into_par_iter().try_for_each(verify_stripe)
    }
}
