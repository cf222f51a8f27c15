//! A small synthetic model, and an implementation of the merge rule that shares no code with the product.

use std::collections::BTreeMap;
use std::path::Path;

use rand::Rng;
use rand::rngs::StdRng;
use safetensors::tensor::TensorView;
use safetensors::{Dtype, SafeTensors};
use serde_json::json;

use super::Submission;

pub const EXPERT_COUNT: u32 = 16;
const ROUTER_NAME: &str = "gate.weight";
const ROUTER_WIDTH: usize = 6;
const FIXED_POINT_SCALE: f64 = (1u64 << 40) as f64;

/// The tensors of a model or of deltas, by name.
#[derive(Clone, Debug)]
pub struct Model(pub BTreeMap<String, Vec<f32>>);

impl Model {
    /// Draws the gate's tensors and those of `experts` uniformly from `-scale..scale`.
    pub fn generate(random: &mut StdRng, experts: impl IntoIterator<Item = u32>, scale: f32) -> Self {
        let mut lengths = vec![(ROUTER_NAME.to_owned(), EXPERT_COUNT as usize * ROUTER_WIDTH), ("gate.norm".into(), 7)];
        for expert in experts {
            lengths.extend([(format!("experts.{expert}.weight"), 4096), (format!("experts.{expert}.bias"), 33)]);
        }
        let mut draw = |length| (0..length).map(|_| random.random_range(-scale..scale)).collect();
        Self(lengths.into_iter().map(|(name, length)| (name, draw(length))).collect())
    }

    pub fn save(&self, path: &Path) {
        let views = self.0.iter().map(|(name, values)| {
            (name, TensorView::new(Dtype::F32, get_shape(name, values), bytemuck::cast_slice(values)).unwrap())
        });
        safetensors::serialize_to_file(views, None, path).unwrap();
    }

    /// Writes the file without the safetensors library, which always sorts the tensors by name.
    pub fn save_in_reverse_order(&self, path: &Path) {
        let (mut entries, mut data) = (Vec::new(), Vec::new());
        for (name, values) in self.0.iter().rev() {
            let offsets = [data.len(), data.len() + 4 * values.len()];
            let entry = json!({"dtype": "F32", "shape": get_shape(name, values), "data_offsets": offsets});
            entries.push(format!("{name:?}: {entry}"));
            data.extend_from_slice(bytemuck::cast_slice(values));
        }
        let header = format!("{{{}}}", entries.join(", "));
        std::fs::write(path, [&(header.len() as u64).to_le_bytes()[..], header.as_bytes(), &data].concat()).unwrap();
    }

    #[track_caller]
    pub fn assert_equals_file(&self, path: &Path) {
        let bytes = std::fs::read(path).unwrap();
        let file = SafeTensors::deserialize(&bytes).unwrap();
        assert_eq!(file.len(), self.0.len());
        for (name, values) in &self.0 {
            assert!(file.tensor(name).unwrap().data() == bytemuck::cast_slice::<f32, u8>(values), "{name} differs");
        }
    }

    pub fn merge(&self, submissions: &[&Submission]) -> Self {
        let mut merged = self.clone();
        for (name, values) in &mut merged.0 {
            for (index, value) in values.iter_mut().enumerate() {
                let (mut weighted_sum, mut total_weight) = (0i128, 0i128);
                for submission in submissions {
                    let Some(weight) = get_weight(submission, name, index) else { continue };
                    let delta = f64::from(submission.deltas.0[name][index]);
                    weighted_sum += weight * (delta * FIXED_POINT_SCALE).round_ties_even() as i128;
                    total_weight += weight;
                }
                if total_weight > 0 {
                    *value =
                        (f64::from(*value) + weighted_sum as f64 / (total_weight as f64 * FIXED_POINT_SCALE)) as f32;
                }
            }
        }
        merged
    }
}

fn get_shape(tensor_name: &str, values: &[f32]) -> Vec<usize> {
    if tensor_name == ROUTER_NAME { vec![EXPERT_COUNT as usize, ROUTER_WIDTH] } else { vec![values.len()] }
}

fn get_weight(submission: &Submission, tensor_name: &str, element_index: usize) -> Option<i128> {
    let expert = match tensor_name.strip_prefix("experts.") {
        Some(suffix) => suffix.split('.').next().unwrap().parse().unwrap(),
        None if tensor_name == ROUTER_NAME => (element_index / ROUTER_WIDTH) as u32,
        None => return Some(submission.tokens.values().copied().map(i128::from).sum()),
    };
    submission.tokens.get(&expert).copied().map(i128::from)
}
