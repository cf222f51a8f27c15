//! The replicated state of one expert of 1 MB: the exact sum of its deltas.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use bytes::Bytes;
use moefed_consensus::{Member, StateMachine};
use moefed_merge::StripeSum;
use moefed_protocol::layout::Striping;
use moefed_protocol::{Dtype, ExpertIndex, Hash, ModelLayout, StripeIndex, TensorInfo, TensorRole, TokenCounts};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};

const PARAMETER_COUNT: usize = 250_000;

/// Every expert starts from these synthetic weights.
pub static BASE: LazyLock<Vec<f32>> = LazyLock::new(|| draw_normal(0, 0.02));

static LAYOUT: LazyLock<ModelLayout> = LazyLock::new(|| {
    let create_tensor = |name: &str, role| TensorInfo {
        name: name.into(),
        dtype: Dtype::F32,
        shape: vec![PARAMETER_COUNT as u64],
        role,
    };
    let tensors = vec![
        create_tensor("gate", TensorRole::Shared),
        create_tensor("expert", TensorRole::Expert { expert: ExpertIndex(0) }),
    ];
    ModelLayout::new(1, tensors, Striping { stripe_count_multiple: 1, ..Striping::default() })
        .expect("the layout is valid")
});

pub fn draw_normal(seed: u64, deviation: f32) -> Vec<f32> {
    let samples = SmallRng::seed_from_u64(seed).sample_iter::<f32, _>(rand_distr::StandardNormal);
    samples.take(PARAMETER_COUNT).map(|sample| sample * deviation).collect()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Create(Vec<(u32, String)>),
    AddDelta { site: usize, token_count: u32, encoded: Bytes },
}

/// Never snapshotted: the node sets thresholds that a run does not reach.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Expert {
    members: Vec<(u32, String)>,
    sites: BTreeSet<usize>,
    #[serde(skip)]
    sum: Option<StripeSum>,
}

impl Expert {
    pub fn compute_hash(&self) -> Hash {
        self.sum
            .as_ref()
            .map_or_else(Hash::default, |sum| Hash::compute(bytemuck::cast_slice(&sum.compute_weights(&BASE))))
    }
}

impl StateMachine for Expert {
    type Command = Command;
    type Response = ();

    fn apply(&mut self, _log_index: u64, command: Command, _archive: &mut Vec<(String, Vec<u8>)>) {
        match command {
            Command::Create(members) => self.members = members,
            Command::AddDelta { site, token_count, encoded } if self.sites.insert(site) => {
                let mut deltas = vec![0.0; PARAMETER_COUNT];
                moefed_codec::decode_delta(&encoded, Some(&BASE), &mut deltas).expect("the driver sends valid deltas");
                let sum = self.sum.get_or_insert_with(|| StripeSum::new(&LAYOUT, StripeIndex(1), Default::default()));
                sum.add(&TokenCounts([(ExpertIndex(0), token_count)].into()), &deltas);
            }
            Command::AddDelta { .. } => {}
        }
    }

    fn list_members(&self) -> Vec<Member> {
        self.members
            .iter()
            .map(|(node_id, address)| Member { node_id: *node_id, peer_address: address.clone(), is_voter: true })
            .collect()
    }
}
