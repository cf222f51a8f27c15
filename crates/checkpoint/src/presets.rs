//! The naming conventions of known model families. `{layer}` captures the name of the MoE block.

use std::fmt;

use serde::{Deserialize, Serialize};

use self::RuleRole::{Expert, FusedExperts, Router, Shared};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RuleRole {
    Expert,
    FusedExperts,
    Router,
    Shared,
    Frozen,
    Local,
    /// Marks a merged tensor as a statistic. Its group comes from the other rules, and is the gate if none matches.
    Statistic,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
#[serde(rename_all = "kebab-case")]
pub enum Preset {
    /// experts.N.* and gate.*; nested if no tensor has the first name
    Default,
    /// LAYER.experts.N.*, with LAYER.gate or LAYER.router
    Nested,
    /// Mixtral: experts.N.w1, w2 and w3
    Mixtral,
    /// Qwen2-MoE and Qwen3-MoE: experts.N.gate_proj, up_proj and down_proj
    QwenMoe,
    /// OLMoE, which names its experts like Qwen-MoE
    Olmoe,
    /// Switch Transformers: experts.expert_N.wi and wo
    Switch,
    /// Three-dimensional tensors whose axis 0 is the expert
    Fused,
}

impl Preset {
    pub(crate) const ALL: [Self; 7] =
        [Self::Default, Self::Nested, Self::Mixtral, Self::QwenMoe, Self::Olmoe, Self::Switch, Self::Fused];

    pub(crate) fn list_patterns(self) -> &'static [(&'static str, RuleRole)] {
        match self {
            Self::Default => {
                &[("experts.{expert}.*", Expert), ("gate.weight", Router), ("gate.bias", Router), ("gate.*", Shared)]
            }
            Self::Nested => &[
                ("{layer}.experts.{expert}.*", Expert),
                ("{layer}.router.gate.weight", Router),
                ("{layer}.router.weight", Router),
                ("{layer}.router.bias", Router),
                ("{layer}.gate.wg.weight", Router),
                ("{layer}.gate.weight", Router),
                ("{layer}.gate.bias", Router),
            ],
            Self::Mixtral => &[("{layer}.experts.{expert}.w*", Expert), ("{layer}.gate.weight", Router)],
            Self::QwenMoe | Self::Olmoe => &[
                ("{layer}.experts.{expert}.*_proj.*", Expert),
                ("{layer}.router.gate.weight", Router),
                ("{layer}.router.weight", Router),
                ("{layer}.gate.wg.weight", Router),
                ("{layer}.gate.weight", Router),
            ],
            Self::Switch => &[("{layer}.experts.expert_{expert}.*", Expert), ("{layer}.router.classifier.*", Router)],
            Self::Fused => &[
                ("{layer}.experts.gate_up_proj*", FusedExperts),
                ("{layer}.experts.gate_proj*", FusedExperts),
                ("{layer}.experts.up_proj*", FusedExperts),
                ("{layer}.experts.down_proj*", FusedExperts),
                ("{layer}.experts.fc*.weight", FusedExperts),
                ("{layer}.experts.w*_weight", FusedExperts),
                ("{layer}.input_linear.weight", FusedExperts),
                ("{layer}.output_linear.weight", FusedExperts),
                ("{layer}.gate.weight", Router),
                ("{layer}.router.weight", Router),
                ("{layer}.router.bias", Router),
                ("{layer}.router.layer.weight", Router),
                ("{layer}.router.proj.weight", Router),
            ],
        }
    }
}

impl fmt::Display for Preset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
