//! Derives from an exported version the model whose routers never choose some experts.
//!
//! The result is a view of the exported file. Only the routers that change are held in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_protocol::layout::LayoutSpec;
use moefed_protocol::routers::{MASKED_LOGIT, MaskMethod, Router, list_routers};
use moefed_protocol::{Dtype, ExpertIndex, Group, ModelLayout, TensorRole};

use crate::error::Result;
use crate::parts::list_group_parts;
use crate::reader::{Checkpoint, Storage, StoredTensor};

struct Floats(Vec<f32>);

impl Storage for Floats {
    fn read_bytes(&self, offset: u64, output: &mut [u8]) -> Result<()> {
        output.copy_from_slice(&bytemuck::cast_slice(&self.0)[offset as usize..][..output.len()]);
        Ok(())
    }
}

/// Each row is one of `source`, or zeros.
struct SelectedRows {
    source: StoredTensor,
    row_bytes: u64,
    rows: Vec<Option<u64>>,
}

impl Storage for SelectedRows {
    fn read_bytes(&self, mut offset: u64, mut output: &mut [u8]) -> Result<()> {
        while !output.is_empty() {
            let (index, start) = (offset / self.row_bytes, offset % self.row_bytes);
            let (piece, remainder) = output.split_at_mut(output.len().min((self.row_bytes - start) as usize));
            match self.rows[index as usize] {
                Some(row) => {
                    self.source.storage.read_bytes(self.source.offset + row * self.row_bytes + start, piece)?
                }
                None => piece.fill(0),
            }
            (offset, output) = (offset + piece.len() as u64, remainder);
        }
        Ok(())
    }
}

/// Views `source` as `row_count` rows, along its first axis of that extent.
fn select_rows(source: &StoredTensor, row_count: usize, rows: Vec<Option<u64>>) -> StoredTensor {
    let row_bytes = source.shape.iter().product::<u64>() * source.dtype.get_element_bytes() / row_count as u64;
    let mut shape = source.shape.clone();
    shape
        .iter_mut()
        .filter(|extent| **extent == row_count as u64)
        .take(1)
        .for_each(|extent| *extent = rows.len() as u64);
    let storage = Arc::new(SelectedRows { source: source.clone(), row_bytes, rows });
    StoredTensor { dtype: source.dtype, shape, storage, offset: 0 }
}

/// Returns the names of the tensors that belong to `expert` alone, in order.
fn list_own_tensors(layout: &ModelLayout, expert: ExpertIndex) -> Vec<&str> {
    let parts = list_group_parts(layout, Group::Expert(expert)).into_iter();
    parts.filter(|part| part.row.is_none()).map(|part| part.tensor.name.as_str()).collect()
}

impl Checkpoint {
    /// `self` holds a whole version of `layout`. Returns the model without `masked_experts`, and its layout.
    pub fn mask_experts(
        &self,
        layout: &ModelLayout,
        masked_experts: &BTreeSet<ExpertIndex>,
        method: &MaskMethod,
    ) -> Result<(Self, ModelLayout)> {
        let MaskMethod::Overwrite { averaged_experts } = method else {
            return self.remove_experts(layout, masked_experts);
        };
        let mut masked = self.clone();
        // A token that still chooses an averaged row gets the output that it gets at the sites.
        let cleared_experts = masked_experts - averaged_experts;
        for tensor in layout.get_tensors() {
            let experts = match tensor.role {
                TensorRole::Expert { expert } => expert.0..expert.0 + 1,
                TensorRole::FusedExperts { first_expert } => first_expert.0..first_expert.0 + tensor.shape[0] as u32,
                _ => continue,
            };
            let is_kept = |(row, expert)| (!cleared_experts.contains(&ExpertIndex(expert))).then_some(row);
            let rows = Vec::from_iter((0..).zip(experts).map(is_kept));
            masked.tensors.insert(tensor.name.clone(), select_rows(&self.tensors[&tensor.name], rows.len(), rows));
        }
        for router in list_routers(layout) {
            masked.overwrite_rows(&router, masked_experts)?;
        }
        Ok((masked, layout.clone()))
    }

