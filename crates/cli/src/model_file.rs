//! Adapts checkpoint files to the client's stripe source and sink.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use moefed_checkpoint::{
    CLUSTER_ID_KEY, Checkpoint, CheckpointWriter, ExportDtype, ExportOptions, ExportedFiles, LayoutOptions,
    VERSION_KEY, read_model_files,
};
use moefed_client::{Admin, StripeSink, StripeSource};
use moefed_protocol::layout::LayoutSpec;
use moefed_protocol::{ModelLayout, StripeIndex, Version};

use crate::exit::{ExitStatus, create_error};

struct ImportedModel {
    weights: Arc<dyn StripeSource>,
    file_blocks: Vec<Vec<u8>>,
    /// The cluster id and the version of an exported model.
    export_origin: Option<(String, Version)>,
}

impl StripeSource for ImportedModel {
    fn read_stripe(&self, stripe: StripeIndex, output: &mut [f32]) -> Result<(), String> {
        self.weights.read_stripe(stripe, output)
    }

    fn get_file_blocks(&self) -> &[Vec<u8>] {
        &self.file_blocks
    }

    fn get_exported_version(&self, cluster_id: &str) -> Option<Version> {
        self.export_origin.as_ref().filter(|(id, _)| id == cluster_id).map(|(_, version)| *version)
    }
}

pub fn open_model(path: &Path, options: &LayoutOptions) -> Result<(ModelLayout, Arc<dyn StripeSource>)> {
    let checkpoint = Checkpoint::open(path)?;
    let (files, file_blocks) = read_model_files(path)?;
    let layout = ModelLayout::try_from(LayoutSpec { files, ..checkpoint.build_layout(options)?.get_spec().clone() })?;
    let export_origin = checkpoint.get_export_origin();
    let weights = create_source(checkpoint, layout.clone().into());
    Ok((layout, Arc::new(ImportedModel { weights, file_blocks, export_origin })))
}

pub fn create_source(checkpoint: Checkpoint, layout: Arc<ModelLayout>) -> Arc<dyn StripeSource> {
    Arc::new(move |stripe: StripeIndex, output: &mut [f32]| {
        checkpoint.read_stripe(&layout, stripe, output).map_err(|error| error.to_string())
    })
}

fn is_directory_output(output: &Path) -> bool {
    let has_directory_name = output.extension().is_none() || output.as_os_str().as_encoded_bytes().ends_with(b"/");
    output.is_dir() || (has_directory_name && !output.is_file())
}

/// Fails if [`export_version`] could not create `output`. It leaves no file behind.
pub fn check_export_path(output: &Path) -> Result<()> {
    let index_path = output.join("model.safetensors.index.json");
    if index_path.exists() {
        let message =
            format!("{} names other weights than the export's: choose another --output", index_path.display());
        return Err(create_error(ExitStatus::BadInput, message));
    }
    let create_probe_file = || {
        let path = std::path::absolute(output)?.components().collect::<PathBuf>();
        let directory = match is_directory_output(output) {
            true => path.ancestors().find(|ancestor| ancestor.symlink_metadata().is_ok()),
            false => path.parent(),
        };
        tempfile::tempfile_in(directory.unwrap_or(&path))
    };
    let describe_error = |error| format!("cannot write --output {}: {error}", output.display());
    create_probe_file().map(drop).map_err(|error| create_error(ExitStatus::BadInput, describe_error(error)))
}

/// Writes a safetensors file, or a directory with the imported files too if `output` names one or has no extension.
pub async fn export_version(admin: &Admin, version: Version, output: &Path, dtype: ExportDtype) -> Result<()> {
    let (layout, options) = (admin.get_layout().await?, ExportOptions { experts: None, dtype });
    let export_weights = async |sink| admin.export_model(version, sink).await;
    if !is_directory_output(output) {
        return write_model(output, &layout, options, export_weights).await;
    }
    check_export_path(output)?;
    // A version that is not retained must fail before the directory is created.
    let (_, files, round) =
        tokio::try_join!(admin.get_stripe_hashes(version), admin.fetch_model_files(), admin.get_round())?;
    let mut spec = layout.get_spec().clone();
    spec.metadata.entry("format".into()).or_insert("pt".into());
    spec.metadata.insert(CLUSTER_ID_KEY.into(), admin.get_cluster_id().into());
    spec.metadata.insert(VERSION_KEY.into(), version.to_string());
    if files.is_empty() {
        tracing::warn!("the model was imported without a config.json, so only model.safetensors is written");
    }
    let files = ExportedFiles::from_stored_files(files)?;
    files.check_directory(output, admin.get_cluster_id(), round.first_version)?;
    std::fs::create_dir_all(output).with_context(|| format!("cannot create {}", output.display()))?;
    write_model(&output.join("model.safetensors"), &spec.try_into()?, options, export_weights).await?;
    files.write_files(output)?;
    let omitted_paths = files.omitted_paths;
    if !omitted_paths.is_empty() {
        tracing::warn!("the import did not read these files, so copy any that the model needs: {omitted_paths:?}");
    }
    Ok(())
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
