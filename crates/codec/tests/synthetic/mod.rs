//! Synthetic weights and deltas that compress like those of fine-tuning. The values are the same on every platform.

/// The parameters of one stripe of a 1 MB expert.
pub const STRIPE_LENGTH: usize = 62_500;

/// Returns approximately normal values: each is the centered sum of 12 uniform ones.
pub fn generate_normal(seed: u64, length: usize, deviation: f64) -> Vec<f32> {
    // A linear congruential generator. The library's generators may change between releases.
    let mut state = (seed + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mut generate_uniform = || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 11) as f64 / (1u64 << 53) as f64
    };
    (0..length).map(|_| (deviation * ((0..12).map(|_| generate_uniform()).sum::<f64>() - 6.0)) as f32).collect()
}

pub struct Training {
    pub base: Vec<f32>,
    pub trained: Vec<f32>,
    pub deltas: Vec<f32>,
}

/// Returns weights with a standard deviation of 0.02 that training changes by 0.0004.
pub fn generate_training(seed: u64, length: usize) -> Training {
    let base = generate_normal(2 * seed, length, 0.02);
    let steps = generate_normal(2 * seed + 1, length, 0.0004);
    let trained: Vec<f32> = base.iter().zip(steps).map(|(base, step)| base + step).collect();
    let deltas = trained.iter().zip(&base).map(|(trained, base)| trained - base).collect();
    Training { base, trained, deltas }
}

pub fn copy_as_bf16(values: &[f32]) -> Vec<f32> {
    let mut rounded = values.to_vec();
    moefed_codec::round_to_bf16(&mut rounded);
    rounded
}
