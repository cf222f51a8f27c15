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
//! The result depends on the set of submissions alone. A parameter with `N = 0` keeps its bits.

mod audit_sum;
mod kernels;
mod policy;
mod stripe_sum;

use moefed_protocol::limits::MAX_ABS_DELTA;

pub use audit_sum::AuditSum;
pub use policy::apply_token_cap;
pub use stripe_sum::StripeSum;

/// Deltas are rounded to multiples of the inverse of this value.
const FIXED_POINT_SCALE: f64 = (1u64 << 40) as f64;

/// Returns the index of the first delta that is not finite or whose magnitude is not below `max_abs_delta`. The rule's
/// own limit, [`MAX_ABS_DELTA`], applies even if `max_abs_delta` is larger.
pub fn find_invalid_delta(deltas: &[f32], max_abs_delta: f32) -> Option<usize> {
    check_deltas(deltas, max_abs_delta).err()
}

/// Returns the largest magnitude in `deltas`, or the index that [`find_invalid_delta`] returns.
pub fn check_deltas(deltas: &[f32], max_abs_delta: f32) -> Result<f32, usize> {
    let is_valid = |delta: f32| delta.abs() < max_abs_delta.min(MAX_ABS_DELTA);
    let magnitude = kernels::get_max_magnitude(deltas);
    if is_valid(magnitude) {
        return Ok(magnitude);
    }
    deltas.iter().position(|delta| !is_valid(*delta)).map_or(Ok(magnitude), Err)
}
