//! The token cap of a merge policy.

use std::collections::BTreeMap;

use moefed_protocol::{ExpertIndex, MergePolicy, TokenCounts};

/// Returns the counts that weight a submission. If their total exceeds `policy.site_token_cap`, each count `n` becomes
/// `max(1, floor(n * cap / total))`.
pub fn apply_token_cap(tokens: &TokenCounts, policy: &MergePolicy) -> BTreeMap<ExpertIndex, u32> {
    let total = tokens.get_total();
    let Some(cap) = policy.site_token_cap.filter(|cap| total > *cap) else { return tokens.0.clone() };
    // The quotient is below `count`, because `cap` is below `total`.
    let scale_count = |count: u32| (u128::from(count) * u128::from(cap) / u128::from(total)) as u32;
    tokens.0.iter().map(|(expert, count)| (*expert, scale_count(*count).max(1))).collect()
}
