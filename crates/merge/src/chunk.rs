//! A submission's chunk for one stripe, and the chunks that a round's plan assigns to each stripe.

use std::ops::Deref;
use std::sync::Arc;

use moefed_protocol::plan::RoundPlan;
use moefed_protocol::{
    ApiError, ChunkSummary, Group, ManifestSummary, MergePolicy, NodeId, StripeIndex, SubmissionId, TokenCounts,
};

use crate::policy::{SubmissionWeights, apply_token_cap, count_other_tokens};

/// A submission with what determines its weights.
#[derive(Clone)]
pub struct Contributor {
    pub submission: SubmissionId,
    pub manifest: Arc<ManifestSummary>,
    /// See [`count_other_tokens`]. It is 0 unless the contributor comes from a round's plan.
    pub(crate) other_token_count: u64,
}

impl PartialEq for Contributor {
    fn eq(&self, other: &Self) -> bool {
        self.submission == other.submission && self.other_token_count == other.other_token_count
    }
}

#[derive(Clone)]
pub struct Chunk {
    pub contributor: Contributor,
    pub stripe: StripeIndex,
}

impl Deref for Chunk {
    type Target = Contributor;

    fn deref(&self) -> &Contributor {
        &self.contributor
    }
}

/// The contributors of one stripe's chunks, in the order of their submissions' ids. In a round's plan, all stripes of a
/// group have the same set.
#[derive(Default, PartialEq)]
pub struct ChunkSet(Vec<Contributor>);

impl ChunkSet {
    fn search_submission(&self, submission: &SubmissionId) -> Result<usize, usize> {
        self.0.binary_search_by(|contributor| contributor.submission.cmp(submission))
    }

    pub fn find_contributor(&self, submission: &SubmissionId) -> Option<&Contributor> {
        self.search_submission(submission).ok().map(|index| &self.0[index])
    }

    pub fn contains_submission(&self, submission: &SubmissionId) -> bool {
        self.search_submission(submission).is_ok()
    }

    /// Returns whether the set has the submission of `contributor` with the same counts.
    pub fn contains_contributor(&self, contributor: &Contributor) -> bool {
        self.find_contributor(&contributor.submission) == Some(contributor)
    }

    /// Replaces the contributor of the same submission.
    pub(crate) fn insert_contributor(&mut self, contributor: Contributor) {
        match self.search_submission(&contributor.submission) {
            Ok(index) => self.0[index] = contributor,
            Err(index) => {
                if self.0.len() == self.0.capacity() {
                    self.0.reserve_exact(self.0.len() / 4 + 1);
                }
                self.0.insert(index, contributor);
            }
        }
    }

    pub(crate) fn remove_chunks(&mut self, is_removed: impl Fn(&SubmissionId) -> bool) {
        self.0.retain(|contributor| !is_removed(&contributor.submission));
    }
}

impl Deref for ChunkSet {
    type Target = [Contributor];

    fn deref(&self) -> &[Contributor] {
        &self.0
    }
}

impl FromIterator<Chunk> for ChunkSet {
    fn from_iter<I: IntoIterator<Item = Chunk>>(chunks: I) -> Self {
        let mut set = Self::default();
        chunks.into_iter().for_each(|chunk| set.insert_contributor(chunk.contributor));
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
            Some(_) => Ok(Self { contributor: Contributor { submission, manifest, other_token_count: 0 }, stripe }),
            None => Err(ApiError::invalid_input(format!("submission {submission} has no chunk for stripe {stripe}"))),
        }
    }

    pub fn get_summary(&self) -> ChunkSummary {
        self.manifest.find_chunk(self.stripe).expect("the manifest has this chunk")
    }
}

impl Contributor {
    /// `stripe` belongs to the gate or to one of the submission's experts.
    pub fn get_chunk(&self, stripe: StripeIndex) -> Chunk {
        Chunk { contributor: self.clone(), stripe }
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

/// Finds the chunks of a round's plan.
pub struct PlanChunks(ChunkSet);

impl PlanChunks {
    pub fn new(plan: &RoundPlan) -> Self {
        let counts = plan.submissions.values().map(|manifest| (manifest.site.as_str(), &manifest.tokens));
        let other_token_counts = count_other_tokens(counts, &plan.policy, plan.feature_level);
        let contributors =
            plan.submissions.iter().zip(other_token_counts).map(|((id, manifest), other_token_count)| Contributor {
                submission: *id,
                manifest: manifest.clone(),
                other_token_count,
            });
        Self(ChunkSet(contributors.collect()))
    }

    pub fn find_chunk(&self, submission: SubmissionId, stripe: StripeIndex) -> Option<Chunk> {
        let contributor = self.0.find_contributor(&submission)?;
        contributor.manifest.find_chunk(stripe).map(|_| contributor.get_chunk(stripe))
    }

    pub fn select_stripe(&self, stripe: StripeIndex) -> ChunkSet {
        self.0.iter().filter_map(|contributor| self.find_chunk(contributor.submission, stripe)).collect()
    }
}

/// Returns the chunks of `plan` for each stripe that `node` holds and that a submission touches, in stripe order. It takes
/// time in the counts and the stripes, not in the chunks.
pub fn group_chunks(plan: &RoundPlan, node: NodeId) -> Vec<(StripeIndex, Arc<ChunkSet>)> {
    let PlanChunks(gate_set) = PlanChunks::new(plan);
    let mut expert_members = vec![Vec::new(); plan.layout.get_expert_count() as usize];
    for contributor in gate_set.iter() {
        for expert in contributor.manifest.tokens.iterate_experts() {
            expert_members[expert.0 as usize].push(contributor.clone());
        }
    }
    let expert_sets = plan.layout.iterate_experts().map(Group::Expert).zip(expert_members.into_iter().map(ChunkSet));
    let sets = std::iter::once((Group::Gate, gate_set)).chain(expert_sets).filter(|(_, set)| !set.is_empty());
    let list_targets = |(group, set)| {
        let (stripes, set) = (plan.layout.iterate_group_stripes(group), Arc::new(set));
        let held_stripes = stripes.filter(move |stripe| plan.placement.get_stripe(*stripe).is_held_by(node));
        held_stripes.map(move |stripe| (stripe, Arc::clone(&set)))
    };
    sets.flat_map(list_targets).collect()
}
