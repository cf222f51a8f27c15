//! Gives every tensor of a checkpoint its role, and numbers the experts consecutively across layers.
//!
//! Nothing is guessed: a floating-point tensor that neither a rule nor `backbone` covers is an error.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use moefed_protocol::layout::{LAYOUT_FORMAT, LayoutError, LayoutSpec, Striping};
use moefed_protocol::limits::MAX_EXPERT_COUNT;
use moefed_protocol::{Dtype, ExpertIndex, ModelLayout, TensorInfo, TensorRole};
use serde::Serialize;

use crate::error::{CheckpointError, Result};
use crate::presets::{Preset, RuleRole};
use crate::reader::{Checkpoint, StoredTensor};
use crate::rules::{Backbone, LayoutFile, Rule, RuleMatch, compile_preset};
use crate::ties::{ALIAS_KEY_PREFIX, Ties};

#[derive(Clone, Debug, Default, PartialEq)]
#[cfg_attr(feature = "clap", derive(clap::Args))]
#[cfg_attr(feature = "clap", command(next_help_heading = "Model layout", about = None, long_about = None))]
pub struct LayoutOptions {
    /// The model family's tensor names [default: experts.N.* and gate.*, also nested, unless the layout file has rules]
    #[cfg_attr(feature = "clap", arg(long))]
    pub preset: Option<Preset>,
    /// A TOML file of rules that give tensors their roles; they precede the preset's
    #[cfg_attr(feature = "clap", arg(long = "layout", value_name = "FILE"))]
    pub layout_file: Option<PathBuf>,
    /// The role of tensors that no rule matches, such as attention and embeddings
    #[cfg_attr(feature = "clap", arg(long))]
    pub backbone: Option<Backbone>,
    /// The largest stripe, in bytes of f32 [default: 2097152]
    #[cfg_attr(feature = "clap", arg(long, value_name = "BYTES"))]
    pub stripe_bytes: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MoeLayer {
    /// What `{layer}` captured; empty if the rules have no such placeholder.
    pub name: String,
    pub first_expert: ExpertIndex,
    pub expert_count: u32,
}

/// A layout, with the reasons for it.
#[derive(Clone, Debug)]
pub struct Inspection {
    pub layout: ModelLayout,
    pub layers: Vec<MoeLayer>,
    /// What gave each tensor its role, in the order of [`ModelLayout::get_tensors`].
    pub reasons: Vec<String>,
}

/// A tensor's role, before experts have their global indexes.
struct Assignment<'a> {
    name: &'a str,
    tensor: &'a StoredTensor,
    role: RuleRole,
    captures: RuleMatch<'a>,
    reason: String,
    is_statistic: bool,
}

impl Checkpoint {
    pub fn build_layout(&self, options: &LayoutOptions) -> Result<ModelLayout> {
        Ok(self.inspect(options)?.layout)
    }

    pub fn inspect(&self, options: &LayoutOptions) -> Result<Inspection> {
        self.refuse_quantised_weights()?;
        let file = options.layout_file.as_deref().map(LayoutFile::load).transpose()?.unwrap_or_default();
        if let Some(rule) = file.rules.iter().find(|rule| !self.has_match(rule)) {
            return Err(LayoutError(format!("pattern {:?} of the layout file matches no tensor", rule.pattern)).into());
        }
        let has_expert_rule = file.rules.iter().any(|rule| is_expert_role(rule.role));
        let mut preset = options.preset.or(file.preset).or((!has_expert_rule).then_some(Preset::Default));
        if preset == Some(Preset::Default) && !has_expert_rule && !self.has_experts(&compile_preset(Preset::Default)) {
            preset = Some(Preset::Nested);
        }
        let upcycling_rules = self.compile_upcycling_rules()?;
        let backbone = options.backbone.or(file.backbone).or(upcycling_rules.is_some().then_some(Backbone::Frozen));
        let mut rules = file.rules;
        rules.extend(preset.into_iter().flat_map(compile_preset).chain(upcycling_rules.into_iter().flatten()));
        if !self.has_experts(&rules) {
            return Err(LayoutError(format!("no tensor is an expert's; {}", self.suggest_presets())).into());
        }
        let ties = self.resolve_ties(file.tied)?;
        let assignments = self.assign_roles(&rules, backbone, &ties)?;
        let mut metadata = self.metadata.clone();
        metadata.retain(|key, _| !key.starts_with("moefed."));
        metadata.extend(ties.into_iter().map(|(alias, source)| (format!("{ALIAS_KEY_PREFIX}{alias}"), source)));
        let layers = number_layers(&assignments, preset.is_some_and(|preset| preset != Preset::Default))?;
        let first_experts: BTreeMap<&str, _> = layers.iter().map(|layer| (&*layer.name, layer.first_expert)).collect();
        let mut striping = Striping::default();
        striping.max_stripe_bytes = options.stripe_bytes.unwrap_or(striping.max_stripe_bytes);
        let spec = LayoutSpec {
            format: LAYOUT_FORMAT,
            expert_count: layers.iter().map(|layer| layer.expert_count).sum(),
            striping,
            tensors: assignments.iter().map(|assignment| assignment.to_tensor_info(&first_experts)).collect(),
            metadata,
            files: Default::default(),
            statistics: assignments.iter().filter(|entry| entry.is_statistic).map(|entry| entry.name.into()).collect(),
        };
        let reasons = assignments.into_iter().map(|assignment| assignment.reason).collect();
        Ok(Inspection { layout: spec.try_into()?, layers, reasons })
    }

