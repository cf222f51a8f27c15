//! Tensors that are stored under two names.

use moefed_checkpoint::{Backbone, Checkpoint, CheckpointError, ExportOptions, LayoutOptions, Preset, iterate_ties};
use moefed_protocol::{ExpertIndex, ModelLayout, TokenCounts};
use safetensors::Dtype;

use crate::fixtures::*;

const TIED_CONFIG: &str = r#"{"tie_word_embeddings": true, "text_config": {"vocab_size": 9}}"#;

fn create_tied_model() -> Tensors {
    let mut tensors = create_default_model(Dtype::F32);
    for (name, seed) in [("lm_head.weight", 1), ("model.embed.weight", 1), ("model.other_embed.weight", 2)] {
        tensors.insert(name.into(), create_tensor(Dtype::BF16, &[9, 5], seed));
    }
    tensors
}

fn build_layout(config: &str, layout_text: &str) -> Result<ModelLayout, CheckpointError> {
    let directory = TestDirectory::new();
    directory.write_file("model.safetensors", serialize_tensors(&create_tied_model()));
    directory.write_file("config.json", config);
    let layout_file = Some(directory.write_file("layout.toml", format!("format = 1\n{layout_text}")));
    let options = LayoutOptions { layout_file, ..create_options(Preset::Default, Some(Backbone::Shared)) };
    Checkpoint::open(directory.0.path())?.build_layout(&options)
}

#[test]
fn tied_tensor_is_in_the_layout_once_and_in_the_export_twice() {
    let (directory, tensors) = (TestDirectory::new(), create_tied_model());
    for (config, layout_text) in [(TIED_CONFIG, ""), ("{}", "[tied]\n'lm_head.weight' = 'model.embed.weight'")] {
        let layout = build_layout(config, layout_text).unwrap();
        assert_eq!(iterate_ties(&layout).collect::<Vec<_>>(), [("lm_head.weight", "model.embed.weight")]);
        assert_eq!(layout.get_tensors().len(), tensors.len() - 1);
        let path = directory.get_path("export");
        export_checkpoint(&open_tensors(&tensors).unwrap(), &layout, ExportOptions::default(), &path);
        assert_eq!(load_tensors(&path), tensors);
    }
}

#[test]
fn equal_values_alone_do_not_tie_tensors() {
    for (config, layout_text) in [(&*TIED_CONFIG.replace("true", "false"), ""), (TIED_CONFIG, "[tied]")] {
        assert_eq!(build_layout(config, layout_text).unwrap().get_tensors().len(), create_tied_model().len());
    }
}

#[test]
fn invalid_ties_name_the_cause() {
    for (layout_text, expected_text) in [
        ("[tied]\nabsent = 'model.embed.weight'", "absent is under [tied], but not in the checkpoint"),
        ("[tied]\n'lm_head.weight' = 'lm_head.weight'", "itself a key of [tied]"),
        ("[tied]\n'lm_head.weight' = 'model.other_embed.weight'", "has other values"),
        ("[[rule]]\npattern = 'lm_head.*'\nrole = 'frozen'", "must not give it another role"),
    ] {
        assert_error_contains(build_layout(TIED_CONFIG, layout_text), expected_text);
    }
}

#[test]
fn delta_of_an_alias_must_equal_that_of_its_source() {
    let (layout, mut deltas) = (build_layout(TIED_CONFIG, "").unwrap(), create_tied_model());
    let tokens = TokenCounts((0..3).map(|expert| (ExpertIndex(expert), 1)).collect());
    open_tensors(&deltas).unwrap().check_deltas(&layout, &tokens).unwrap();
    deltas.insert("lm_head.weight".into(), create_tensor(Dtype::BF16, &[9, 5], 3));
    assert_error_contains(open_tensors(&deltas).unwrap().check_deltas(&layout, &tokens), "deltas must be equal");
}
