//! Checks of a deltas file against the layout and the token counts.

use moefed_checkpoint::{Backbone, Checkpoint, CheckpointError, ExportOptions, Preset};
use moefed_protocol::{ExpertIndex, TokenCounts};
use safetensors::Dtype;

use crate::fixtures::*;

fn create_tokens(experts: &[u32]) -> TokenCounts {
    TokenCounts(experts.iter().map(|expert| (ExpertIndex(*expert), 1)).collect())
}

/// Checks the deltas of the gate and of experts 0 and 1 after `edit` has changed them.
fn check_edited_deltas(edit: impl FnOnce(&mut Tensors) -> Option<Tensor>) -> Result<(), CheckpointError> {
    let mut tensors = create_default_model(Dtype::F32);
    tensors.insert("embed.weight".into(), create_tensor(Dtype::F32, &[2], 0));
    let layout = open_tensors(&tensors)?.build_layout(&create_options(Preset::Default, Some(Backbone::Frozen)))?;
    tensors.retain(|name, _| name != "experts.2.weight" && name != "embed.weight");
    edit(&mut tensors);
    open_tensors(&tensors)?.check_deltas(&layout, &create_tokens(&[0, 1]))
}

#[test]
fn each_error_names_its_tensor() {
    let check_with = |name: &str, dtype, shape: &[usize]| {
        check_edited_deltas(|tensors| tensors.insert(name.into(), create_tensor(dtype, shape, 0)))
    };
    check_with("experts.1.bias", Dtype::BF16, &[7]).unwrap();
    assert_error_contains(check_with("experts.1.weight", Dtype::F32, &[5, 7]), "experts.1.weight has shape [5, 7]");
    assert_error_contains(check_with("gate.bias", Dtype::F64, &[3]), "gate.bias has dtype F64");
    assert_error_contains(check_with("experts.2.weight", Dtype::F32, &[7, 5]), "expert 2, which has no token count");
    assert_error_contains(check_with("embed.weight", Dtype::F32, &[2]), "embed.weight is frozen");
    assert_error_contains(check_with("experts.1.bias[0]", Dtype::F32, &[]), "experts.1.bias[0] is not in the model");
    assert_error_contains(check_edited_deltas(|tensors| tensors.remove("gate.bias")), "gate.bias is missing");
}

#[test]
fn misspelt_name_is_reported_with_the_missing_one() {
    let result = check_edited_deltas(|tensors| {
        let tensor = tensors.remove("experts.1.bias").unwrap();
        tensors.insert("experts.1.bais".into(), tensor)
    });
    assert_error_contains(result, "experts.1.bais is not in the model, and tensor experts.1.bias is missing");
}

#[test]
fn unknown_expert_in_the_counts_is_refused() {
    let checkpoint = open_tensors(&create_default_model(Dtype::F32)).unwrap();
    let layout = checkpoint.build_layout(&Default::default()).unwrap();
    assert_error_contains(checkpoint.check_deltas(&layout, &create_tokens(&[0, 1, 2, 3])), "unknown expert 3");
}

#[test]
fn fused_deltas_are_equal_as_whole_tensors_and_as_rows() {
    let directory = TestDirectory::new();
    let whole = open_tensors(&create_fused_model(Dtype::F32)).unwrap();
    let layout = whole.build_layout(&create_options(Preset::Fused, Some(Backbone::Shared))).unwrap();
    let tokens = create_tokens(&[2, 4]);
    let options = ExportOptions { experts: Some(tokens.iterate_experts().collect()), ..Default::default() };
    export_checkpoint(&whole, &layout, options, &directory.get_path("rows.safetensors"));
    let rows = Checkpoint::open(directory.get_path("rows.safetensors")).unwrap();
    whole.check_deltas(&layout, &tokens).unwrap();
    rows.check_deltas(&layout, &tokens).unwrap();
    for stripe in layout.list_submission_stripes(tokens.iterate_experts()) {
        assert_eq!(read_stripe(&rows, &layout, stripe), read_stripe(&whole, &layout, stripe));
    }
    assert_error_contains(rows.check_deltas(&layout, &create_tokens(&[2])), "down_proj[1] belongs to no expert");
    assert_error_contains(rows.check_deltas(&layout, &create_tokens(&[2, 3, 4])), "down_proj[0] is missing");
}
