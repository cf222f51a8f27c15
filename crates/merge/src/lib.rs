//! The merge rule. This crate performs no I/O. docs/merge.md is the reference.
//!
//! For each parameter, over the submissions that have a weight `n` for it:
//!
//! ```text
//! q    = round_half_even(delta * 2^40)
//! S    = sum of n * q                       (exact)
//! N    = sum of n
//! next = f32(f64(base) + f64(S) / (f64(N) * 2^40))
//! ```
//!
//! A statistic replaces `f64(base)` with the weighted mean of the submissions' own bases.
//!
//! The result depends on the set of submissions alone. A parameter with `N = 0` keeps its bits.

mod audit_sum;
mod kernels;
mod policy;
mod stripe_sum;
mod validation;

use std::collections::BTreeMap;

pub use audit_sum::AuditSum;
use moefed_protocol::layout::Stripe;
use moefed_protocol::{FeatureLevel, TokenCounts, Version};
pub use policy::{apply_token_cap, count_other_tokens, list_capped_tokens};
pub use stripe_sum::StripeSum;
pub use validation::{
    ChunkMagnitude, DeltaLimits, check_deltas, combine_magnitudes, find_invalid_delta, validate_chunk,
};

/// Deltas are rounded to multiples of the inverse of this value.
const FIXED_POINT_SCALE: f64 = (1u64 << 40) as f64;

/// The submissions to one stripe that have the same base version.
pub struct BaseGroup {
    /// The stripe in that version.
    pub weights: Vec<f32>,
    /// Each submission's counts, after the token cap.
    pub tokens: Vec<TokenCounts>,
}

/// Groups the capped counts of a stripe's submissions by base version, for [`StripeSum::write_statistics`]. Returns no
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
