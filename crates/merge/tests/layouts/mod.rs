//! A model layout for tests and benchmarks.

use moefed_protocol::layout::Striping;
use moefed_protocol::{Dtype, ExpertIndex, ModelLayout, TensorInfo, TensorRole, TokenCounts};

/// The gate is `gate.bias` [experts], `gate.shared` [width] and `gate.weight` [experts, width], in that order. Each
/// expert has `width` parameters.
pub fn create_layout(expert_count: u32, width: u64, max_stripe_bytes: u32) -> ModelLayout {
    let create_tensor = |name: &str, shape: &[u64], role| TensorInfo {
        name: name.into(),
        dtype: Dtype::F32,
        shape: shape.into(),
        role,
    };
    let first_expert = ExpertIndex(0);
    let tensors = vec![
        create_tensor("experts.weight", &[expert_count.into(), width], TensorRole::FusedExperts { first_expert }),
        create_tensor("gate.bias", &[expert_count.into()], TensorRole::Router { first_expert }),
        create_tensor("gate.shared", &[width], TensorRole::Shared),
        create_tensor("gate.weight", &[expert_count.into(), width], TensorRole::Router { first_expert }),
    ];
    ModelLayout::new(
        expert_count,
        tensors,
        Striping { max_stripe_bytes, stripe_count_multiple: 1, min_stripe_bytes: 4 },
    )
    .unwrap()
}

pub fn create_tokens(counts: impl IntoIterator<Item = (u32, u32)>) -> TokenCounts {
    TokenCounts(counts.into_iter().map(|(expert, count)| (ExpertIndex(expert), count)).collect())
}
