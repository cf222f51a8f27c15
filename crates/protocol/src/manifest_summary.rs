//! What the ledger keeps of a manifest; see journal/chunk-lists.md.

use serde::{Deserialize, Serialize};

use crate::limits::get_record_bytes;
use crate::privacy::{DeclaredNoise, PrivacyDeclaration};
use crate::submission::{validate_chunks, validate_declarations};
use crate::{
    ApiError, ChunkInfo, Encoding, FeatureLevel, Hash, Manifest, ModelLayout, StripeIndex, TensorSet, TokenCounts,
    Version,
};

/// A summary has at most this many runs, plus [`MAX_RUNS_PER_EXPERT`] for each of its experts.
const BASE_RUN_COUNT: usize = 64;
const MAX_RUNS_PER_EXPERT: usize = 2;
/// How much more disk space a run's longest chunk may take than its shortest. The first that yields few enough runs applies.
const TOLERANCE_PERCENTS: [u64; 7] = [0, 3, 6, 12, 25, 100, u32::MAX as u64];

/// The chunks for the stripes from `start` up to `end`, which is excluded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u32; 3]", into = "[u32; 3]")]
pub(crate) struct ChunkRun {
    pub start: u32,
    pub end: u32,
    pub max_length: u32,
}

impl From<[u32; 3]> for ChunkRun {
    fn from([start, chunk_count, max_length]: [u32; 3]) -> Self {
        Self { start, end: start.saturating_add(chunk_count), max_length }
    }
}

impl From<ChunkRun> for [u32; 3] {
    fn from(run: ChunkRun) -> Self {
        [run.start, run.end - run.start, run.max_length]
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChunkTotals {
    pub encoded_bytes: u64,
    /// In stripe order.
    pub runs: Vec<ChunkRun>,
}

/// What the ledger knows of one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkSummary {
    pub stripe: StripeIndex,
    /// Present if the submission began below feature level 5.
    pub hash: Option<Hash>,
    pub max_length: u32,
}

/// A [`Manifest`] with either its `chunks`, and then with the same encoding, or only their totals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestSummary {
    pub cluster_id: String,
    pub site: String,
    pub base_version: Version,
    pub tokens: TokenCounts,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) chunks: Option<Vec<ChunkInfo>>,
    pub nonce: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encoding: Option<Encoding>,
    #[serde(default, skip_serializing_if = "TensorSet::is_empty")]
    pub unused_tensors: TensorSet,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub privacy: Option<PrivacyDeclaration>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub training_config_hash: Option<Hash>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub package_hash: Option<Hash>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) chunk_totals: Option<ChunkTotals>,
}

fn list_runs(chunks: &[ChunkInfo], tolerance_percent: u64) -> Vec<ChunkRun> {
    let count_disk_bytes = |length: u32| get_record_bytes(length as usize) as u128;
    let is_tolerated = |min_length, max_length| {
        100 * count_disk_bytes(max_length) <= u128::from(100 + tolerance_percent) * count_disk_bytes(min_length)
    };
    let (mut runs, mut min_length) = (Vec::<ChunkRun>::new(), 0);
    for &ChunkInfo { stripe: StripeIndex(start), length, .. } in chunks {
        let end = start.saturating_add(1);
        match runs.last_mut() {
            Some(run) if run.end == start && is_tolerated(length.min(min_length), length.max(run.max_length)) => {
                (run.end, run.max_length, min_length) = (end, length.max(run.max_length), length.min(min_length));
            }
            _ => {
                runs.push(ChunkRun { start, end, max_length: length });
                min_length = length;
            }
        }
    }
    runs
}

fn get_max_run_count(tokens: &TokenCounts) -> usize {
    BASE_RUN_COUNT + MAX_RUNS_PER_EXPERT * tokens.0.len()
}

