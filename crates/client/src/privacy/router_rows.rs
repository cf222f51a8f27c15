//! Keeps the sent rows of a router's delta from revealing the rows that are withheld.
//!
//! A token's gradients on the rows of a softmax router sum to zero. In the sum of the sent rows, or of any group of
//! them that shares its tokens, those tokens cancel, and only the few that also reached a withheld expert remain.
//! journal/privacy-floors.md compares the alternatives.

/// A combination of rows counts as a cancellation if it leaves less than this share of its longest row.
const MAX_RESIDUAL_SHARE: f64 = 1.0 / 3.0;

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

fn add_scaled(target: &mut [f32], vector: &[f32], scale: f64) {
    target.iter_mut().zip(vector).for_each(|(target, value)| *target += (scale * f64::from(*value)) as f32);
}