    /// Leaves out the aliases in `ties`, which need no role but must not have another than their source.
    fn assign_roles(&self, rules: &[Rule], backbone: Option<Backbone>, ties: &Ties) -> Result<Vec<Assignment<'_>>> {
        for (alias, source) in ties {
            let role = assign_role(source, &self.tensors[source], rules, backbone)?.role;
            if assign_role(alias, &self.tensors[alias], rules, None).is_ok_and(|assignment| assignment.role != role) {
                let message = format!("is tied to {source}, so a rule must not give it another role than {role:?}");
                return Err(CheckpointError::invalid_tensor(alias, message));
            }
        }
        let tensors = self.tensors.iter().filter(|(name, _)| !ties.contains_key(*name));
        tensors.map(|(name, tensor)| assign_role(name, tensor, rules, backbone)).collect()
    }

    pub(crate) fn has_match(&self, rule: &Rule) -> bool {
        self.tensors.iter().any(|(name, tensor)| rule.match_tensor(name, &tensor.shape).is_some())
    }

    fn has_experts(&self, rules: &[Rule]) -> bool {
        rules.iter().any(|rule| is_expert_role(rule.role) && self.has_match(rule))
    }

    fn suggest_presets(&self) -> String {
        let presets = Preset::ALL.iter().filter(|preset| self.has_experts(&compile_preset(**preset)));
        match presets.map(|preset| format!("--preset {preset}")).collect::<Vec<_>>() {
            options if options.is_empty() => self.explain_missing_experts(),
            options => format!("the names match {}", options.join(" or ")),
        }
    }

    fn explain_missing_experts(&self) -> String {
        let has_expert_index = |name: &str| {
            let components = name.split_once("experts.").map(|(_, suffix)| suffix.split(['.', '_']));
            components.map(|mut components| components.any(|component| component.parse::<u64>().is_ok()))
        };
        let has_fused_tensor = self.tensors.values().any(|tensor| tensor.shape.len() == 3);
        let mut matrices = self.tensors.iter().filter(|(_, tensor)| tensor.shape.len() == 2 && !has_fused_tensor);
        match matrices.find(|(name, _)| has_expert_index(name) == Some(false)) {
            Some((name, tensor)) => format!(
                "{name} of shape {:?} seems to concatenate its layer's experts in one matrix, as DBRX does, which is \
                 not supported: an expert must have its own tensors, or one index on axis 0",
                tensor.shape
            ),
            None => "make a dense model sparse with moefed.torch.upcycle, name the tensors experts.<index>.* and \
                     gate.* after any prefix, or pass a layout file with --layout that gives them the role expert, or \
                     fused_experts if an expert is one index on a tensor's axis 0"
                .into(),
        }
    }

    /// GPTQ, AWQ, bitsandbytes, compressed-tensors and MXFP4 store weights as integers under these names.
    /// Floating-point formats of 8 bits or fewer are refused when the file is opened.
    fn refuse_quantised_weights(&self) -> Result<()> {
        const SUFFIXES: [&str; 5] = ["weight", "weight_packed", "qzeros", "_blocks", "_proj"];
        let is_packed = |name: &str, tensor: &StoredTensor| {
            is_integer(tensor.dtype) && tensor.shape.len() >= 2 && SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
        };
        match self.tensors.iter().find(|(name, tensor)| is_packed(name, tensor)) {
            Some((name, tensor)) => {
                Err(CheckpointError::Quantised { evidence: format!("tensor {name} has dtype {:?}", tensor.dtype) })
            }
            None => Ok(()),
        }
    }
}

fn is_expert_role(role: RuleRole) -> bool {
    matches!(role, RuleRole::Expert | RuleRole::FusedExperts)
}

fn is_integer(dtype: Dtype) -> bool {
    !dtype.is_trainable() && dtype != Dtype::F64
}

fn assign_role<'a>(
    name: &'a str,
    tensor: &'a StoredTensor,
    rules: &[Rule],
    backbone: Option<Backbone>,
) -> Result<Assignment<'a>> {
    let find_match = |is_statistic: bool| {
        let mut rules = rules.iter().filter(|rule| (rule.role == RuleRole::Statistic) == is_statistic);
        rules.find_map(|rule| Some((rule, rule.match_tensor(name, &tensor.shape)?)))
    };
    let matched = find_match(false).or_else(|| find_match(true));
    let (role, captures, reason) = match (matched, backbone) {
        (Some((rule, captures)), _)
            if !is_integer(tensor.dtype) || matches!(rule.role, RuleRole::Frozen | RuleRole::Local) =>
        {
            (rule.role, captures, rule.pattern.clone())
        }
        _ if is_integer(tensor.dtype) => (RuleRole::Local, RuleMatch::default(), "integer buffer".into()),
        (_, Some(Backbone::Frozen)) => (RuleRole::Frozen, RuleMatch::default(), "backbone".into()),
        (_, Some(Backbone::Shared)) => (RuleRole::Shared, RuleMatch::default(), "backbone".into()),
        (_, None) => {
            let message = "matches no rule. Pass --backbone frozen (such tensors never change) or --backbone shared \
                           (they are merged by total tokens), or give it a rule in a layout file";
            return Err(CheckpointError::invalid_tensor(name, message));
        }
    };
    let is_statistic = find_match(true).is_some() && !matches!(role, RuleRole::Frozen | RuleRole::Local);
    Ok(Assignment { name, tensor, role, captures, reason, is_statistic })
}

