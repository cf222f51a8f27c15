//! A submission's chunk for one stripe, and the chunks that a round's plan assigns to each stripe.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use moefed_protocol::plan::RoundPlan;
use moefed_protocol::{
    ApiError, ChunkSummary, Group, ManifestSummary, MergePolicy, NodeId, StripeIndex, SubmissionId, TokenCounts,
};

use crate::policy::{SubmissionWeights, apply_token_cap, count_other_tokens};

#[derive(Clone)]
pub struct Chunk {
    pub submission: SubmissionId,
    pub manifest: Arc<ManifestSummary>,
    /// See [`count_other_tokens`]. It is 0 unless the chunk comes from a round's plan.
    pub(crate) other_token_count: u64,
    pub stripe: StripeIndex,
}

/// Chunks for one stripe, at most one of each submission. A node has a round's chunks in such sets twice at the close, and
/// a sorted vector takes half the memory of a tree.
#[derive(Default)]
pub struct ChunkSet(Vec<Chunk>);

impl ChunkSet {
    fn search_submission(&self, submission: &SubmissionId) -> Result<usize, usize> {
        self.0.binary_search_by(|chunk| chunk.submission.cmp(submission))
    }

    pub fn find_chunk(&self, submission: &SubmissionId) -> Option<&Chunk> {
        self.search_submission(submission).ok().map(|index| &self.0[index])
    }

    pub fn contains_submission(&self, submission: &SubmissionId) -> bool {
        self.search_submission(submission).is_ok()
    }

    /// Replaces the chunk of the same submission.
    pub(crate) fn insert_chunk(&mut self, chunk: Chunk) {
        match self.search_submission(&chunk.submission) {
            Ok(index) => self.0[index] = chunk,
            Err(index) => {
                if self.0.len() == self.0.capacity() {
                    self.0.reserve_exact(self.0.len() / 4 + 1);
                }
                self.0.insert(index, chunk);
            }
        }
    }

    pub(crate) fn remove_chunks(&mut self, is_removed: impl Fn(&SubmissionId) -> bool) {
        self.0.retain(|chunk| !is_removed(&chunk.submission));
    }
}

impl Deref for ChunkSet {
    type Target = [Chunk];

    fn deref(&self) -> &[Chunk] {
        &self.0
    }
}

impl FromIterator<Chunk> for ChunkSet {
    fn from_iter<I: IntoIterator<Item = Chunk>>(chunks: I) -> Self {
        let mut set = Self::default();
        chunks.into_iter().for_each(|chunk| set.insert_chunk(chunk));
        set
    }
}

impl Chunk {
    pub fn find(
        submission: SubmissionId,
        manifest: Arc<ManifestSummary>,
        stripe: StripeIndex,
    ) -> Result<Self, ApiError> {
        match manifest.find_chunk(stripe) {
            Some(_) => Ok(Self { submission, manifest, other_token_count: 0, stripe }),
            None => Err(ApiError::invalid_input(format!("submission {submission} has no chunk for stripe {stripe}"))),
        }
    }

    pub fn get_summary(&self) -> ChunkSummary {
        self.manifest.find_chunk(self.stripe).expect("the manifest has this chunk")
    }

    pub fn get_weights(&self, policy: &MergePolicy) -> SubmissionWeights {
        let tokens = apply_token_cap(&self.manifest.tokens, self.other_token_count, policy);
        SubmissionWeights::new(tokens, self.manifest.unused_tensors.clone())
    }

    /// Returns the part of [`Self::get_weights`] that applies to a stripe of `group`.
    pub(crate) fn get_group_weights(&self, group: Group, policy: &MergePolicy) -> SubmissionWeights {
        let Group::Expert(expert) = group else { return self.get_weights(policy) };
        let tokens =
            TokenCounts(self.manifest.tokens.0.get(&expert).map(|count| (expert, *count)).into_iter().collect());
        let omitted_count = policy.site_token_cap.map_or(0, |_| self.manifest.tokens.get_total() - tokens.get_total());
        SubmissionWeights::new(
            apply_token_cap(&tokens, self.other_token_count + omitted_count, policy),
            Default::default(),
        )
    }
}

/// Finds single chunks of a round's plan.
pub struct PlanChunks<'a>(BTreeMap<SubmissionId, (&'a Arc<ManifestSummary>, u64)>);

impl<'a> PlanChunks<'a> {
    pub fn new(plan: &'a RoundPlan) -> Self {
        let counts = plan.submissions.values().map(|manifest| (manifest.site.as_str(), &manifest.tokens));
        let other_token_counts = count_other_tokens(counts, &plan.policy, plan.feature_level);
        Self(plan.submissions.keys().copied().zip(plan.submissions.values().zip(other_token_counts)).collect())
    }

    pub fn find_chunk(&self, submission: SubmissionId, stripe: StripeIndex) -> Option<Chunk> {
        let &(manifest, other_token_count) = self.0.get(&submission)?;
        Some(Chunk { other_token_count, ..Chunk::find(submission, manifest.clone(), stripe).ok()? })
    }
}

/// Returns the chunks of `plan` for each stripe that `node` holds and that a submission touches.
pub fn group_chunks(plan: &RoundPlan, node: NodeId) -> BTreeMap<StripeIndex, ChunkSet> {
    let mut chunks = BTreeMap::<_, ChunkSet>::new();
    for (submission, (manifest, other_token_count)) in PlanChunks::new(plan).0 {
        for stripe in manifest.iterate_stripes() {
            if plan.placement.get_stripe(stripe).is_held_by(node) {
                let chunk = Chunk { submission, manifest: manifest.clone(), other_token_count, stripe };
                chunks.entry(stripe).or_default().insert_chunk(chunk);
            }
        }
    }
    chunks
}
