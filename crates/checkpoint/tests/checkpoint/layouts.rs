//! Roles from presets, layout files and the backbone option.

use moefed_checkpoint::{Backbone, Checkpoint, CheckpointError, Inspection, LayoutOptions, Preset};
use moefed_protocol::{ExpertIndex, TensorRole};
use safetensors::Dtype;

use crate::fixtures::*;

fn inspect_names(names: &[&str], options: &LayoutOptions) -> Result<Inspection, CheckpointError> {
    let shapes: Vec<(&str, &[usize])> = names.iter().map(|name| (*name, &[2, 3][..])).collect();
    open_tensors(&create_tensors(Dtype::F32, &shapes))?.inspect(options)
}

fn inspect_with_file(names: &[&str], text: &str) -> Result<Inspection, CheckpointError> {
    let directory = TestDirectory::new();
    inspect_names(
        names,
        &LayoutOptions { layout_file: Some(directory.write_file("layout.toml", text)), ..Default::default() },
    )
}

fn get_role(inspection: &Inspection, name: &str) -> TensorRole {
    inspection.layout.get_tensors().iter().find(|tensor| tensor.name == name).unwrap().role
}

fn create_expert_role(expert: u32) -> TensorRole {
    TensorRole::Expert { expert: ExpertIndex(expert) }
}

fn create_router_role(first_expert: u32) -> TensorRole {
    TensorRole::Router { first_expert: ExpertIndex(first_expert) }
}

#[test]
fn default_layout_needs_no_options() {
    let mut tensors = create_default_model(Dtype::F32);
    tensors.insert("experts.0.norm.num_batches_tracked".into(), create_tensor(Dtype::I64, &[], 0));
    let inspection = open_tensors(&tensors).unwrap().inspect(&Default::default()).unwrap();
    assert_eq!(inspection.layout.get_expert_count(), 3);
    assert_eq!(get_role(&inspection, "experts.1.bias"), create_expert_role(1));
    assert_eq!(get_role(&inspection, "gate.bias"), create_router_role(0));
    assert_eq!(get_role(&inspection, "gate.norm.weight"), TensorRole::Shared);
    assert_eq!(get_role(&inspection, "experts.0.norm.num_batches_tracked"), TensorRole::Local);
}

#[test]
fn default_layout_finds_nested_experts_only_without_top_level_ones() {
    let options = LayoutOptions { backbone: Some(Backbone::Frozen), ..Default::default() };
    let expected_roles = [
        ("blocks.2.experts.0.gate.weight", create_expert_role(0)),
        ("blocks.2.experts.1.gate.weight", create_expert_role(1)),
        ("blocks.2.gate.bias", create_router_role(0)),
        ("blocks.10.experts.0.up", create_expert_role(2)),
        ("blocks.10.experts.1.up", create_expert_role(3)),
        ("blocks.10.router.weight", create_router_role(2)),
    ];
    let names = expected_roles.map(|(name, _)| name);
    let inspection = inspect_names(&names, &options).unwrap();
    assert_eq!(names.map(|name| (name, get_role(&inspection, name))), expected_roles);
    assert_error_contains(inspect_names(&names[..5], &options), "layer without a router");
    let inspection = inspect_names(&[&names[..], &["experts.0.a", "experts.1.a", "gate.weight"]].concat(), &options);
    let inspection = inspection.unwrap();
    assert_eq!(names.map(|name| get_role(&inspection, name)), [TensorRole::Frozen; 6]);
}

