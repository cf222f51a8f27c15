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

mod aggregator;
mod audit_sum;
mod chunk;
mod deltas;
mod kernels;
mod limbs;
mod policy;
mod stripe_sum;
mod validation;

pub use aggregator::Aggregator;
pub use audit_sum::AuditSum;
pub use chunk::{Chunk, ChunkSet, Contributor, PlanChunks, group_chunks};
pub use deltas::{DeltaError, Deltas};
pub use kernels::sum_squares;
pub use policy::{
    BaseGroup, SubmissionWeights, apply_token_cap, count_other_tokens, group_by_base, list_capped_tokens,
};
pub use stripe_sum::{StripeSum, SumChange};
pub use validation::{ChunkMagnitude, DeltaLimits, combine_magnitudes, validate_chunk};
