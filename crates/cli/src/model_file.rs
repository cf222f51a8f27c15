//! Adapts checkpoint files to the client's stripe source and sink.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use moefed_checkpoint::{Checkpoint, CheckpointWriter, ExportOptions, LayoutOptions};
use moefed_client::{StripeSink, StripeSource};
use moefed_protocol::{ModelLayout, StripeIndex};

pub fn open_model(path: &Path, options: &LayoutOptions) -> Result<(ModelLayout, Arc<dyn StripeSource>)> {
    let checkpoint = Checkpoint::open(path)?;
    let layout = checkpoint.build_layout(options)?;
    Ok((layout.clone(), create_source(checkpoint, layout.into())))
}

pub fn create_source(checkpoint: Checkpoint, layout: Arc<ModelLayout>) -> Arc<dyn StripeSource> {
    Arc::new(move |stripe: StripeIndex, output: &mut [f32]| {
        checkpoint.read_stripe(&layout, stripe, output).map_err(|error| error.to_string())
    })
}

/// Writes the stripes that `export` gives to its sink. The file appears at `path` only when it is complete.
pub async fn write_model(
    path: &Path,
    layout: &ModelLayout,
    options: ExportOptions,
    export: impl AsyncFnOnce(Arc<dyn StripeSink>) -> moefed_client::Result<()>,
) -> Result<()> {
    let writer = Arc::new(CheckpointWriter::create(path, layout, options)?);
    let sink_writer = writer.clone();
    export(Arc::new(move |stripe: StripeIndex, weights: &[f32]| {
        sink_writer.write_stripe(stripe, weights).map_err(|error| error.to_string())
    }))
    .await?;
    Ok(Arc::into_inner(writer).context("the export returned while it still held its sink")?.finish()?)
}
