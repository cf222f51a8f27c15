//! Import followed by export.

use moefed_checkpoint::{Backbone, CheckpointWriter, ExportDtype, ExportOptions, LayoutOptions, Preset};
use moefed_protocol::{ExpertIndex, ModelLayout, StripeIndex};
use safetensors::{Dtype, SafeTensors};

use crate::fixtures::*;

fn export_tensors(tensors: &Tensors, layout_options: &LayoutOptions, options: ExportOptions) -> Tensors {
    let (directory, checkpoint) = (TestDirectory::new(), open_tensors(tensors).unwrap());
    let path = directory.get_path("export.safetensors");
    export_checkpoint(&checkpoint, &checkpoint.build_layout(layout_options).unwrap(), options, &path);
    let metadata = SafeTensors::read_metadata(&std::fs::read(&path).unwrap()).unwrap().1;
    assert_eq!(metadata.metadata().as_ref().unwrap()["format"], "pt");
    load_tensors(&path)
}

fn build_default_layout(dtype: Dtype) -> ModelLayout {
    open_tensors(&create_default_model(dtype)).unwrap().build_layout(&Default::default()).unwrap()
}

#[test]
fn every_dtype_and_role_exports_bit_for_bit() {
    for dtype in [Dtype::F32, Dtype::F16, Dtype::BF16] {
        for backbone in [Backbone::Frozen, Backbone::Shared] {
            let mut tensors = create_fused_model(dtype);
            tensors.insert("norm.num_batches_tracked".into(), create_tensor(Dtype::I64, &[], 1));
            tensors.insert("mask".into(), create_tensor(Dtype::BOOL, &[47], 2));
            tensors.insert("empty".into(), create_tensor(dtype, &[4, 0], 3));
            let options = create_options(Preset::Fused, Some(backbone));
            assert_eq!(export_tensors(&tensors, &options, ExportOptions::default()), tensors);
        }
    }
}

#[test]
fn every_half_precision_number_survives_the_f32_masters() {
    for (dtype, infinity_bits) in [(Dtype::F16, 0x7c00), (Dtype::BF16, 0x7f80)] {
        let data: Vec<u8> =
            (0..=u16::MAX).filter(|bits| bits & 0x7fff <= infinity_bits).flat_map(u16::to_le_bytes).collect();
        let mut tensors = create_default_model(dtype);
        tensors.insert("experts.0.all".into(), Tensor { dtype, shape: vec![data.len() / 2], data });
        assert!(export_tensors(&tensors, &LayoutOptions::default(), ExportOptions::default()) == tensors);
    }
}

#[test]
fn f32_export_widens_merged_tensors_only() {
    let tensors = create_fused_model(Dtype::BF16);
    let options = ExportOptions { dtype: ExportDtype::F32, experts: None };
    let exported = export_tensors(&tensors, &create_options(Preset::Fused, Some(Backbone::Frozen)), options);
    assert_eq!(exported["embed.weight"], tensors["embed.weight"]);
    let name = "layers.1.mlp.experts.down_proj";
    let expected: Vec<u8> = tensors[name].data.chunks(2).flat_map(|bits| [0, 0, bits[0], bits[1]]).collect();
    assert_eq!((exported[name].dtype, &exported[name].data), (Dtype::F32, &expected));
}

#[test]
fn partial_export_omits_the_other_experts() {
    let mut tensors = create_default_model(Dtype::F32);
    let options = ExportOptions { experts: Some([ExpertIndex(1)].into()), ..Default::default() };
    let exported = export_tensors(&tensors, &create_options(Preset::Default, None), options);
    tensors.retain(|name, _| !name.starts_with("experts.0") && !name.starts_with("experts.2"));
    assert_eq!(exported, tensors);
}