    fn overwrite_rows(&mut self, router: &Router, masked_experts: &BTreeSet<ExpertIndex>) -> Result<()> {
        let is_masked = Vec::from_iter(router.experts.iter().map(|expert| masked_experts.contains(expert)));
        let unmasked_count = is_masked.iter().filter(|is_masked| !**is_masked).count();
        let weight_value = router.bias.map(|_| 0.0);
        for (tensor, value) in
            router.bias.map(|bias| (bias, Some(MASKED_LOGIT))).into_iter().chain([(router.weight, weight_value)])
        {
            let mut values = vec![0.0; tensor.shape.iter().product::<u64>() as usize];
            self.tensors[&tensor.name].read_floats(0, &mut values)?;
            let width = values.len() / is_masked.len();
            let compute_mean = |column: usize| {
                let rows = (0..is_masked.len()).filter(|row| !is_masked[*row]);
                (rows.map(|row| f64::from(values[row * width + column])).sum::<f64>() / unmasked_count as f64) as f32
            };
            let masked_row = Vec::from_iter((0..width).map(|column| value.unwrap_or_else(|| compute_mean(column))));
            for row in (0..is_masked.len()).filter(|row| is_masked[*row]) {
                values[row * width..][..width].copy_from_slice(&masked_row);
            }
            let stored = StoredTensor {
                dtype: Dtype::F32,
                shape: tensor.shape.clone(),
                storage: Arc::new(Floats(values)),
                offset: 0,
            };
            self.tensors.insert(tensor.name.clone(), stored);
        }
        Ok(())
    }

    /// The remaining experts of a layer keep their order, and take the names of its first ones.
    fn remove_experts(
        &self,
        layout: &ModelLayout,
        masked_experts: &BTreeSet<ExpertIndex>,
    ) -> Result<(Self, ModelLayout)> {
        let (mut masked, mut roles) = (self.clone(), BTreeMap::new());
        let renumber = |expert: ExpertIndex| ExpertIndex(expert.0 - masked_experts.range(..expert).count() as u32);
        for router in list_routers(layout) {
            let first_expert = router.experts[0];
            let remaining = Vec::from_iter(router.experts.iter().filter(|expert| !masked_experts.contains(expert)));
            for (index, target) in router.experts.iter().enumerate() {
                let source_names = remaining.get(index).map(|source| list_own_tensors(layout, **source));
                for (position, name) in list_own_tensors(layout, *target).into_iter().enumerate() {
                    masked.tensors.remove(name);
                    if let Some(source_name) = source_names.as_ref().and_then(|names| names.get(position)) {
                        masked.tensors.insert(name.into(), self.tensors[*source_name].clone());
                        roles.insert(
                            name,
                            TensorRole::Expert { expert: ExpertIndex(renumber(first_expert).0 + index as u32) },
                        );
                    }
                }
            }
            let rows = Vec::from_iter(remaining.iter().map(|expert| Some(u64::from(expert.0 - first_expert.0))));
            let get_stacked_roles =
                |first_expert| [TensorRole::FusedExperts { first_expert }, TensorRole::Router { first_expert }];
            let stacked_tensors =
                layout.get_tensors().iter().filter(|tensor| get_stacked_roles(first_expert).contains(&tensor.role));
            for tensor in stacked_tensors.chain(router.list_selection_biases(layout)) {
                let stored = select_rows(&self.tensors[&tensor.name], router.experts.len(), rows.clone());
                masked.tensors.insert(tensor.name.clone(), stored);
                if let Some(index) = get_stacked_roles(first_expert).iter().position(|role| *role == tensor.role) {
                    roles.insert(&tensor.name, get_stacked_roles(renumber(first_expert))[index]);
                }
            }
        }
        let mut spec = LayoutSpec {
            expert_count: layout.get_expert_count() - masked_experts.len() as u32,
            ..layout.get_spec().clone()
        };
        spec.tensors.retain_mut(|tensor| {
            tensor.role = roles.get(tensor.name.as_str()).copied().unwrap_or(tensor.role);
            masked.tensors.get(&tensor.name).map(|stored| tensor.shape = stored.shape.clone()).is_some()
        });
        Ok((masked, spec.try_into()?))
    }
}
