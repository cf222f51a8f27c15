//! Derives from an exported version the model whose routers never choose some experts.
//!
//! The result is a view of the exported file. Only the routers that change are held in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_protocol::routers::{MASKED_LOGIT, MIRROR_STEP, MaskMethod, Router, list_routers};
use moefed_protocol::{Dtype, ExpertIndex, Group, ModelLayout, TensorInfo, TensorRole};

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
    rows: Vec<Option<usize>>,
}

impl Storage for SelectedRows {
    fn read_bytes(&self, mut offset: u64, mut output: &mut [u8]) -> Result<()> {
        while !output.is_empty() {
            let (index, start) = (offset / self.row_bytes, offset % self.row_bytes);
            let (piece, remainder) = output.split_at_mut(output.len().min((self.row_bytes - start) as usize));
            match self.rows[index as usize] {
                Some(row) => {
                    self.source.storage.read_bytes(self.source.offset + row as u64 * self.row_bytes + start, piece)?
                }
                None => piece.fill(0),
            }
            (offset, output) = (offset + piece.len() as u64, remainder);
        }
        Ok(())
    }
}

/// Views `source` as `row_count` rows, along its first axis of that extent.
fn select_rows(source: &StoredTensor, row_count: usize, rows: &[Option<usize>]) -> StoredTensor {
    let row_bytes = source.shape.iter().product::<u64>() * source.dtype.get_element_bytes() / row_count as u64;
    let mut shape = source.shape.clone();
    shape
        .iter_mut()
        .filter(|extent| **extent == row_count as u64)
        .take(1)
        .for_each(|extent| *extent = rows.len() as u64);
    let storage = Arc::new(SelectedRows { source: source.clone(), row_bytes, rows: rows.into() });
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
        let MaskMethod::Overwrite { mirrored_experts, .. } = method else {
            return self.remove_experts(layout, masked_experts);
        };
        let mut masked = self.clone();
        for router in list_routers(layout) {
            let is_masked = |row: &usize| masked_experts.contains(&router.experts[*row]);
            let (masked_rows, kept_rows): (Vec<_>, Vec<_>) = (0..router.experts.len()).partition(is_masked);
            // Without a bias, a token that still chooses a masked expert gets the output that it gets at the sites.
            let mut sources = Vec::from_iter((0..router.experts.len()).map(Some));
            if let Some(bias) = router.bias {
                masked_rows.iter().for_each(|row| sources[*row] = None);
                masked.overwrite_rows(bias, &masked_rows, |_, _| MASKED_LOGIT)?;
                masked.overwrite_rows(router.weight, &masked_rows, |_, _| 0.0)?;
            } else if mirrored_experts.contains(&router.experts[kept_rows[0]]) {
                masked_rows.iter().zip(&kept_rows).for_each(|(row, source)| sources[*row] = Some(*source));
                masked.overwrite_rows(router.weight, &masked_rows, |index, column| match kept_rows.get(index) {
                    Some(source) => -column(*source),
                    None => MIRROR_STEP * (index + 1 - kept_rows.len()) as f32 * column(kept_rows[0]),
                })?;
            } else {
                masked.overwrite_rows(router.weight, &masked_rows, |_, column| {
                    (kept_rows.iter().map(|row| f64::from(column(*row))).sum::<f64>() / kept_rows.len() as f64) as f32
                })?;
            }
            masked.copy_experts(self, layout, &router, &sources);
        }
        Ok((masked, layout.clone()))
    }

    /// `compute_value` gets the index in `rows`, and a function that reads any row of the same column.
    fn overwrite_rows(
        &mut self,
        tensor: &TensorInfo,
        rows: &[usize],
        compute_value: impl Fn(usize, &dyn Fn(usize) -> f32) -> f32,
    ) -> Result<()> {
        let mut values = vec![0.0; tensor.shape.iter().product::<u64>() as usize];
        self.tensors[&tensor.name].read_floats(0, &mut values)?;
        let width = values.len() / tensor.shape[0] as usize;
        for (index, row) in rows.iter().enumerate() {
            for column in 0..width {
                values[row * width + column] = compute_value(index, &|source| values[source * width + column]);
            }
        }
        let (shape, storage) = (tensor.shape.clone(), Arc::new(Floats(values)));
        self.tensors.insert(tensor.name.clone(), StoredTensor { dtype: Dtype::F32, shape, storage, offset: 0 });
        Ok(())
    }

    /// Gives the experts of `router` the weights that those at `sources` have in `original`, or zeros. Experts beyond the
    /// end of `sources` are removed.
    fn copy_experts(&mut self, original: &Self, layout: &ModelLayout, router: &Router, sources: &[Option<usize>]) {
        for (row, expert) in router.experts.iter().enumerate() {
            let source_names =
                sources.get(row).copied().flatten().map(|source| list_own_tensors(layout, router.experts[source]));
            for (position, name) in list_own_tensors(layout, *expert).into_iter().enumerate() {
                self.tensors.remove(name);
                if let Some(source_name) = source_names.as_ref().and_then(|names| names.get(position)) {
                    self.tensors.insert(name.into(), original.tensors[*source_name].clone());
                } else if row < sources.len() {
                    self.tensors.insert(name.into(), select_rows(&original.tensors[name], 1, &[None]));
                }
            }
        }
        let fused_role = TensorRole::FusedExperts { first_expert: router.experts[0] };
        for tensor in layout.get_tensors().iter().filter(|tensor| tensor.role == fused_role) {
            self.tensors.insert(
                tensor.name.clone(),
                select_rows(&original.tensors[&tensor.name], router.experts.len(), sources),
            );
        }
    }

    /// The remaining experts of a layer keep their order, and take the names of its first ones.
    fn remove_experts(
        &self,
        layout: &ModelLayout,
        masked_experts: &BTreeSet<ExpertIndex>,
    ) -> Result<(Self, ModelLayout)> {
        let (mut masked, mut spec) = (self.clone(), layout.get_spec().clone());
        let mut new_indexes = BTreeMap::new();
        for router in list_routers(layout) {
            let (first_expert, row_count) = (router.experts[0], router.experts.len());
            let new_first_index = first_expert.0 - masked_experts.range(..first_expert).count() as u32;
            new_indexes.extend(router.experts.iter().copied().zip((new_first_index..).map(ExpertIndex)));
            let kept_rows = (0..row_count).filter(|row| !masked_experts.contains(&router.experts[*row]));
            let sources = Vec::from_iter(kept_rows.map(Some));
            masked.copy_experts(self, layout, &router, &sources);
            let tensors = layout.get_tensors().iter().filter(|tensor| tensor.role == router.weight.role);
            for tensor in tensors.chain(router.list_selection_biases(layout)) {
                masked
                    .tensors
                    .insert(tensor.name.clone(), select_rows(&self.tensors[&tensor.name], row_count, &sources));
            }
        }
        spec.expert_count -= masked_experts.len() as u32;
        spec.tensors.retain_mut(|tensor| {
            if let TensorRole::Expert { expert }
            | TensorRole::FusedExperts { first_expert: expert }
            | TensorRole::Router { first_expert: expert } = &mut tensor.role
            {
                *expert = new_indexes.get(expert).copied().unwrap_or(*expert);
            }
            masked.tensors.get(&tensor.name).map(|stored| tensor.shape = stored.shape.clone()).is_some()
        });
        Ok((masked, spec.try_into()?))
    }
}
