//! Checkpoint files with seeded contents.

use std::collections::{BTreeMap, HashMap};
use std::fmt::{Debug, Display};
use std::path::{Path, PathBuf};

use half::{bf16, f16};
use moefed_checkpoint::{
    Backbone, Checkpoint, CheckpointError, CheckpointWriter, ExportOptions, LayoutOptions, Preset,
};
use moefed_protocol::{ModelLayout, StripeIndex};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use safetensors::tensor::TensorView;
use safetensors::{Dtype, SafeTensors};
use tempfile::TempDir;

#[derive(Clone, Debug, PartialEq)]
pub struct Tensor {
    pub dtype: Dtype,
    pub shape: Vec<usize>,
    pub data: Vec<u8>,
}

pub type Tensors = BTreeMap<String, Tensor>;

pub fn create_tensor(dtype: Dtype, shape: &[usize], seed: u64) -> Tensor {
    let mut generator = StdRng::seed_from_u64(seed);
    let mut data = Vec::new();
    for _ in 0..shape.iter().product::<usize>() {
        let value: f32 = generator.random_range(-1.0..1.0);
        match dtype {
            Dtype::F32 => data.extend(value.to_le_bytes()),
            Dtype::F16 => data.extend(f16::from_f32(value).to_le_bytes()),
            Dtype::BF16 => data.extend(bf16::from_f32(value).to_le_bytes()),
            _ => data.extend((0..dtype.bitsize() / 8).map(|_| generator.random::<u8>())),
        }
    }
    Tensor { dtype, shape: shape.to_vec(), data }
}

pub fn create_tensors(dtype: Dtype, shapes: &[(&str, &[usize])]) -> Tensors {
    shapes.iter().zip(0..).map(|((name, shape), seed)| (name.to_string(), create_tensor(dtype, shape, seed))).collect()
}

pub fn create_default_model(dtype: Dtype) -> Tensors {
    create_tensors(
        dtype,
        &[
            ("gate.weight", &[3, 5]),
            ("gate.bias", &[3]),
            ("gate.norm.weight", &[5]),
            ("experts.0.weight", &[7, 5]),
            ("experts.1.weight", &[7, 5]),
            ("experts.1.bias", &[7]),
            ("experts.2.weight", &[7, 5]),
        ],
    )
}

/// Two layers of three experts, and an embedding.
pub fn create_fused_model(dtype: Dtype) -> Tensors {
    create_tensors(
        dtype,
        &[
            ("embed.weight", &[9, 3]),
            ("layers.0.mlp.gate.weight", &[3, 4]),
            ("layers.0.mlp.experts.gate_up_proj", &[3, 6, 4]),
            ("layers.0.mlp.experts.down_proj", &[3, 4, 3]),
            ("layers.1.mlp.gate.weight", &[3, 4]),
            ("layers.1.mlp.experts.gate_up_proj", &[3, 6, 4]),
            ("layers.1.mlp.experts.down_proj", &[3, 4, 3]),
        ],
    )
}

/// Stripes of 11 words end in the middle of tensors and of rows.
pub fn create_options(preset: Preset, backbone: Option<Backbone>) -> LayoutOptions {
    LayoutOptions { preset: Some(preset), backbone, stripe_bytes: Some(44), layout_file: None }
}

pub fn serialize_tensors(tensors: &Tensors) -> Vec<u8> {
    let views = tensors
        .iter()
        .map(|(name, tensor)| (name, TensorView::new(tensor.dtype, tensor.shape.clone(), &tensor.data).unwrap()));
    safetensors::serialize(views, Some(HashMap::from([("format".into(), "pt".into())]))).unwrap()
}

pub fn load_tensors(path: &Path) -> Tensors {
    let bytes = std::fs::read(path).unwrap();
    let views = SafeTensors::deserialize(&bytes).unwrap().tensors().into_iter();
    views
        .map(|(name, view)| {
            (name, Tensor { dtype: view.dtype(), shape: view.shape().to_vec(), data: view.data().to_vec() })
        })
        .collect()
}

pub struct TestDirectory(pub TempDir);

impl TestDirectory {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) -> PathBuf {
        // Truncating a file in place makes some file systems flush it.
        _ = std::fs::remove_file(self.get_path(name));
        std::fs::write(self.get_path(name), contents).unwrap();
        self.get_path(name)
    }
}

/// The checkpoint keeps its file open, so it outlives the directory.
pub fn open_tensors(tensors: &Tensors) -> Result<Checkpoint, CheckpointError> {
    Checkpoint::open(TestDirectory::new().write_file("model.safetensors", serialize_tensors(tensors)))
}

pub fn read_stripe(checkpoint: &Checkpoint, layout: &ModelLayout, stripe: StripeIndex) -> Vec<f32> {
    let mut values = vec![f32::NAN; layout.get_stripe(stripe).parameter_count];
    checkpoint.read_stripe(layout, stripe, &mut values).unwrap();
    values
}

/// Copies `checkpoint` through its stripes, last stripe first.
pub fn export_checkpoint(checkpoint: &Checkpoint, layout: &ModelLayout, options: ExportOptions, path: &Path) {
    let writer = CheckpointWriter::create(path, layout, options).unwrap();
    for stripe in writer.list_stripes().into_iter().rev() {
        writer.write_stripe(stripe, &read_stripe(checkpoint, layout, stripe)).unwrap();
    }
    writer.finish().unwrap();
}

#[track_caller]
pub fn assert_error_contains<T: Debug>(result: Result<T, impl Display>, expected_text: &str) {
    let message = result.expect_err(expected_text).to_string();
    assert!(message.contains(expected_text), "expected {expected_text:?} in {message:?}");
}
