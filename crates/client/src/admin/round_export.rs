//! Exports a round as plain files, so that it can be recomputed without moefed. docs/audit.md defines the format.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::round::Contribution;
use moefed_protocol::tensor::Statistic;
use moefed_protocol::{ExpertIndex, FeatureLevel, Group, MergePolicy, StripeIndex, Version};
use serde::Serialize;

use super::Admin;
use super::audit::RoundReader;
use crate::stripe_io::map_stripes;
use crate::{ClientError, Result};

const EXPORT_FORMAT: u32 = 3;
const DESCRIPTION_FILE: &str = "round.json";

#[derive(Serialize)]
struct RoundDescription<'a> {
    format: u32,
    version: Version,
    feature_level: FeatureLevel,
    policy: MergePolicy,
    contributions: &'a [Contribution],
    stripes: Vec<StripeDescription<'a>>,
}

#[derive(Serialize)]
struct StripeDescription<'a> {
    index: StripeIndex,
    /// Absent for a stripe of the gate.
    expert: Option<ExpertIndex>,
    slices: Vec<SliceDescription<'a>>,
}

#[derive(Serialize)]
struct SliceDescription<'a> {
    tensor: &'a str,
    tensor_index: usize,
    tensor_offset: u64,
    start: usize,
    end: usize,
    router_row: Option<ExpertIndex>,
    statistic: Option<Statistic>,
}

fn describe_round<'a>(reader: &'a RoundReader, stripes: &[StripeIndex]) -> RoundDescription<'a> {
    let describe_stripe = |index: &StripeIndex| {
        let stripe = reader.layout.get_stripe(*index);
        let slices = stripe.slices.iter().map(|slice| SliceDescription {
            tensor: &reader.layout.get_tensors()[slice.tensor_index].name,
            tensor_index: slice.tensor_index,
            tensor_offset: slice.tensor_offset,
            start: slice.stripe_range.start,
            end: slice.stripe_range.end,
            router_row: slice.router_row,
            statistic: slice.statistic,
        });
        let expert = if let Group::Expert(expert) = stripe.group { Some(expert) } else { None };
        StripeDescription { index: *index, expert, slices: slices.collect() }
    };
    RoundDescription {
        format: EXPORT_FORMAT,
        version: reader.record.round,
        feature_level: reader.record.feature_level,
        policy: reader.record.policy,
        contributions: &reader.record.contributions,
        stripes: stripes.iter().map(describe_stripe).collect(),
    }
}

impl Admin {
    /// Writes `round.json` and one file for each stripe that the round changed to `output_directory`. A stripe's file
    /// holds rows of little-endian f32: the previous weights, the published weights, then each contributor's deltas.
    /// A stripe with a statistic also has one file for each base version of its contributors.
    pub async fn export_round(
        &self,
        version: Version,
        file_system: Arc<dyn FileSystem>,
        output_directory: &Path,
    ) -> Result<()> {
        let reader = self.open_round_reader(version).await?;
        if let Some(reverted_to) = reader.record.reverted_to {
            let message = format!("round {version} republished version {reverted_to} and has no contributions");
            return Err(ClientError::InvalidInput(message));
        }
        let (creator, path) = (file_system.clone(), output_directory.to_owned());
        run_blocking(move || prepare_directory(&*creator, &path).map_err(ClientError::wrap_io(&path))).await?;
        let stripes = reader.list_touched_stripes();
        let description =
            serde_json::to_vec(&describe_round(&reader, &stripes)).expect("the description is valid JSON");
        map_stripes(&reader.layout, stripes, |stripe| {
            export_stripe(&reader, stripe, file_system.clone(), output_directory)
        })
        .await?;
        // It is written last, so an interrupted export cannot be taken for a complete one.
        let path = output_directory.join(DESCRIPTION_FILE);
        run_blocking(move || {
            file_system.write_file_atomically(&path, &description).map_err(ClientError::wrap_io(&path))
        })
        .await
    }
}

/// Creates `path`, and removes the description of an earlier export, whose stripe files are about to be overwritten.
fn prepare_directory(file_system: &dyn FileSystem, path: &Path) -> std::io::Result<()> {
    file_system.create_directory(path)?;
    match file_system.remove_file(&path.join(DESCRIPTION_FILE)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| file_system.sync_directory(path)),
    }
}

async fn export_stripe(
    reader: &RoundReader,
    stripe: StripeIndex,
    file_system: Arc<dyn FileSystem>,
    output_directory: &Path,
) -> Result<()> {
    let path = output_directory.join(format!("stripe-{stripe}.f32"));
    let (creator, created_path) = (file_system.clone(), path.clone());
    let file = run_blocking(move || creator.open(&created_path, OpenMode::Create))
        .await
        .map_err(ClientError::wrap_io(&path))?;
    let write_row = |row: usize, values: Arc<Vec<f32>>| {
        let (file, path) = (file.clone(), path.clone());
        run_blocking(move || {
            let bytes: &[u8] = bytemuck::cast_slice(&values);
            file.write_all_at(bytes, (row * bytes.len()) as u64).map_err(ClientError::wrap_io(&path))
        })
    };
    let previous = reader.download_weights(reader.get_previous_version(), stripe).await?;
    write_row(0, previous.clone()).await?;
    write_row(1, reader.download_weights(reader.record.round, stripe).await?).await?;
    for (position, index) in reader.list_contributors(stripe).into_iter().enumerate() {
        write_row(2 + position, Arc::new(reader.download_deltas(index, stripe, &previous).await?)).await?;
    }
    run_blocking(move || file.sync().map_err(ClientError::wrap_io(&path))).await?;
    if reader.layout.get_stripe(stripe).list_statistic_ranges().is_empty() {
        return Ok(());
    }
    let base_versions: BTreeSet<_> =
        reader.list_contributors(stripe).into_iter().map(|index| reader.manifests[index].base_version).collect();
    for version in base_versions {
        let (base, file_system) = (reader.load_base(version, stripe, &previous).await?, file_system.clone());
        let path = output_directory.join(format!("stripe-{stripe}-base-{version}.f32"));
        run_blocking(move || {
            file_system.write_file_atomically(&path, bytemuck::cast_slice(&base)).map_err(ClientError::wrap_io(&path))
        })
        .await?;
    }
    Ok(())
}
