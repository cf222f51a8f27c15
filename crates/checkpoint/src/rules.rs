//! The layout file, and the patterns that give tensors their roles. The first matching rule applies.

use std::path::Path;

use moefed_protocol::config::ConfigFormat;
use regex::Regex;
use serde::Deserialize;

use crate::error::{CheckpointError, Result};
use crate::presets::{Preset, RuleRole};
use crate::text_file::read_text;
use crate::ties::Ties;

const MAX_LAYOUT_FILE_BYTES: u64 = 1 << 20;
const MAX_RULE_COUNT: usize = 256;
const MAX_PATTERN_BYTES: usize = 512;

/// The role of the floating-point tensors that no rule matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
#[serde(rename_all = "snake_case")]
pub enum Backbone {
    /// Never trained; each site downloads it once
    Frozen,
    /// Uploaded with every submission and merged by total tokens
    Shared,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RuleSpec {
    pub pattern: String,
    pub role: RuleRole,
}

#[derive(Debug, Deserialize)]
#[serde(try_from = "RuleSpec")]
pub(crate) struct Rule {
    pub pattern: String,
    pub role: RuleRole,
    regex: Regex,
    /// Set for a preset's fused weights, because Granite's dense `shared_mlp` has matrices of the same names.
    requires_three_axes: bool,
}

/// What a rule captured from a tensor's name.
#[derive(Default)]
pub(crate) struct RuleMatch<'a> {
    pub layer: &'a str,
    /// The index within the layer, saturated at `u64::MAX`.
    pub expert: u64,
}

impl TryFrom<RuleSpec> for Rule {
    type Error = String;

    fn try_from(RuleSpec { pattern, role }: RuleSpec) -> std::result::Result<Self, String> {
        if pattern.len() > MAX_PATTERN_BYTES {
            return Err(format!("a pattern of {} bytes exceeds the limit of {MAX_PATTERN_BYTES}", pattern.len()));
        }
        if pattern.matches("{expert}").count() != usize::from(role == RuleRole::Expert) {
            return Err(format!(
                "pattern {pattern:?} must have {{expert}} once if its role is expert, and otherwise not"
            ));
        }
        if pattern.replacen("{layer}", "", 1).replace("{expert}", "").contains(['{', '}']) {
            return Err(format!(
                "pattern {pattern:?} may have only the placeholders {{layer}} and {{expert}}, once each"
            ));
        }
        // A backslash of the pattern is doubled by the escape, and cannot be followed by an unescaped `*` or `{`.
        let expression = regex::escape(&pattern)
            .replace(r"\*", ".*?")
            .replace(r"\{layer\}", "(?<layer>.+?)")
            .replace(r"\{expert\}", "(?<expert>[0-9]+)");
        let regex = Regex::new(&format!("(?s)^{expression}$")).map_err(|error| error.to_string())?;
        Ok(Self { pattern, role, regex, requires_three_axes: false })
    }
}

impl Rule {
    pub fn match_tensor<'a>(&self, name: &'a str, shape: &[u64]) -> Option<RuleMatch<'a>> {
        let captures = self.regex.captures(name).filter(|_| !self.requires_three_axes || shape.len() == 3)?;
        Some(RuleMatch {
            layer: captures.name("layer").map_or("", |layer| layer.as_str()),
            expert: captures.name("expert").map_or(0, |digits| digits.as_str().parse().unwrap_or(u64::MAX)),
        })
    }
}

pub(crate) fn compile_preset(preset: Preset) -> Vec<Rule> {
    let specs = preset.list_patterns().iter().map(|&(pattern, role)| RuleSpec { pattern: pattern.into(), role });
    let rules = specs.map(|spec| Rule::try_from(spec).expect("the presets' patterns are valid"));
    let is_fused_weight = |rule: &Rule| rule.role == RuleRole::FusedExperts && rule.pattern.ends_with(".weight");
    rules.map(|rule| Rule { requires_three_axes: is_fused_weight(&rule), ..rule }).collect()
}

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LayoutFile {
    #[serde(rename = "format")]
    _format: ConfigFormat,
    pub preset: Option<Preset>,
    pub backbone: Option<Backbone>,
    #[serde(default, rename = "rule")]
    pub rules: Vec<Rule>,
    pub tied: Option<Ties>,
}

impl LayoutFile {
    pub fn load(path: &Path) -> Result<Self> {
        let text = read_text(path, MAX_LAYOUT_FILE_BYTES)?;
        let convert_error = |error| CheckpointError::invalid_file(path, format!("invalid layout file: {error}"));
        // Count the rules before any is compiled.
        let table: toml::Table = text.parse().map_err(convert_error)?;
        let rule_count = table.get("rule").and_then(toml::Value::as_array).map_or(0, Vec::len);
        if rule_count > MAX_RULE_COUNT {
            let message = format!("{rule_count} rules exceed the limit of {MAX_RULE_COUNT}");
            return Err(CheckpointError::invalid_file(path, message));
        }
        toml::from_str(&text).map_err(convert_error)
    }
}
