//! `moefed site sync`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use moefed_checkpoint::{ExportDtype, ExportOptions};
use moefed_client::{ClientError, ClientOptions, StripeSink, list_model_stripes};
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::privacy::PrivacyMode;
use moefed_protocol::{ExpertIndex, Version};
use serde_json::json;

use super::{SiteOptions, create_client_options};
use crate::context::Context;
use crate::describe::format_bytes;
use crate::exit::ExitStatus;
use crate::model_file::write_model;

/// Download what changed, and write the gate and the selected experts of the latest version to a safetensors file
#[derive(clap::Args)]
#[command(after_help = "Examples:
  moefed site sync --config site.toml --output model.safetensors --experts 3,17
  moefed site sync --config site.toml --output gate.safetensors --experts '' --min-version 5")]
pub struct SyncCommand {
    #[command(flatten)]
    options: SiteOptions,
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Comma-separated expert indexes; an empty list selects the gate alone [default: all]
    #[arg(long, value_name = "LIST", value_parser = parse_experts)]
    experts: Option<BTreeSet<ExpertIndex>>,
    /// Wait until this version is published
    #[arg(long, value_name = "VERSION")]
    min_version: Option<Version>,
    /// f32, or a rounded copy: bf16 takes about half the bytes, and quantized a tenth
    #[arg(long, value_name = "FORMAT", default_value = "f32")]
    weights_format: WeightsFormat,
    /// The same as --weights-format bf16
    #[arg(long, conflicts_with = "weights_format")]
    bf16: bool,
    #[arg(long, value_enum, default_value_t)]
    dtype: ExportDtype,
}

fn parse_experts(list: &str) -> Result<BTreeSet<ExpertIndex>, String> {
    let items = list.split(',').map(str::trim).filter(|item| !item.is_empty());
    items.map(|item| item.parse().map_err(|_| format!("{item:?} is not an expert index"))).collect()
}

impl SyncCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let weights_format = if self.bf16 { WeightsFormat::Bf16 } else { self.weights_format };
        let dtype = if self.dtype == ExportDtype::Original { ExportDtype::ExactStatistics } else { self.dtype };
        let open_and_sync = async || -> Result<_> {
            let site = self.options.connect(ClientOptions { weights_format, ..create_client_options(context) }).await?;
            // The cluster sees the downloads, and a choice of experts could reveal the patients.
            let is_differential = site.get_privacy_config().get_mode() == PrivacyMode::Differential;
            let downloaded_experts = self.experts.as_ref().filter(|_| !is_differential);
            let layout = site.get_layout().await?;
            let exported_stripes = BTreeSet::from_iter(list_model_stripes(&layout, self.experts.as_ref()));
            let sync_and_export = async |sink: Arc<dyn StripeSink>| {
                let write_if_exported = move |stripe, weights: &[f32]| {
                    if exported_stripes.contains(&stripe) { sink.write_stripe(stripe, weights) } else { Ok(()) }
                };
                let minimum = self.min_version.unwrap_or_default();
                site.sync_and_export(minimum, downloaded_experts, Arc::new(write_if_exported)).await
            };
            let options = ExportOptions { experts: self.experts.clone(), dtype };
            Ok((write_model(&self.output, &layout, options, sync_and_export).await?, site))
        };
        let (outcome, site) = match open_and_sync().await {
            // A wait for a version of the previous study must not end with another model.
            Err(error)
                if matches!(error.downcast_ref(), Some(ClientError::StudyReplaced(first_version))
                    if self.min_version.is_none_or(|min_version| min_version >= *first_version)) =>
            {
                open_and_sync().await?
            }
            result => result?,
        };
        let round = site.get_last_round().expect("a sync reads the round");
        let (mut result, mut instructions) = (json!(outcome), String::new());
        for name in ["training_config", "reserved_experts", "excluded_experts"] {
            if let Some(value) = json!(round).get(name) {
                instructions += &format!("\n{name}: {value}");
                result[name] = value.clone();
            }
        }
        context.print_result(&result, || {
            format!(
                "Wrote version {} to {}; downloaded {}, with changes to {} experts.{instructions}",
                outcome.version,
                self.output.display(),
                format_bytes(outcome.downloaded_bytes),
                outcome.downloaded_experts.len()
            )
        })?;
        Ok(ExitStatus::Success)
    }
}