#[test]
fn upcycled_model_shares_the_declared_modules_and_freezes_the_rest() {
    let names = ["a.experts.0.up", "a.experts.1.up", "a.gate.weight", "head.weight", "header.weight"];
    let inspect_model = |module: &str, backbone| {
        let directory = TestDirectory::new();
        let tensors = create_tensors(Dtype::F32, &names.map(|name| (name, &[2, 3][..])));
        directory.write_file("model.safetensors", serialize_tensors(&tensors));
        directory.write_file("config.json", format!(r#"{{"moefed_upcycling": {{"shared_modules": ["{module}"]}}}}"#));
        let inspection =
            Checkpoint::open(directory.0.path())?.inspect(&LayoutOptions { backbone, ..Default::default() });
        inspection.map(|inspection| [names[3], names[4]].map(|name| get_role(&inspection, name)))
    };
    assert_eq!(inspect_model("head", None).unwrap(), [TensorRole::Shared, TensorRole::Frozen]);
    assert_eq!(inspect_model("head", Some(Backbone::Shared)).unwrap(), [TensorRole::Shared; 2]);
    assert_error_contains(inspect_model("classifier", None), "shared_modules");
}

#[test]
fn presets_number_experts_across_layers_in_numeric_order() {
    for (preset, block, expert_name, router_name) in [
        (Preset::Mixtral, "model.layers.L.block_sparse_moe", "experts.N.w2.weight", "gate.weight"),
        (Preset::QwenMoe, "model.layers.L.mlp", "experts.N.gate_proj.weight", "gate.weight"),
        (Preset::QwenMoe, "model.layers.L.mlp", "experts.N.up_proj.weight", "router.gate.weight"),
        (Preset::Olmoe, "model.layers.L.mlp", "experts.N.down_proj.weight", "gate.weight"),
        (Preset::Switch, "encoder.block.L.layer.1.mlp", "experts.expert_N.wi.weight", "router.classifier.weight"),
    ] {
        let mut expected_roles = vec![
            ("model.layers.0.mlp.gate_proj.weight".to_owned(), TensorRole::Shared),
            ("model.layers.2.mlp.shared_expert_gate.weight".to_owned(), TensorRole::Shared),
            ("model.layers.2.mlp.shared_experts.up_proj.weight".to_owned(), TensorRole::Shared),
        ];
        for (block, first_expert) in [(block.replace('L', "2"), 0), (block.replace('L', "10"), 2)] {
            expected_roles.push((format!("{block}.{router_name}"), create_router_role(first_expert)));
            for index in 0..2 {
                let name = format!("{block}.{}", expert_name.replace('N', &index.to_string()));
                expected_roles.push((name, create_expert_role(first_expert + index)));
            }
        }
        let names: Vec<&str> = expected_roles.iter().map(|(name, _)| name.as_str()).collect();
        let inspection = inspect_names(&names, &create_options(preset, Some(Backbone::Shared))).unwrap();
        for (name, expected_role) in &expected_roles {
            assert_eq!(get_role(&inspection, name), *expected_role, "{name}");
        }
        let other_options = create_options(Preset::Fused, Some(Backbone::Shared));
        assert_error_contains(inspect_names(&names, &other_options), &format!("--preset {preset}"));
        match inspect_names(&names, &LayoutOptions { backbone: Some(Backbone::Shared), ..Default::default() }) {
            result if preset == Preset::Switch => assert_error_contains(result, "--preset switch"),
            result => assert_eq!(result.unwrap().layout.get_tensors(), inspection.layout.get_tensors()),
        }
        assert_error_contains(inspect_names(&names, &create_options(preset, None)), "gate_proj.weight matches no rule");
    }
}

#[test]
fn dense_matrices_with_the_names_of_fused_experts_are_backbone() {
    let shapes: [(&str, &[usize]); 3] = [
        ("moe.input_linear.weight", &[2, 6, 3]),
        ("moe.router.layer.weight", &[2, 3]),
        ("shared_mlp.input_linear.weight", &[6, 3]),
    ];
    let checkpoint = open_tensors(&create_tensors(Dtype::F32, &shapes)).unwrap();
    let inspection = checkpoint.inspect(&create_options(Preset::Fused, Some(Backbone::Shared))).unwrap();
    assert_eq!(inspection.layout.get_expert_count(), 2);
    assert_eq!(get_role(&inspection, "shared_mlp.input_linear.weight"), TensorRole::Shared);
}

#[test]
fn inconsistent_layers_are_refused() {
    let (default, mixtral) = (LayoutOptions::default(), create_options(Preset::Mixtral, Some(Backbone::Shared)));
    let cases: [(&[&str], _, _); 7] = [
        (&["ffn.experts.mlp.w1", "ffn.router.layer.weight"], &default, "concatenate its layer's experts"),
        (&["gate.weight", "experts.0.a", "experts.2.a"], &default, "experts.2.a follows a gap: expert 1"),
        (&["gate.weight", "experts.0.a", "experts.99999999999999999999.a"], &default, "follows a gap"),
        (&["gate.weight", "experts.0.a"], &default, "gate.weight has shape [2, 3], expected axis 0"),
        (&["experts.0.a"], &default, "the gate has no parameters"),
        (&["a.experts.0.w1", "a.selector"], &mixtral, "layer without a router"),
        (&["a.gate.weight", "b.experts.0.w1"], &mixtral, "a.gate.weight is a router in a layer without experts"),
    ];
    for (names, options, expected_text) in cases {
        assert_error_contains(inspect_names(names, options), expected_text);
    }
}

#[test]
fn layout_file_rules_precede_the_preset() {
    let text = "\u{feff}format = 1\r\npreset = 'mixtral'\r\nbackbone = 'frozen'\r\n\
                [[rule]]\r\npattern = '*.running_mean'\r\nrole = 'local'\r\n\
                [[rule]]\r\npattern = 'head[0].*'\r\nrole = 'shared'\r\n\r\n";
    let expected_roles = [
        ("a.gate.weight", create_router_role(0)),
        ("a.experts.0.w1", create_expert_role(0)),
        ("a.experts.1.w1", create_expert_role(1)),
        ("a.experts.1.w1.running_mean", TensorRole::Local),
        ("head[0].weight", TensorRole::Shared),
        ("head0.weight", TensorRole::Frozen),
    ];
    let names = expected_roles.map(|(name, _)| name);
    let inspection = inspect_with_file(&names, text).unwrap();
    assert_eq!(names.map(|name| (name, get_role(&inspection, name))), expected_roles);
}

#[test]
fn layout_file_describes_a_model_without_a_preset() {
    let text =
        "format = 1\nrule = [{pattern = 'bank.*', role = 'fused_experts'}, {pattern = 'select', role = 'router'}]";
    let inspection = inspect_with_file(&["bank.up", "select"], text).unwrap();
    assert_eq!(inspection.layout.get_expert_count(), 2);
    assert_eq!(inspection.reasons, ["bank.*", "select"]);
}

#[test]
fn invalid_layout_files_name_the_cause() {
    let format_rules = |pattern: &str, role: &str, count: usize| {
        format!("format = 1\n{}", format!("[[rule]]\npattern = '{pattern}'\nrole = '{role}'\n").repeat(count))
    };
    for (text, expected_text) in [
        ("format = 2".to_owned(), "format is 2"),
        ("format = 1\nbackbon = 'frozen'".to_owned(), "unknown field `backbon`"),
        (format_rules("gate.wieght", "frozen", 1), "\"gate.wieght\" of the layout file matches no tensor"),
        (format_rules("experts.*", "expert", 1), "must have {expert} once"),
        (format_rules("{block}.*", "shared", 1), "only the placeholders"),
        (format_rules("gate.*", "gate", 1), "unknown variant `gate`"),
        (format_rules("gate.*", "shared", 257), "257 rules exceed the limit"),
        (format_rules(&"*".repeat(513), "shared", 1), "513 bytes exceeds the limit"),
        ("#".repeat(2 << 20), "exceeds the limit of 1048576 bytes"),
    ] {
        assert_error_contains(inspect_with_file(&["gate.weight", "experts.0.a", "experts.1.a"], &text), expected_text);
    }
}

#[test]
fn quantised_checkpoints_are_refused_with_advice() {
    for (name, dtype) in [
        ("experts.0.up.qweight", Dtype::I32),
        ("experts.0.up.weight", Dtype::F8_E4M3),
        ("attention.weight", Dtype::U8),
        ("mlp.experts.down_proj_blocks", Dtype::U8),
    ] {
        let mut tensors = create_default_model(Dtype::F16);
        tensors.insert(name.into(), create_tensor(dtype, &[4, 4], 0));
        let options = create_options(Preset::Default, Some(Backbone::Frozen));
        let message =
            open_tensors(&tensors).and_then(|checkpoint| checkpoint.inspect(&options)).unwrap_err().to_string();
        assert!(message.contains(name) && message.contains("dequantise"), "{message}");
    }
}
