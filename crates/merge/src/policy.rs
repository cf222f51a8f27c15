//! The counts that weight each submission: the token cap, and their grouping by base version.

use std::collections::BTreeMap;

use moefed_protocol::layout::Stripe;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::{FeatureLevel, MergePolicy, TokenCounts, Version};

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
    /// Each submission's counts, after the token cap.
    pub tokens: Vec<TokenCounts>,
}

/// Groups the capped counts of a stripe's submissions by base version, for the merge of statistics. Returns no
/// group if `stripe` has no statistic, or if `feature_level` merges statistics like trained parameters.
pub fn group_by_base(
    stripe: &Stripe,
    feature_level: FeatureLevel,
    submissions: impl IntoIterator<Item = (Version, TokenCounts)>,
) -> BTreeMap<Version, Vec<TokenCounts>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    if feature_level >= FeatureLevel::V2 && stripe.slices.iter().any(|slice| slice.statistic.is_some()) {
        submissions.into_iter().for_each(|(base_version, tokens)| groups.entry(base_version).or_default().push(tokens));
    }
    groups
}
