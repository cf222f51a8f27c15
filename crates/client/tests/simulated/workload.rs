//! The model of these tests, which has a router, a frozen tensor and several stripes for each expert.

use std::collections::BTreeSet;
use std::sync::Arc;

use moefed_client::{StripeSource, SubmissionInput};
use moefed_platform::simulation::run_simulation;
use moefed_protocol::{
    Dtype, Encoding, ExpertIndex, ModelLayout, StripeIndex, TensorInfo, TensorRole, TokenCounts, Verdict, Version,
};
use moefed_test_cluster::{ClusterOptions, TestCluster, get_test_seed};

pub const NODE_COUNT: usize = 5;
pub const EXPERT_COUNT: u32 = 12;
/// The gate and the frozen tensors have one stripe each.
pub const STRIPES_PER_EXPERT: usize = 4;

pub fn build_options(layout: ModelLayout, node_count: usize) -> ClusterOptions {
    let sites = vec!["north".into(), "south".into()];
    ClusterOptions {
        node_count: node_count as u32,
        layout: Some(layout),
        sites,
        uses_admin_link: true,
        ..Default::default()
    }
}

pub async fn import_model(cluster: &TestCluster) {
    cluster.import_model(create_source(0, 0.05)).await;
}

pub fn run_with_cluster(test: impl AsyncFnOnce(TestCluster)) {
    run_simulation(get_test_seed(), async |simulation| {
        let options = build_options(create_layout(EXPERT_COUNT, 64 << 10), NODE_COUNT);
        let cluster = TestCluster::start_empty(simulation, options).await;
        import_model(&cluster).await;
        test(cluster).await;
    });
}

/// Returns pseudorandom values in `-scale..scale` that depend on `seed` and the stripe alone.
pub fn create_source(seed: u64, scale: f32) -> Arc<dyn StripeSource> {
    Arc::new(move |stripe: StripeIndex, output: &mut [f32]| {
        let mut words = vec![0i32; output.len()];
        let mut hasher = blake3::Hasher::new();
        hasher.update(format!("{seed} {stripe}").as_bytes()).finalize_xof().fill(bytemuck::cast_slice_mut(&mut words));
        output.iter_mut().zip(words).for_each(|(value, word)| *value = word as f32 / i32::MAX as f32 * scale);
        Ok(())
    })
}

pub fn create_input(base_version: u64, experts: impl IntoIterator<Item = u32>, seed: u64) -> SubmissionInput {
    let tokens = TokenCounts(experts.into_iter().map(|expert| (ExpertIndex(expert), 100 + seed as u32)).collect());
    let deltas = create_source(seed, 0.001);
    SubmissionInput { base_version: Version(base_version), tokens, encoding: Encoding::Lossless, deltas }
}

pub fn select_experts(experts: impl IntoIterator<Item = u32>) -> BTreeSet<ExpertIndex> {
    experts.into_iter().map(ExpertIndex).collect()
}

pub fn create_layout(expert_count: u32, expert_parameter_count: u64) -> ModelLayout {
    let create_tensor = |name: String, shape: Vec<u64>, role| TensorInfo { name, dtype: Dtype::F32, shape, role };
    let mut tensors = vec![
        create_tensor(
            "gate.weight".into(),
            vec![expert_count.into(), 8],
            TensorRole::Router { first_expert: ExpertIndex(0) },
        ),
        create_tensor("backbone".into(), vec![100], TensorRole::Frozen),
    ];
    tensors.extend((0..expert_count).map(ExpertIndex).map(|expert| {
        create_tensor(format!("experts.{expert}.weight"), vec![expert_parameter_count], TensorRole::Expert { expert })
    }));
    ModelLayout::new(expert_count, tensors, Default::default()).unwrap()
}

/// Publishes one round in which site "south" changes `experts`.
pub async fn publish_round(cluster: &TestCluster, experts: impl IntoIterator<Item = u32>) {
    let version = cluster.admin.get_round().await.unwrap().version.0;
    let site = cluster.create_site("south").open().await;
    let receipt = site.submit(create_input(version, experts, 1000 + version)).await.unwrap();
    assert_eq!(receipt.status, Verdict::Accepted);
    cluster.admin.close_round().await.unwrap();
}
