//! The counts that weight each submission: the token cap, unused tensors, and the grouping by base version.

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_protocol::layout::{Slice, Stripe};
use moefed_protocol::round::RoundRecord;
use moefed_protocol::{ExpertIndex, FeatureLevel, GateWeighting, Group, MergePolicy, TensorSet, TokenCounts, Version};

/// What determines a submission's weight in each parameter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubmissionWeights {
    /// Shared, because an audit copies these weights for each chunk.
    pub(crate) tokens: Arc<TokenCounts>,
    pub(crate) unused_tensors: TensorSet,
    total_count: u64,
}

impl SubmissionWeights {
    /// `tokens` holds all the submission's counts, after [`apply_token_cap`].
    pub fn new(tokens: TokenCounts, unused_tensors: TensorSet) -> Self {
        Self { total_count: tokens.get_total(), tokens: tokens.into(), unused_tensors }
    }
}

/// For a submission that names no unused tensor.
impl From<&TokenCounts> for SubmissionWeights {
    fn from(tokens: &TokenCounts) -> Self {
        Self::new(tokens.clone(), TensorSet::default())
    }
}

/// The count that weights a range of parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Weighting {
    Expert(ExpertIndex),
    RouterRow(ExpertIndex),
    Shared { tensor_index: usize },
}

impl Weighting {
    pub fn for_slice(group: Group, slice: &Slice) -> Self {
        match group {
            Group::Expert(expert) => Self::Expert(expert),
            Group::Gate => slice.router_row.map_or(Self::Shared { tensor_index: slice.tensor_index }, Self::RouterRow),
            Group::Frozen => panic!("a frozen stripe cannot be merged"),
        }
    }

    pub fn get_weight(self, submission: &SubmissionWeights, policy: &MergePolicy) -> u64 {
        match (self, policy.gate_weighting) {
            (Self::Expert(expert), _) | (Self::RouterRow(expert), GateWeighting::PerRow) => {
                submission.tokens.0.get(&expert).copied().map_or(0, u64::from)
            }
            (Self::Shared { tensor_index }, _) if submission.unused_tensors.contains_tensor(tensor_index) => 0,
            (Self::RouterRow(_), GateWeighting::Total) | (Self::Shared { .. }, _) => submission.total_count,
        }
    }
}

/// Returns the counts that weight a submission. If `total`, which is their sum plus `other_token_count`, exceeds
/// `policy.site_token_cap`, each count `n` becomes `max(1, floor(n * cap / total))`.
pub fn apply_token_cap(tokens: &TokenCounts, other_token_count: u64, policy: &MergePolicy) -> TokenCounts {
    let total = tokens.get_total() + other_token_count;
    let Some(cap) = policy.site_token_cap.filter(|cap| total > *cap) else { return tokens.clone() };
    // The quotient is below `count`, because `cap` is below `total`.
    let scale_count = |count: u32| (u128::from(count) * u128::from(cap) / u128::from(total)) as u32;
    TokenCounts(tokens.0.iter().map(|(expert, count)| (*expert, scale_count(*count).max(1))).collect())
}

/// Returns the `other_token_count` of each of a round's `submissions`, which are pairs of a site and its counts: the
/// total of the same site's other submissions. It is 0 without a cap, and at feature level 1.
pub fn count_other_tokens<'a>(
    submissions: impl Iterator<Item = (&'a str, &'a TokenCounts)> + Clone,
    policy: &MergePolicy,
    feature_level: FeatureLevel,
) -> Vec<u64> {
    let mut totals = BTreeMap::<_, u64>::new();
    if policy.site_token_cap.is_some() && feature_level >= FeatureLevel::V2 {
        submissions.clone().for_each(|(site, tokens)| *totals.entry(site).or_default() += tokens.get_total());
    }
    submissions.map(|(site, tokens)| totals.get(site).map_or(0, |total| total - tokens.get_total())).collect()
}

/// Returns the counts that weight each contribution of `record`.
pub fn list_capped_tokens(record: &RoundRecord) -> Vec<TokenCounts> {
    let submissions = record.contributions.iter().map(|entry| (entry.site.as_str(), &entry.tokens));
    let other_counts = count_other_tokens(submissions.clone(), &record.policy, record.feature_level);
    submissions.zip(other_counts).map(|((_, tokens), count)| apply_token_cap(tokens, count, &record.policy)).collect()
}

/// The submissions to one stripe that have the same base version.
pub struct BaseGroup {
    /// The stripe in that version.
    pub weights: Vec<f32>,
    pub submissions: Vec<SubmissionWeights>,
}

/// Groups a stripe's submissions by base version, for the merge of statistics. Returns no
/// group if `stripe` has no statistic, or if `feature_level` merges statistics like trained parameters.
pub fn group_by_base(
    stripe: &Stripe,
    feature_level: FeatureLevel,
    submissions: impl IntoIterator<Item = (Version, SubmissionWeights)>,
) -> BTreeMap<Version, Vec<SubmissionWeights>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    if feature_level >= FeatureLevel::V2 && stripe.slices.iter().any(|slice| slice.statistic.is_some()) {
        submissions.into_iter().for_each(|(version, submission)| groups.entry(version).or_default().push(submission));
    }
    groups
}
