//! Tells how much of the sites' training a run has merged, and which layers and sites contributed nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use anyhow::{Context as _, Result};
use moefed_protocol::config::SiteConfig;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::{ExpertIndex, ModelLayout, TensorRole};
use serde::{Deserialize, Serialize};

use crate::describe::format_list;

/// The PyTorch package's own loop adds each round's tokens to this file in the state directory.
const TRAINED_TOKENS_FILE: &str = "trained-tokens.json";

#[derive(Deserialize)]
struct TrainedTokens {
    token_count: u64,
}

#[derive(Default, Serialize)]
struct SiteTokens {
    /// `None` unless the site runs its own PyTorch loop. No other interface knows what it did not send.
    trained: Option<u64>,
    merged: u64,
}

/// Adds up the rounds of one run.
pub struct TokenTally {
    /// Each site with its count from earlier runs.
    configs: Vec<(SiteConfig, u64)>,
    merged_tokens: BTreeMap<String, u64>,
    merged_experts: BTreeSet<ExpertIndex>,
}

#[derive(Serialize)]
pub struct RunSummary {
    sites: BTreeMap<String, SiteTokens>,
    /// Of the sites whose trained tokens are known.
    merged_token_share: Option<f64>,
    expert_count: u32,
    merged_expert_count: usize,
    layers_without_contribution: Vec<String>,
    sites_without_contribution: Vec<String>,
}

impl TokenTally {
    /// Call it before the sites start.
    pub fn new(configs: Vec<SiteConfig>) -> Result<Self> {
        let counts = configs.iter().map(read_trained_tokens).collect::<Result<Vec<_>>>()?;
        let configs = configs.into_iter().zip(counts).collect();
        Ok(Self { configs, merged_tokens: BTreeMap::new(), merged_experts: BTreeSet::new() })
    }

    pub fn add_round(&mut self, record: &RoundRecord) {
        for contribution in &record.contributions {
            let token_count: u64 = contribution.tokens.0.values().copied().map(u64::from).sum();
            *self.merged_tokens.entry(contribution.site.clone()).or_default() += token_count;
            self.merged_experts.extend(contribution.tokens.iterate_experts());
        }
    }

    pub fn summarize(&self, layout: &ModelLayout) -> Result<RunSummary> {
        let mut sites = BTreeMap::new();
        for (config, earlier_count) in &self.configs {
            let trained = Some(read_trained_tokens(config)?.saturating_sub(*earlier_count)).filter(|count| *count > 0);
            let merged = self.merged_tokens.get(&config.site).copied().unwrap_or(0);
            sites.insert(config.site.clone(), SiteTokens { trained, merged });
        }
        // A site may also have sent what an earlier run had trained.
        let counts = sites.values().filter_map(|site| site.trained.map(|trained| (site.merged.min(trained), trained)));
        let (merged_count, trained_count) = counts.fold((0, 0), |sums, counts| (sums.0 + counts.0, sums.1 + counts.1));
        let is_unchanged =
            |experts: &Range<u32>| !experts.clone().any(|index| self.merged_experts.contains(&ExpertIndex(index)));
        Ok(RunSummary {
            merged_token_share: (trained_count > 0).then(|| merged_count as f64 / trained_count as f64),
            expert_count: layout.get_expert_count(),
            merged_expert_count: self.merged_experts.len(),
            layers_without_contribution: (list_layers(layout).into_iter())
                .filter(|(_, experts)| is_unchanged(experts))
                .map(|(name, experts)| format!("{name} (experts {} to {})", experts.start, experts.end - 1))
                .collect(),
            sites_without_contribution: sites
                .iter()
                .filter(|(_, site)| site.merged == 0)
                .map(|(name, _)| name.clone())
                .collect(),
            sites,
        })
    }
}

/// Returns 0 if the site has no such file.
fn read_trained_tokens(config: &SiteConfig) -> Result<u64> {
    let path = config.state_directory.join(TRAINED_TOKENS_FILE);
    if !path.exists() {
        return Ok(0);
    }
    let read_count = || anyhow::Ok(serde_json::from_slice::<TrainedTokens>(&std::fs::read(&path)?)?.token_count);
    read_count().with_context(|| format!("cannot read {}", path.display()))
}

/// Returns each MoE layer's experts, under the name of the module that holds its router or its fused tensors.
fn list_layers(layout: &ModelLayout) -> Vec<(&str, Range<u32>)> {
    let mut layers = BTreeMap::new();
    for tensor in layout.get_tensors() {
        if let TensorRole::Router { first_expert } | TensorRole::FusedExperts { first_expert } = tensor.role {
            let module = tensor.name.rsplit_once('.').map_or(tensor.name.as_str(), |(module, _)| module);
            layers.entry(first_expert).or_insert((module, first_expert.0..first_expert.0 + tensor.shape[0] as u32));
        }
    }
    layers.into_values().collect()
}

impl fmt::Display for RunSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let token_count: u64 = self.sites.values().map(|site| site.merged).sum();
        write!(
            formatter,
            "Merged {token_count} tokens into {} of {} experts",
            self.merged_expert_count, self.expert_count
        )?;
        if let Some(share) = self.merged_token_share {
            // Rounding down keeps "100%" for a run that left out nothing.
            write!(formatter, ": {:.1}% of the tokens that the sites trained", (share * 1e3).floor() / 10.0)?;
        }
        write!(formatter, ".")?;
        let groups = [
            ("Layers that received", &self.layers_without_contribution),
            ("Sites that sent", &self.sites_without_contribution),
        ];
        for (subject, names) in groups.iter().filter(|(_, names)| !names.is_empty()) {
            write!(formatter, "\n{subject} no training: {}.", format_list(*names))?;
        }
        if groups.iter().any(|(_, names)| !names.is_empty()) {
            write!(formatter, "\n`moefed site log --config KIT` lists what each site withheld, and why.")?;
        }
        Ok(())
    }
}