#[test]
fn partial_export_splits_fused_tensors_into_rows() {
    let tensors = create_fused_model(Dtype::F16);
    let options = ExportOptions { experts: Some([ExpertIndex(4)].into()), ..Default::default() };
    let exported = export_tensors(&tensors, &create_options(Preset::Fused, Some(Backbone::Frozen)), options);
    let expert_names: Vec<_> = exported.keys().filter(|name| name.contains("experts")).collect();
    assert_eq!(expert_names, ["layers.1.mlp.experts.down_proj[1]", "layers.1.mlp.experts.gate_up_proj[1]"]);
    let row = &exported["layers.1.mlp.experts.down_proj[1]"];
    assert_eq!((&row.shape[..], &row.data[..]), (&[4, 3][..], &tensors["layers.1.mlp.experts.down_proj"].data[24..48]));
}

#[test]
fn incomplete_export_leaves_the_destination_unchanged() {
    let directory = TestDirectory::new();
    let path = directory.write_file("export.safetensors", "previous");
    let writer = CheckpointWriter::create(&path, &build_default_layout(Dtype::F32), ExportOptions::default()).unwrap();
    writer.write_stripe(StripeIndex(0), &[0.0; 23]).unwrap();
    assert_error_contains(writer.finish(), "stripe 1 of expert 0 was not written");
    assert_eq!(std::fs::read(&path).unwrap(), b"previous");
    assert_eq!(directory.0.path().read_dir().unwrap().count(), 1);
}

#[test]
fn master_beyond_f16_range_is_an_error() {
    let (directory, layout) = (TestDirectory::new(), build_default_layout(Dtype::F16));
    let writer = CheckpointWriter::create(directory.get_path("export"), &layout, ExportOptions::default()).unwrap();
    assert_error_contains(writer.write_stripe(StripeIndex(1), &[7e4; 35]), "experts.0.weight holds 70000");
}

#[test]
fn unknown_expert_is_refused_before_a_file_exists() {
    let (directory, layout) = (TestDirectory::new(), build_default_layout(Dtype::F32));
    let options = ExportOptions { experts: Some([ExpertIndex(3)].into()), ..Default::default() };
    let result = CheckpointWriter::create(directory.get_path("export"), &layout, options).map(drop);
    assert_error_contains(result, "unknown expert 3");
    assert_eq!(directory.0.path().read_dir().unwrap().count(), 0);
}

fn finish_with_zeros(writer: CheckpointWriter) {
    let layout = build_default_layout(Dtype::F32);
    for stripe in writer.list_stripes() {
        writer.write_stripe(stripe, &vec![0.0; layout.get_stripe(stripe).parameter_count]).unwrap();
    }
    writer.finish().unwrap();
}

#[test]
fn export_removes_the_temporary_file_of_a_killed_process_but_not_of_a_running_one() {
    let (directory, layout) = (TestDirectory::new(), build_default_layout(Dtype::F32));
    let abandoned_path = directory.write_file(".moefed-export-a1B2c3.locked", "header");
    // Earlier releases do not lock their files.
    let [running_path, expired_path] =
        [".moefed-export-d4E5f6", ".moefed-export-g7H8i9"].map(|name| directory.write_file(name, "header"));
    std::fs::File::open(&expired_path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let create_writer = |name| CheckpointWriter::create(directory.get_path(name), &layout, Default::default()).unwrap();
    ["first", "second"].map(create_writer).into_iter().for_each(finish_with_zeros);
    assert_eq!([abandoned_path, running_path, expired_path].map(|path| path.exists()), [false, true, false]);
}

#[test]
fn export_to_a_symbolic_link_replaces_its_target() {
    let (directory, layout) = (TestDirectory::new(), build_default_layout(Dtype::F32));
    let (target_path, link_path) = (directory.write_file("target", "previous"), directory.get_path("link"));
    std::os::unix::fs::symlink("target", &link_path).unwrap();
    finish_with_zeros(CheckpointWriter::create(&link_path, &layout, ExportOptions::default()).unwrap());
    assert!(link_path.is_symlink());
    assert_ne!(std::fs::read(target_path).unwrap(), b"previous");
}