impl Assignment<'_> {
    fn to_tensor_info(&self, first_experts: &BTreeMap<&str, ExpertIndex>) -> TensorInfo {
        let get_first_expert = || first_experts[self.captures.layer];
        let role = match self.role {
            RuleRole::Expert => {
                TensorRole::Expert { expert: ExpertIndex(get_first_expert().0 + self.captures.expert as u32) }
            }
            RuleRole::FusedExperts => TensorRole::FusedExperts { first_expert: get_first_expert() },
            RuleRole::Router => TensorRole::Router { first_expert: get_first_expert() },
            RuleRole::Shared | RuleRole::Statistic => TensorRole::Shared,
            RuleRole::Frozen => TensorRole::Frozen,
            RuleRole::Local => TensorRole::Local,
        };
        TensorInfo { name: self.name.into(), dtype: self.tensor.dtype, shape: self.tensor.shape.clone(), role }
    }
}

/// Orders the layers by name, comparing runs of digits as numbers, and gives each the next range of experts.
fn number_layers(assignments: &[Assignment<'_>], requires_router: bool) -> Result<Vec<MoeLayer>> {
    let mut members = BTreeMap::<&str, Vec<&Assignment<'_>>>::new();
    for assignment in assignments.iter().filter(|member| is_expert_role(member.role) || member.role == RuleRole::Router)
    {
        members.entry(assignment.captures.layer).or_default().push(assignment);
    }
    let mut members: Vec<_> = members.into_iter().collect();
    members.sort_by_cached_key(|(name, _)| compute_natural_key(name));
    let mut layers = Vec::new();
    let mut first_expert = 0;
    for (name, members) in members {
        let expert_count = count_layer_experts(&members)?;
        if requires_router && members.iter().all(|member| member.role != RuleRole::Router) {
            let message = "is in a layer without a router; give the router a rule in a layout file. If no tensor has \
                           the layer's experts as its axis 0, describe the experts there and use no preset";
            return Err(CheckpointError::invalid_tensor(members[0].name, message));
        }
        if expert_count > u64::from(MAX_EXPERT_COUNT - first_expert) {
            return Err(LayoutError(format!("the model exceeds the limit of {MAX_EXPERT_COUNT} experts")).into());
        }
        let expert_count = expert_count as u32;
        layers.push(MoeLayer { name: name.into(), first_expert: ExpertIndex(first_expert), expert_count });
        first_expert += expert_count;
    }
    Ok(layers)
}

/// Splits `name` into runs of digits and of other bytes. A longer number sorts after a shorter one.
fn compute_natural_key(name: &str) -> Vec<(usize, &[u8])> {
    let runs = name.as_bytes().chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit());
    runs.map(|run| (if run[0].is_ascii_digit() { run.len() } else { 0 }, run)).collect()
}

/// Checks that the layer's expert indexes have no gap, and that its fused tensors and routers agree on their count.
fn count_layer_experts(members: &[&Assignment<'_>]) -> Result<u64> {
    let (separate, stacked): (Vec<&Assignment<'_>>, Vec<_>) =
        members.iter().partition(|member| member.role == RuleRole::Expert);
    let indexes: BTreeSet<u64> = separate.iter().map(|member| member.captures.expert).collect();
    if let Some(missing_index) = (0..indexes.len() as u64).find(|index| !indexes.contains(index)) {
        let later = separate.iter().find(|member| member.captures.expert > missing_index).expect("there is a gap");
        let message = format!("follows a gap: expert {missing_index} of its layer has no tensors");
        return Err(CheckpointError::invalid_tensor(later.name, message));
    }
    let expert_count = match stacked.iter().find(|member| member.role == RuleRole::FusedExperts) {
        _ if !indexes.is_empty() => indexes.len() as u64,
        Some(fused) => fused.tensor.shape.first().copied().unwrap_or(0),
        None => return Err(CheckpointError::invalid_tensor(members[0].name, "is a router in a layer without experts")),
    };
    match stacked.iter().find(|member| member.tensor.shape.first() != Some(&expert_count)) {
        Some(member) => Err(CheckpointError::invalid_tensor(
            member.name,
            format!("has shape {:?}, expected axis 0 to be its layer's {expert_count} experts", member.tensor.shape),
        )),
        None => Ok(expert_count),
    }
}