impl Manifest {
    /// Returns what a ledger at `level` keeps of this manifest, which has been restricted to that level.
    pub fn summarize(&self, level: FeatureLevel) -> ManifestSummary {
        let chunk_totals = (level >= FeatureLevel::V5).then(|| {
            let mut candidates = TOLERANCE_PERCENTS.into_iter().map(|percent| list_runs(&self.chunks, percent));
            // The last tolerance gives a valid manifest at most one run for each group.
            let mut runs = candidates.find(|runs| runs.len() <= get_max_run_count(&self.tokens)).unwrap_or_default();
            runs.shrink_to_fit();
            ChunkTotals { encoded_bytes: self.get_encoded_bytes(), runs }
        });
        ManifestSummary {
            cluster_id: self.cluster_id.clone(),
            site: self.site.clone(),
            base_version: self.base_version,
            tokens: self.tokens.clone(),
            chunks: chunk_totals.is_none().then(|| self.chunks.clone()),
            nonce: self.nonce,
            encoding: self.encoding,
            unused_tensors: self.unused_tensors.clone(),
            privacy: self.privacy.clone(),
            training_config_hash: self.training_config_hash,
            package_hash: self.package_hash,
            chunk_totals,
        }
    }
}

impl From<&ChunkInfo> for ChunkSummary {
    fn from(chunk: &ChunkInfo) -> Self {
        Self { stripe: chunk.stripe, hash: Some(chunk.hash), max_length: chunk.length }
    }
}

impl ManifestSummary {
    /// The inverse of [`Manifest::summarize`], given the manifest's `chunks`.
    pub fn build_manifest(&self, chunks: Vec<ChunkInfo>) -> Manifest {
        Manifest {
            cluster_id: self.cluster_id.clone(),
            site: self.site.clone(),
            base_version: self.base_version,
            tokens: self.tokens.clone(),
            chunks,
            nonce: self.nonce,
            encoding: self.encoding,
            unused_tensors: self.unused_tensors.clone(),
            privacy: self.privacy.clone(),
            training_config_hash: self.training_config_hash,
            package_hash: self.package_hash,
        }
    }

    /// Returns `None` unless the deltas are those of a private step.
    pub fn get_noise(&self) -> Option<&DeclaredNoise> {
        self.privacy.as_ref()?.noise.as_ref()
    }

    /// Returns the manifest's chunks if the submission began below feature level 5.
    pub fn get_chunk_list(&self) -> Option<&[ChunkInfo]> {
        self.chunks.as_deref()
    }

    fn get_runs(&self) -> &[ChunkRun] {
        self.chunk_totals.as_ref().map_or(&[], |totals| &totals.runs)
    }

