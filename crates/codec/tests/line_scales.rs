//! The rounded copy of a matrix is accurate in each row and column, whatever their scales.

use moefed_codec::{WeightQuantizer, decode_weights};
use moefed_protocol::layout::Striping;
use moefed_protocol::{Dtype, ExpertIndex, FeatureLevel, Group, ModelLayout, TensorInfo, TensorRole};

const ROW_COUNT: usize = 250;
const COLUMN_COUNT: usize = 31;

/// Returns the weights and their copy after a large update. The stripes begin in the middle of rows.
fn round_matrix(get_scale: impl Fn(usize) -> f32, feature_level: FeatureLevel) -> (Vec<f32>, Vec<f32>) {
    let expert = ExpertIndex(0);
    let create_tensor = |name: &str, shape, role| TensorInfo { name: name.into(), dtype: Dtype::F32, shape, role };
    let tensors = vec![
        create_tensor("experts.0.weight", vec![ROW_COUNT as u64, COLUMN_COUNT as u64], TensorRole::Expert { expert }),
        create_tensor("gate.bias", vec![1], TensorRole::Router { first_expert: expert }),
    ];
    let striping = Striping { max_stripe_bytes: 12_000, stripe_count_multiple: 1, min_stripe_bytes: 4 };
    let layout = ModelLayout::new(1, tensors, striping).unwrap();
    let weights: Vec<f32> =
        (0..ROW_COUNT * COLUMN_COUNT).map(|index| get_scale(index) * ((index * index) as f32).sin()).collect();
    let mut copy = Vec::new();
    for stripe in layout.iterate_group_stripes(Group::Expert(expert)) {
        let quantizer = WeightQuantizer::new(&layout, stripe);
        let values = &weights[copy.len()..][..layout.get_stripe(stripe).parameter_count];
        let mut decoded = vec![0.0; values.len()];
        let precision = quantizer.select_precision(values, Some(&decoded));
        let precision = quantizer.refine_precision(&layout, stripe, values, precision, feature_level);
        decode_weights(&quantizer.encode_weights(values, precision, None, FeatureLevel::LATEST).1, None, &mut decoded)
            .unwrap();
        copy.extend(decoded);
    }
    (weights, copy)
}

fn measure_error((weights, copy): &(Vec<f32>, Vec<f32>), is_measured: impl Fn(usize) -> bool) -> f32 {
    let indexes = || (0..weights.len()).filter(|index| is_measured(*index));
    indexes().map(|index| (copy[index] - weights[index]).abs()).sum::<f32>()
        / indexes().map(|index| weights[index].abs()).sum::<f32>()
}

#[test]
fn small_row_or_column_keeps_its_relative_accuracy() {
    let lines: [fn(usize) -> bool; 2] = [|index| index % COLUMN_COUNT == 7, |index| index / COLUMN_COUNT == 200];
    for is_in_line in lines {
        for scale in [0.05, 1e-2, 1e-3, 1e-4, 1e-6] {
            let result = round_matrix(|index| if is_in_line(index) { scale } else { 1.0 }, FeatureLevel::V3);
            assert!(measure_error(&result, is_in_line) < 0.01, "scale {scale}");
        }
    }
}

#[test]
fn even_matrix_keeps_its_coarse_step_despite_zero_lines() {
    for scale in [1.0, 0.3, 1e-12, 0.0] {
        let result = round_matrix(|index| if index % COLUMN_COUNT == 7 { scale } else { 1.0 }, FeatureLevel::V3);
        assert!(measure_error(&result, |_| true) > 0.01, "scale {scale}");
    }
}

#[test]
fn exact_copy_requires_feature_level_3() {
    let get_scale = |index| if index % COLUMN_COUNT == 7 { 1e-5 } else { 1.0 };
    let [earlier_error, error] =
        [FeatureLevel::V2, FeatureLevel::V3].map(|level| measure_error(&round_matrix(get_scale, level), |_| true));
    assert!(error == 0.0 && 0.0 < earlier_error && earlier_error < 1e-5);
}
