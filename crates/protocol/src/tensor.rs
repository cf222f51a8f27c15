//! A tensor of the model and its role in the merge.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ExpertIndex;

/// The element type in the imported checkpoint, named as in safetensors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "UPPERCASE")]
pub enum Dtype {
    F64,
    F32,
    F16,
    Bf16,
    I64,
    I32,
    I16,
    I8,
    U64,
    U32,
    U16,
    U8,
    Bool,
}

impl Dtype {
    pub fn get_element_bytes(self) -> u64 {
        match self {
            Self::F64 | Self::I64 | Self::U64 => 8,
            Self::F32 | Self::I32 | Self::U32 => 4,
            Self::F16 | Self::Bf16 | Self::I16 | Self::U16 => 2,
            Self::I8 | Self::U8 | Self::Bool => 1,
        }
    }

    /// Returns whether f32 master weights represent every value of this type.
    pub fn is_trainable(self) -> bool {
        matches!(self, Self::F32 | Self::F16 | Self::Bf16)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum TensorRole {
    /// Belongs to one expert.
    Expert { expert: ExpertIndex },
    /// Index `i` of axis 0 belongs to expert `first_expert + i`.
    FusedExperts { first_expert: ExpertIndex },
    /// Part of the gate. Index `i` of axis 0 is merged like expert `first_expert + i`.
    Router { first_expert: ExpertIndex },
    /// Part of the gate, merged by each submission's total tokens.
    Shared,
    /// Never changes, so a site downloads it once.
    Frozen,
    /// Each site keeps its own value. Exports hold the imported one.
    Local,
}

impl TensorRole {
    pub fn is_merged(self) -> bool {
        !matches!(self, Self::Frozen | Self::Local)
    }
}

/// The kind of a tensor that sites measure rather than train. It has the group and the counts of its [`TensorRole`],
/// but is published as the mean of the sites' values, not of their deltas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Statistic {
    Signed,
    /// Never published with a negative value.
    Variance,
}

impl Statistic {
    /// Classifies the merged tensor `name`. The standard names need no declaration, so that they also apply to stored
    /// layouts that have none. Published hashes depend on this function: a change requires a new feature level.
    pub(crate) fn classify_tensor(name: &str, is_declared: bool) -> Option<Self> {
        let last_component = name.rsplit(['.', '/']).next()?;
        let is_standard = matches!(last_component, "running_mean" | "running_var" | "moving_mean" | "moving_variance");
        let is_variance = last_component.split('_').any(|word| matches!(word, "var" | "variance"));
        (is_standard || is_declared).then_some(if is_variance { Self::Variance } else { Self::Signed })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TensorInfo {
    pub name: String,
    pub dtype: Dtype,
    pub shape: Vec<u64>,
    pub role: TensorRole,
}

impl TensorInfo {
    pub fn get_element_count(&self) -> u64 {
        self.shape.iter().fold(1, |count, extent| count.saturating_mul(*extent))
    }

    /// Returns the number of 32-bit words that the tensor occupies in its stripes: one f32 per element if it is
    /// merged, and otherwise its original bytes, padded with zeros to a multiple of four.
    pub fn get_word_count(&self) -> u64 {
        if self.role.is_merged() {
            self.get_element_count()
        } else {
            self.get_element_count().saturating_mul(self.dtype.get_element_bytes()).div_ceil(4)
        }
    }
}