    /// Yields the chunks in stripe order.
    pub fn iterate_chunks(&self) -> impl Iterator<Item = ChunkSummary> + '_ {
        let unlisted = self.get_runs().iter().flat_map(|&ChunkRun { start, end, max_length }| {
            (start..end).map(move |stripe| ChunkSummary { stripe: StripeIndex(stripe), hash: None, max_length })
        });
        self.chunks.iter().flatten().map(ChunkSummary::from).chain(unlisted)
    }

    pub fn iterate_stripes(&self) -> impl Iterator<Item = StripeIndex> + '_ {
        self.iterate_chunks().map(|chunk| chunk.stripe)
    }

    pub fn find_chunk(&self, stripe: StripeIndex) -> Option<ChunkSummary> {
        if let Some(chunks) = &self.chunks {
            return ChunkInfo::find_in(chunks, stripe).map(ChunkSummary::from);
        }
        let runs = self.get_runs();
        let run = runs.get(runs.partition_point(|run| run.end <= stripe.0)).filter(|run| run.start <= stripe.0)?;
        Some(ChunkSummary { stripe, hash: None, max_length: run.max_length })
    }

    pub fn get_encoded_bytes(&self) -> u64 {
        let count_listed_bytes = || self.iterate_chunks().map(|chunk| u64::from(chunk.max_length)).sum();
        self.chunk_totals.as_ref().map_or_else(count_listed_bytes, |totals| totals.encoded_bytes)
    }

    /// Like [`Manifest::validate`], which alone can check the length of a chunk that is not listed.
    pub fn validate(&self, layout: &ModelLayout, max_token_count: u32) -> Result<(), ApiError> {
        validate_declarations(&self.tokens, self.get_noise(), &self.unused_tensors, layout, max_token_count)?;
        match (&self.chunks, &self.chunk_totals) {
            (Some(chunks), None) => validate_chunks(chunks, &self.tokens, layout),
            (None, Some(totals))
                if totals.runs.len() <= get_max_run_count(&self.tokens)
                    && totals.runs.iter().all(|run| run.start < run.end)
                    && self.iterate_stripes().eq(layout.list_submission_stripes(self.tokens.iterate_experts())) =>
            {
                Ok(())
            }
            _ => Err(ApiError::invalid_input("the manifest's chunks are not those of the gate and its experts")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ExpertIndex;

    const STRIPES_PER_EXPERT: u32 = 100;

    /// Has every second expert up to `2 * expert_count`.
    fn create_manifest(expert_count: u32, get_length: impl Fn(u32) -> u32) -> Manifest {
        let experts = (0..expert_count).map(|index| 2 * index);
        let stripes = experts.clone().flat_map(|expert| expert * STRIPES_PER_EXPERT..(expert + 1) * STRIPES_PER_EXPERT);
        let create_chunk = |stripe: u32| ChunkInfo {
            stripe: StripeIndex(stripe),
            hash: Hash::compute(&stripe.to_le_bytes()),
            length: get_length(stripe),
        };
        Manifest {
            cluster_id: "test".into(),
            site: "site".into(),
            base_version: Version(3),
            tokens: TokenCounts(experts.map(|expert| (ExpertIndex(expert), 7)).collect()),
            chunks: stripes.map(create_chunk).collect(),
            nonce: 5,
            encoding: Some(Encoding::Quantized),
            unused_tensors: TensorSet(vec![[1, 2]]),
            privacy: None,
            training_config_hash: None,
            package_hash: None,
        }
    }

    fn count_disk_bytes(summary: &ManifestSummary) -> usize {
        summary.iterate_chunks().map(|chunk| get_record_bytes(chunk.max_length as usize)).sum()
    }

    #[test]
    fn summary_below_level_5_has_the_encoding_of_its_manifest() {
        for manifest in [create_manifest(2, |stripe| 1 + stripe), create_manifest(0, |_| 1)] {
            let (summary, encoded) =
                (manifest.summarize(FeatureLevel::V4), rmp_serde::to_vec_named(&manifest).unwrap());
            assert_eq!(rmp_serde::to_vec_named(&summary).unwrap(), encoded);
            assert_eq!(rmp_serde::from_slice::<ManifestSummary>(&encoded).unwrap(), summary);
        }
    }

    #[test]
    fn summary_bounds_every_chunk_and_grows_with_the_experts_only() {
        let patterns: [fn(u32) -> u32; 3] =
            [|_| 170_000, |stripe| 170_000 + stripe * 7919 % 6000, |stripe| if stripe % 2 == 0 { 1 } else { 2 << 20 }];
        for get_length in patterns {
            let manifest = create_manifest(50, get_length);
            let summary = manifest.summarize(FeatureLevel::V5);
            let encoded = rmp_serde::to_vec_named(&summary).unwrap();
            assert!(encoded.len() < 2500, "{} bytes", encoded.len());
            assert_eq!(rmp_serde::from_slice::<ManifestSummary>(&encoded).unwrap(), summary);
            assert!(summary.iterate_stripes().eq(manifest.chunks.iter().map(|chunk| chunk.stripe)));
            for stripe in (0..101 * STRIPES_PER_EXPERT).map(StripeIndex) {
                let (bound, chunk) = (summary.find_chunk(stripe), manifest.find_chunk(stripe));
                assert_eq!(bound.is_some(), chunk.is_some());
                assert!(bound.map(|bound| bound.max_length) >= chunk.map(|chunk| chunk.length));
            }
            assert_eq!(summary.get_encoded_bytes(), manifest.get_encoded_bytes());
            assert_eq!(summary.build_manifest(manifest.chunks.clone()), manifest);
        }
    }

    #[test]
    fn disk_space_is_exact_for_few_sizes_and_within_6_percent_for_similar_ones() {
        let compare_bytes = |manifest: Manifest| {
            [FeatureLevel::V5, FeatureLevel::V4].map(|level| count_disk_bytes(&manifest.summarize(level)))
        };
        let [bound, exact] = compare_bytes(create_manifest(50, |stripe| 1 + stripe / 50 * 10_000 + stripe % 2));
        assert_eq!(bound, exact);
        let [bound, exact] = compare_bytes(create_manifest(50, |stripe| 170_000 + stripe * 7919 % 6000));
        assert!(bound > exact && 100 * bound <= 106 * exact, "{bound} for {exact}");
    }
}
