//! Reads the stripes of a model, or of a set of deltas, from named tensors.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use half::slice::HalfFloatSliceExt;
use half::{bf16, f16};
use moefed_protocol::{Dtype, Hash, ModelLayout, StripeIndex};

use crate::error::{CheckpointError, Result};
use crate::parts::TensorPart;

/// The bytes behind one or more tensors: a file, or memory that the caller owns.
pub trait Storage: Send + Sync {
    fn read_bytes(&self, offset: u64, output: &mut [u8]) -> Result<()>;
}

/// A little-endian, row-major tensor that begins `offset` bytes into `storage`.
#[derive(Clone)]
pub struct StoredTensor {
    pub dtype: Dtype,
    pub shape: Vec<u64>,
    pub storage: Arc<dyn Storage>,
    pub offset: u64,
}

impl fmt::Debug for StoredTensor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} {:?}", self.dtype, self.shape)
    }
}

impl StoredTensor {
    pub(crate) fn read_floats(&self, first_element: u64, output: &mut [f32]) -> Result<()> {
        let offset = self.offset + first_element * self.dtype.get_element_bytes();
        if self.dtype == Dtype::F32 {
            return self.storage.read_bytes(offset, bytemuck::cast_slice_mut(output));
        }
        let mut bits = vec![0u16; output.len()];
        self.storage.read_bytes(offset, bytemuck::cast_slice_mut(&mut bits))?;
        match self.dtype {
            Dtype::F16 => bytemuck::cast_slice::<_, f16>(&bits).convert_to_f32_slice(output),
            Dtype::Bf16 => bytemuck::cast_slice::<_, bf16>(&bits).convert_to_f32_slice(output),
            dtype => unreachable!("find_part refuses {dtype:?} for a merged tensor"),
        }
        Ok(())
    }

    /// Copies the tensor's bytes from `first_word` on, and pads its last word with zeros.
    fn read_raw_words(&self, first_word: u64, output: &mut [f32]) -> Result<()> {
        let tensor_bytes = self.shape.iter().product::<u64>() * self.dtype.get_element_bytes();
        let output: &mut [u8] = bytemuck::cast_slice_mut(output);
        let (data, padding) = output.split_at_mut(output.len().min((tensor_bytes - 4 * first_word) as usize));
        padding.fill(0);
        self.storage.read_bytes(self.offset + 4 * first_word, data)
    }
}

/// An unchanged infinity, as in an attention mask, has the delta zero rather than NaN.
fn subtract_base(value: &mut f32, base: f32) {
    *value = if *value == base { 0.0 } else { *value - base };
}

/// Named tensors whose data is read on demand: a model, or the deltas of a submission.
#[derive(Clone, Debug, Default)]
pub struct Checkpoint {
    pub(crate) tensors: BTreeMap<String, StoredTensor>,
    pub(crate) metadata: BTreeMap<String, String>,
    /// The config.json beside the checkpoint; null if there is no valid one.
    pub(crate) config: serde_json::Value,
}

impl Checkpoint {
    /// Opens a safetensors file, a `*.safetensors.index.json`, or a directory that holds either.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        crate::files::open_checkpoint(path.as_ref())
    }

    pub fn from_tensors(tensors: BTreeMap<String, StoredTensor>) -> Self {
        Self { tensors, ..Self::default() }
    }

    /// Fills `output`, which must have the stripe's `parameter_count`. Merged tensors are widened to f32; the stripes
    /// of frozen and local tensors receive their raw bytes.
    pub fn read_stripe(&self, layout: &ModelLayout, stripe_index: StripeIndex, output: &mut [f32]) -> Result<()> {
        let stripe = layout.get_stripe(stripe_index);
        assert_eq!(output.len(), stripe.parameter_count, "the output must have the length of stripe {stripe_index}");
        for slice in &stripe.slices {
            let (part, stored) = self.find_part(TensorPart::new(layout, slice.tensor_index, stripe.group))?;
            let first_word = slice.tensor_offset - part.get_first_word();
            let output = &mut output[slice.stripe_range.clone()];
            if part.tensor.role.is_merged() {
                stored.read_floats(first_word, output)?;
            } else {
                stored.read_raw_words(first_word, output)?;
            }
        }
        Ok(())
    }

    /// Returns a hash of the tensors' names, shapes, dtypes, roles and values.
    pub fn compute_hash(&self, layout: &ModelLayout) -> Result<Hash> {
        let mut summary = serde_json::to_vec(layout.get_tensors()).expect("tensors serialize as JSON");
        for stripe in layout.iterate_stripes() {
            let mut weights = vec![0.0; layout.get_stripe(stripe).parameter_count];
            self.read_stripe(layout, stripe, &mut weights)?;
            summary.extend(Hash::compute(bytemuck::cast_slice(&weights)).0);
        }
        Ok(Hash::compute(&summary))
    }

    /// Fills `output` with these trained weights minus `base`, for a stripe of merged tensors. A half-precision tensor
    /// was trained from the base rounded to its dtype, so that is subtracted: the rounding error is not a delta.
    pub fn read_stripe_delta(
        &self,
        layout: &ModelLayout,
        stripe_index: StripeIndex,
        base: &[f32],
        output: &mut [f32],
    ) -> Result<()> {
        self.read_stripe(layout, stripe_index, output)?;
        let stripe = layout.get_stripe(stripe_index);
        for slice in &stripe.slices {
            let pairs = output[slice.stripe_range.clone()].iter_mut().zip(&base[slice.stripe_range.clone()]);
            // A statistic is merged by its value, which the nodes recover from the exact base.
            let is_weight = slice.statistic.is_none();
            match self.find_part(TensorPart::new(layout, slice.tensor_index, stripe.group))?.1.dtype {
                Dtype::F16 if is_weight => {
                    pairs.for_each(|(value, base)| subtract_base(value, f16::from_f32(*base).to_f32()))
                }
                Dtype::Bf16 if is_weight => {
                    pairs.for_each(|(value, base)| subtract_base(value, bf16::from_f32(*base).to_f32()))
                }
                _ => pairs.for_each(|(value, base)| subtract_base(value, *base)),
            }
        }
        Ok(())
    }

    /// Finds the stored tensor that holds `part` and checks its shape and dtype. Returns the part that it covers,
    /// which for a fused tensor may be the whole tensor.
    pub(crate) fn find_part<'a>(&self, part: TensorPart<'a>) -> Result<(TensorPart<'a>, &StoredTensor)> {
        let part = if self.tensors.contains_key(&part.tensor.name) { part.to_whole() } else { part };
        let name = part.get_name();
        let stored = self.tensors.get(&name).ok_or_else(|| CheckpointError::invalid_tensor(&name, "is missing"))?;
        let message = if stored.shape != part.get_shape() {
            format!("has shape {:?}, expected {:?}", stored.shape, part.get_shape())
        } else if part.tensor.role.is_merged() && !stored.dtype.is_trainable() {
            format!("has dtype {:?}, expected F32, F16 or Bf16", stored.dtype)
        } else if !part.tensor.role.is_merged() && stored.dtype != part.tensor.dtype {
            format!("has dtype {:?}, expected {:?}", stored.dtype, part.tensor.dtype)
        } else {
            return Ok((part, stored));
        };
        Err(CheckpointError::invalid_tensor(&name, message))
    }
}
