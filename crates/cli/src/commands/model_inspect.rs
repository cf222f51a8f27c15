//! `moefed model inspect`: the layout that a checkpoint would have, without a cluster.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use moefed_checkpoint::{Checkpoint, Inspection, LayoutOptions, MoeLayer, iterate_ties};
use moefed_protocol::{Group, ModelLayout, TensorInfo, TensorRole};
use serde::Serialize;

use crate::context::Context;
use crate::describe::{format_bytes, format_table, format_variant};
use crate::exit::ExitStatus;

/// Show each tensor's role and size, as `cluster start` and `cluster init` would assign them
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed model inspect ./mixtral --preset mixtral --backbone frozen")]
pub struct InspectCommand {
    /// A safetensors file, an index file or a directory
    model: PathBuf,
    #[command(flatten)]
    layout: LayoutOptions,
}

#[derive(Serialize)]
struct TensorReport<'a> {
    #[serde(flatten)]
    tensor: &'a TensorInfo,
    is_statistic: bool,
    stored_bytes: u64,
    reason: &'a str,
}

/// The sizes of groups are before encoding: f32 for merged tensors, and as stored for the others.
#[derive(Serialize)]
struct ModelReport<'a> {
    expert_count: u32,
    stripe_count: usize,
    gate_bytes: u64,
    largest_expert_bytes: u64,
    total_expert_bytes: u64,
    frozen_bytes: u64,
    layers: &'a [MoeLayer],
    tensors: Vec<TensorReport<'a>>,
    /// Maps each alias, which is not in `tensors`, to its source.
    tied: BTreeMap<&'a str, &'a str>,
}

impl InspectCommand {
    pub fn run(self, context: &Context) -> Result<ExitStatus> {
        let inspection = Checkpoint::open(&self.model)?.inspect(&self.layout)?;
        let report = build_report(&inspection);
        context.print_result(&report, || format_report(&report))?;
        Ok(ExitStatus::Success)
    }
}

fn count_group_bytes(layout: &ModelLayout, group: Group) -> u64 {
    layout.iterate_group_stripes(group).map(|stripe| layout.get_stripe(stripe).get_f32_bytes() as u64).sum()
}

fn build_report(Inspection { layout, layers, reasons }: &Inspection) -> ModelReport<'_> {
    let expert_bytes = || layout.iterate_experts().map(|expert| count_group_bytes(layout, Group::Expert(expert)));
    let tensors = layout.get_tensors().iter().zip(reasons).map(|(tensor, reason)| TensorReport {
        tensor,
        is_statistic: layout.get_spec().find_statistic(tensor).is_some(),
        stored_bytes: tensor.get_element_count() * tensor.dtype.get_element_bytes(),
        reason,
    });
    ModelReport {
        expert_count: layout.get_expert_count(),
        stripe_count: layout.get_stripe_count(),
        gate_bytes: count_group_bytes(layout, Group::Gate),
        largest_expert_bytes: expert_bytes().max().unwrap_or(0),
        total_expert_bytes: expert_bytes().sum(),
        frozen_bytes: count_group_bytes(layout, Group::Frozen),
        layers,
        tensors: tensors.collect(),
        tied: iterate_ties(layout).collect(),
    }
}

fn describe_role(tensor: &TensorInfo) -> String {
    let format_range = |first: u32| format!("{first} to {}", u64::from(first) + tensor.shape[0] - 1);
    match tensor.role {
        TensorRole::Expert { expert } => format!("expert {expert}"),
        TensorRole::FusedExperts { first_expert } => format!("experts {}", format_range(first_expert.0)),
        TensorRole::Router { first_expert } => format!("router of {}", format_range(first_expert.0)),
        TensorRole::Shared => "shared".into(),
        TensorRole::Frozen => "frozen".into(),
        TensorRole::Local => "local".into(),
    }
}

fn format_report(report: &ModelReport<'_>) -> String {
    let tensor_rows = report.tensors.iter().map(|TensorReport { tensor, is_statistic, stored_bytes, reason }| {
        let (name, shape) = (tensor.name.escape_debug().to_string(), format!("{:?}", tensor.shape));
        [
            name,
            format_variant(tensor.dtype),
            shape,
            format_bytes(*stored_bytes),
            describe_role(tensor) + if *is_statistic { ", statistic" } else { "" },
            (*reason).into(),
        ]
    });
    let alias_rows = report
        .tied
        .iter()
        .map(|(alias, source)| [alias, "-", "-", "-", "tied", source].map(|text| text.escape_debug().to_string()));
    let routers: BTreeMap<_, _> = (report.tensors.iter().map(|report| report.tensor))
        .filter_map(|tensor| match tensor.role {
            TensorRole::Router { first_expert } => Some((first_expert, tensor.name.escape_debug().to_string())),
            _ => None,
        })
        .collect();
    let layer_rows = report.layers.iter().map(|MoeLayer { name, first_expert, expert_count }| {
        [
            if name.is_empty() { "-".into() } else { name.escape_debug().to_string() },
            format!("{first_expert} to {}", first_expert.0 + expert_count - 1),
            routers.get(first_expert).cloned().unwrap_or("none".into()),
        ]
    });
    let group_rows = [
        ("gate (routers, shared)", report.gate_bytes, "both ways in every round"),
        ("largest expert", report.largest_expert_bytes, "both ways in rounds that use it"),
        ("all experts", report.total_expert_bytes, "-"),
        ("frozen and local", report.frozen_bytes, "downloaded once"),
    ];
    let group_rows = group_rows.map(|(name, bytes, transfer)| [name.into(), format_bytes(bytes), transfer.into()]);
    [
        format_table(["TENSOR", "DTYPE", "SHAPE", "SIZE", "ROLE", "REASON"], tensor_rows.chain(alias_rows)),
        format_table(["LAYER", "EXPERTS", "ROUTER"], layer_rows),
        format_table(["GROUP", "UNENCODED SIZE", "TRANSFER"], group_rows),
        format!("{} experts in {} stripes.", report.expert_count, report.stripe_count),
    ]
    .join("\n\n")
}
