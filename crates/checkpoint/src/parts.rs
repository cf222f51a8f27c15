//! Names the part of a tensor that belongs to one group.
//!
//! Only a fused tensor spans groups. Wherever a subset of the experts is stored (a deltas file, a partial export,
//! the Python API), index `i` of its axis 0 is a tensor of its own, named `NAME[i]`.

use moefed_protocol::{Group, ModelLayout, TensorInfo, TensorRole};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TensorPart<'a> {
    pub tensor: &'a TensorInfo,
    pub tensor_index: usize,
    /// The index on axis 0 of a fused tensor; `None` for a whole tensor.
    pub row: Option<u64>,
}

impl<'a> TensorPart<'a> {
    pub(crate) fn new(layout: &'a ModelLayout, tensor_index: usize, group: Group) -> Self {
        let tensor = &layout.get_tensors()[tensor_index];
        let row = match (tensor.role, group) {
            (TensorRole::FusedExperts { first_expert }, Group::Expert(expert)) => {
                Some(u64::from(expert.0 - first_expert.0))
            }
            _ => None,
        };
        Self { tensor, tensor_index, row }
    }

    /// Returns the part that covers the whole tensor.
    pub(crate) fn to_whole(&self) -> Self {
        Self { row: None, ..*self }
    }

    pub fn get_name(&self) -> String {
        self.format_name(&self.tensor.name)
    }

    pub(crate) fn format_name(&self, tensor_name: &str) -> String {
        match self.row {
            Some(row) => format!("{tensor_name}[{row}]"),
            None => tensor_name.into(),
        }
    }

    pub fn get_shape(&self) -> &'a [u64] {
        &self.tensor.shape[usize::from(self.row.is_some())..]
    }

    /// Returns the number of 32-bit words that the part occupies in its group's stripes.
    pub fn get_word_count(&self) -> u64 {
        self.tensor.get_word_count() / self.row.map_or(1, |_| self.tensor.shape[0])
    }

    /// Returns the offset of the part in its tensor, in 32-bit words.
    pub(crate) fn get_first_word(&self) -> u64 {
        self.row.unwrap_or(0) * self.get_word_count()
    }
}

/// Lists the parts whose concatenation is the concatenation of the group's stripes. Empty tensors are in no stripe.
pub fn list_group_parts(layout: &ModelLayout, group: Group) -> Vec<TensorPart<'_>> {
    let slices = layout.iterate_group_stripes(group).flat_map(|stripe| &layout.get_stripe(stripe).slices);
    let mut tensor_indexes: Vec<usize> = slices.map(|slice| slice.tensor_index).collect();
    tensor_indexes.dedup();
    tensor_indexes.into_iter().map(|tensor_index| TensorPart::new(layout, tensor_index, group)).collect()
}
