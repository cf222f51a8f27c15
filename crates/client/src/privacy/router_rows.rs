//! Keeps the sent rows of a router's delta from revealing the rows that are withheld.
//!
//! A token's gradients on the rows of a softmax router sum to zero. In the sum of the sent rows, or of any group of
//! them that shares its tokens, those tokens cancel, and only the few that also reached a withheld expert remain.
//! journal/privacy-floors.md compares the alternatives.

use std::collections::BTreeMap;

use moefed_protocol::{ExpertIndex, Group, ModelLayout, StripeIndex};

pub(crate) type RouterRows = BTreeMap<ExpertIndex, Vec<f32>>;
/// By the index of the tensor.
pub(crate) type Routers = BTreeMap<usize, RouterRows>;

/// Shorter vectors are parallel by chance.
const MIN_ROW_LENGTH: usize = 8;
/// A combination of rows counts as a cancellation if it leaves less than this share of its longest row.
const MAX_RESIDUAL_SHARE: f64 = 1.0 / 3.0;

pub(crate) fn list_router_stripes(layout: &ModelLayout) -> Vec<StripeIndex> {
    let has_router = |stripe: &StripeIndex| layout.get_stripe(*stripe).slices.iter().any(|it| it.router_row.is_some());
    layout.iterate_group_stripes(Group::Gate).filter(has_router).collect()
}

pub(crate) fn collect_routers(layout: &ModelLayout, stripes: &BTreeMap<StripeIndex, Vec<f32>>) -> Routers {
    let mut routers = Routers::new();
    for (stripe, values) in stripes {
        for (slice, expert) in layout.get_stripe(*stripe).slices.iter().filter_map(|it| Some((it, it.router_row?))) {
            let row = routers.entry(slice.tensor_index).or_default().entry(expert).or_default();
            row.extend(&values[slice.stripe_range.clone()]);
        }
    }
    routers
}

/// Returns the negative multiple of `base` without which the non-zero rows of `deltas` cancel, if there is one.
pub(crate) fn estimate_decay(deltas: &RouterRows, base: &RouterRows) -> Option<RouterRows> {
    let width = base.values().next().map(Vec::len).filter(|width| *width >= MIN_ROW_LENGTH)?;
    let experts = Vec::from_iter(deltas.keys().filter(|expert| deltas[expert].iter().any(|value| *value != 0.0)));
    let [mut delta_sum, base_sum] = [deltas, base].map(|rows| {
        let mut sum = vec![0.0; width];
        experts.iter().for_each(|expert| add_scaled(&mut sum, &rows[expert], 1.0));
        sum
    });
    let factor = -compute_dot(&delta_sum, &base_sum) / compute_dot(&base_sum, &base_sum);
    let max_squared_norm = MAX_RESIDUAL_SHARE.powi(2) * compute_dot(&delta_sum, &delta_sum);
    add_scaled(&mut delta_sum, &base_sum, factor);
    let scale_row = |expert: &ExpertIndex| (*expert, base[expert].iter().map(|it| -factor as f32 * it).collect());
    (compute_dot(&delta_sum, &delta_sum) < max_squared_norm && 0.0 < factor && factor < 1.0)
        .then(|| experts.into_iter().map(scale_row).collect())
}

/// Removes the sum of all rows. That slows the router's learning, so it is only for a sum that few records shaped.
pub(super) fn center_rows(rows: &mut [&mut [f32]], is_decay_removed: bool) {
    let mut sum = vec![0.0; rows.first().map_or(0, |row| row.len())];
    rows.iter().for_each(|row| add_scaled(&mut sum, row, 1.0));
    // Rows that move together have a long sum. Their own tokens made it, and the router needs it to favour them.
    // Weight decay also makes a long sum, from which a reader can subtract it. A single row has no cancellation.
    let may_hide_cancellation = !is_decay_removed && rows.len() > 1;
    if may_hide_cancellation || compute_dot(&sum, &sum) < rows.iter().map(|row| compute_dot(row, row)).sum() {
        let scale = -1.0 / rows.len() as f64;
        rows.iter_mut().for_each(|row| add_scaled(row, &sum, scale));
    }
}

/// Replaces each row that the shorter ones nearly span by its projection on them, which removes any group's small sum.
pub(super) fn project_rows(mut rows: Vec<&mut [f32]>) {
    rows.sort_by_cached_key(|row| compute_dot(row, row).to_bits());
    let mut basis: Vec<(Vec<f32>, f64)> = Vec::new();
    for row in rows {
        let mut residual = row.to_vec();
        for (vector, squared_norm) in &basis {
            let scale = -compute_dot(&residual, vector) / squared_norm;
            add_scaled(&mut residual, vector, scale);
        }
        let squared_norm = compute_dot(&residual, &residual);
        if squared_norm <= MAX_RESIDUAL_SHARE.powi(2) * compute_dot(row, row) {
            add_scaled(row, &residual, -1.0);
        } else {
            basis.push((residual, squared_norm));
        }
    }
}

fn compute_dot(left: &[f32], right: &[f32]) -> f64 {
    left.iter().zip(right).map(|(left, right)| f64::from(*left) * f64::from(*right)).sum()
}

pub(super) fn add_scaled(target: &mut [f32], vector: &[f32], scale: f64) {
    target.iter_mut().zip(vector).for_each(|(target, value)| *target += (scale * f64::from(*value)) as f32);
}
