//! Adapts checkpoint files to the client's stripe source and sink.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use moefed_checkpoint::{Checkpoint, CheckpointWriter, ExportOptions, LayoutOptions, read_model_files};
use moefed_client::{StripeSink, StripeSource};
use moefed_protocol::layout::LayoutSpec;
use moefed_protocol::{ModelLayout, StripeIndex};

struct ImportedModel {
    weights: Arc<dyn StripeSource>,
    file_blocks: Vec<Vec<u8>>,
}

impl StripeSource for ImportedModel {
    fn read_stripe(&self, stripe: StripeIndex, output: &mut [f32]) -> Result<(), String> {
        self.weights.read_stripe(stripe, output)
    }

    fn get_file_blocks(&self) -> &[Vec<u8>] {
        &self.file_blocks
    }
}

pub fn open_model(path: &Path, options: &LayoutOptions) -> Result<(ModelLayout, Arc<dyn StripeSource>)> {
    let checkpoint = Checkpoint::open(path)?;
    let (files, file_blocks) = read_model_files(path)?;
    let layout = ModelLayout::try_from(LayoutSpec { files, ..checkpoint.build_layout(options)?.get_spec().clone() })?;
    let weights = create_source(checkpoint, layout.clone().into());
    Ok((layout, Arc::new(ImportedModel { weights, file_blocks })))
}

pub fn create_source(checkpoint: Checkpoint, layout: Arc<ModelLayout>) -> Arc<dyn StripeSource> {
    Arc::new(move |stripe: StripeIndex, output: &mut [f32]| {
        checkpoint.read_stripe(&layout, stripe, output).map_err(|error| error.to_string())
    })
}

/// Writes the stripes that `export` gives to its sink. The file appears at `path` only when it is complete.
pub async fn write_model<T>(
    path: &Path,
    layout: &ModelLayout,
    options: ExportOptions,
    export: impl AsyncFnOnce(Arc<dyn StripeSink>) -> moefed_client::Result<T>,
) -> Result<T> {
    let writer = Arc::new(CheckpointWriter::create(path, layout, options)?);
    let sink_writer = writer.clone();
    let output = export(Arc::new(move |stripe: StripeIndex, weights: &[f32]| {
        sink_writer.write_stripe(stripe, weights).map_err(|error| error.to_string())
    }))
    .await?;
    Arc::into_inner(writer).context("the export returned while it still held its sink")?.finish()?;
    Ok(output)
}
