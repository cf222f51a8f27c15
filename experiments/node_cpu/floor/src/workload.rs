//! The model, its placement and the submissions, which the nodes and the sites both derive from workload.json.
//!
//! That file is the output of `moefed simulate --print-workload --workload meridale --sites 40 --rounds 3`.

use anyhow::Result;
use moefed_protocol::layout::Striping;
use moefed_protocol::{Dtype, ExpertIndex, ModelLayout, StripeIndex, TensorInfo, TensorRole, TokenCounts};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use serde::Deserialize;

pub const NODE_COUNT: usize = 5;
pub const REPLICA_COUNT: usize = 3;

#[derive(Deserialize)]
struct ModelShape {
    expert_count: u32,
    expert_bytes: u64,
    gate_bytes: u64,
}

#[derive(Deserialize)]
pub struct SiteLink {
    pub uplink_mbps: f64,
    pub downlink_mbps: f64,
}

#[derive(Deserialize)]
pub struct Submission {
    pub tokens: TokenCounts,
}

#[derive(Deserialize)]
pub struct Round {
    /// One for each site, in the order of the sites.
    pub submissions: Vec<Submission>,
}

#[derive(Deserialize)]
pub struct Workload {
    model: ModelShape,
    pub sites: Vec<SiteLink>,
    pub rounds: Vec<Round>,
}

pub fn load_workload() -> Result<(Workload, ModelLayout)> {
    let workload: Workload = serde_json::from_str(include_str!("../workload.json"))?;
    let ModelShape { expert_count, expert_bytes, gate_bytes } = workload.model;
    let create_tensor = |name, bytes: u64, role| TensorInfo { name, dtype: Dtype::F32, shape: vec![bytes / 4], role };
    let experts = (0..expert_count)
        .map(ExpertIndex)
        .map(|expert| create_tensor(format!("experts.{expert}"), expert_bytes, TensorRole::Expert { expert }));
    let tensors = experts.chain([create_tensor("gate".into(), gate_bytes, TensorRole::Shared)]).collect();
    Ok((workload, ModelLayout::new(expert_count, tensors, Striping::default())?))
}

/// Returns the indexes of the nodes that hold `stripe`. The first is its leader.
pub fn list_replicas(stripe: u32) -> [usize; REPLICA_COUNT] {
    std::array::from_fn(|rank| (stripe as usize + rank) % NODE_COUNT)
}

/// Returns an endless sequence of normal values that depends on `key` and `deviation` alone.
pub fn generate_normals(key: &[usize], deviation: f32) -> impl Iterator<Item = f32> + use<> {
    let generator = SmallRng::from_seed(blake3::hash(bytemuck::cast_slice(key)).into());
    generator.sample_iter(StandardNormal).map(move |value: f32| deviation * value)
}

pub fn generate_initial_weights(layout: &ModelLayout, stripe: StripeIndex) -> Vec<f32> {
    let mut weights = vec![0.0; layout.get_stripe(stripe).parameter_count];
    weights.iter_mut().zip(generate_normals(&[stripe.to_usize()], 0.02)).for_each(|(weight, value)| *weight = value);
    weights
}
