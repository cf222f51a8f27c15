use moefed_protocol::layout::Striping;
use moefed_protocol::{Dtype, ExpertIndex, Group, ModelLayout, StripeIndex, TensorInfo, TensorRole};

const FIRST_EXPERT: ExpertIndex = ExpertIndex(0);

fn create_tensor(name: &str, dtype: Dtype, shape: &[u64], role: TensorRole) -> TensorInfo {
    TensorInfo { name: name.into(), dtype, shape: shape.to_vec(), role }
}

fn create_tensors(expert_length: u64) -> Vec<TensorInfo> {
    vec![
        create_tensor(
            "fused",
            Dtype::Bf16,
            &[2, expert_length],
            TensorRole::FusedExperts { first_expert: FIRST_EXPERT },
        ),
        create_tensor("router", Dtype::F32, &[2, 5], TensorRole::Router { first_expert: FIRST_EXPERT }),
        create_tensor("norm", Dtype::F32, &[7], TensorRole::Shared),
        create_tensor("mask", Dtype::U8, &[9], TensorRole::Frozen),
        create_tensor("steps", Dtype::I64, &[], TensorRole::Local),
    ]
}

#[test]
fn every_word_of_every_tensor_is_in_exactly_one_stripe() {
    let striping = Striping { max_stripe_bytes: 16, stripe_count_multiple: 4, min_stripe_bytes: 8 };
    let layout = ModelLayout::new(2, create_tensors(11), striping).unwrap();
    let mut words = Vec::new();
    for stripe in layout.iterate_stripes() {
        assert!((1..=4).contains(&layout.get_stripe(stripe).parameter_count));
        for position in 0..layout.get_stripe(stripe).parameter_count {
            let (tensor, offset) = layout.locate_parameter(stripe, position);
            if tensor.name == "fused" {
                assert_eq!(layout.get_stripe(stripe).group, Group::Expert(ExpertIndex(offset as u32 / 11)));
            }
            words.push((tensor.name.as_str(), offset));
        }
    }
    words.sort();
    let word_counts = [("fused", 22), ("mask", 3), ("norm", 7), ("router", 10), ("steps", 2)];
    let expected: Vec<_> =
        word_counts.iter().flat_map(|(name, count)| (0..*count).map(|offset| (*name, offset))).collect();
    assert_eq!(words, expected);
}

#[test]
fn default_striping_splits_small_and_large_experts() {
    for (expert_length, expected_count) in [(4_000, 1), (250_000, 4), (10_000_000, 20)] {
        let layout = ModelLayout::new(2, create_tensors(expert_length), Striping::default()).unwrap();
        assert_eq!(layout.iterate_group_stripes(Group::Expert(ExpertIndex(1))).len(), expected_count);
    }
}

#[test]
fn layout_is_independent_of_tensor_order_and_survives_serialization() {
    let layout = ModelLayout::new(2, create_tensors(11), Striping::default()).unwrap();
    let reversed = create_tensors(11).into_iter().rev().collect();
    assert_eq!(ModelLayout::new(2, reversed, Striping::default()).unwrap(), layout);
    assert_eq!(rmp_serde::from_slice::<ModelLayout>(&rmp_serde::to_vec_named(&layout).unwrap()).unwrap(), layout);
    let rows: Vec<_> = layout.get_stripe(StripeIndex(0)).slices.iter().map(|slice| slice.router_row).collect();
    assert_eq!(rows, [None, Some(ExpertIndex(0)), Some(ExpertIndex(1))]);
}

#[test]
fn invalid_layouts_name_their_cause() {
    let get_message =
        |expert_count, tensors| ModelLayout::new(expert_count, tensors, Striping::default()).unwrap_err().0;
    assert!(get_message(3, create_tensors(11)).contains("expert 2 has no parameters"));
    assert!(get_message(1, create_tensors(11)).contains("tensor fused"));
    assert!(get_message(2, create_tensors(u64::MAX)).contains("stripes"));
    let mut tensors = create_tensors(11);
    tensors[4].role = TensorRole::Shared;
    assert!(get_message(2, tensors).contains("tensor steps has dtype I64"));
}
