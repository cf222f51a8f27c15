//! A model's routers, and how a checkpoint can keep them from choosing some experts.
//!
//! Sites and exports take the method from here, so a site computes what its export computes.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::instructions::{Reservation, partition_reserved_experts};
use crate::{ExpertIndex, Group, ModelLayout, TensorInfo, TensorRole};

/// A masked logit. It is finite in float16, and far below any trained logit.
pub const MASKED_LOGIT: f32 = -1e4;
/// Keeps logits near zero and yet distinct, so that no tie decides a choice.
pub const MIRROR_STEP: f32 = 1e-7;
/// The mean of this many rows is practically never among a token's few highest logits.
const MIN_AVERAGED_ROW_COUNT: usize = 12;
/// An automatic reservation takes at most this fraction's inverse of a layer.
const MIN_LAYER_SIZE_FACTOR: usize = 4;
const EXPERT_COUNT_KEYS: [&str; 4] = ["num_local_experts", "num_experts", "n_routed_experts", "moe_num_experts"];
const CHOICE_COUNT_KEYS: [&str; 4] = ["num_experts_per_tok", "moe_k", "moe_topk", "top_k_experts"];
const GROUP_COUNT_KEYS: [&str; 2] = ["n_group", "num_expert_groups"];

pub struct Router<'a> {
    pub experts: Vec<ExpertIndex>,
    pub weight: &'a TensorInfo,
    pub bias: Option<&'a TensorInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MaskMethod {
    /// Shapes stay. A masked expert's router bias becomes [`MASKED_LOGIT`]. Without a bias, a row has the opposite logit
    /// for the opposite input, so no row can lose always. The router then changes in one of two ways.
    Overwrite {
        /// Masked experts whose row becomes the mean of the remaining rows.
        averaged_experts: BTreeSet<ExpertIndex>,
        /// The few remaining experts of a layer. The first masked experts become their copies with negated rows, so one
        /// of each pair has a positive logit. The others' rows become [`MIRROR_STEP`] times 1, 2... times the first row.
        mirrored_experts: BTreeSet<ExpertIndex>,
    },
    /// The masked experts are removed, and `config` replaces config.json.
    Remove { config: String },
}

pub fn list_routers(layout: &ModelLayout) -> Vec<Router<'_>> {
    let tensors = layout.get_tensors();
    let describe_router = |weight: &TensorInfo| {
        let TensorRole::Router { first_expert } = weight.role else { return None };
        let bias_name = weight.name.strip_suffix("weight").map(|prefix| format!("{prefix}bias"));
        let bias_index = bias_name.and_then(|name| tensors.binary_search_by(|tensor| tensor.name.cmp(&name)).ok());
        let bias = bias_index.map(|index| &tensors[index]).filter(|bias| bias.role == weight.role);
        Some(((first_expert.0..first_expert.0 + weight.shape[0] as u32).map(ExpertIndex).collect(), bias))
    };
    let matrices = tensors.iter().filter(|tensor| tensor.shape.len() == 2);
    matrices
        .filter_map(|weight| describe_router(weight).map(|(experts, bias)| Router { experts, weight, bias }))
        .collect()
}

impl Router<'_> {
    /// Returns the tensors of this router's block that are added to its scores, such as `e_score_correction_bias`.
    pub fn list_selection_biases<'a>(&self, layout: &'a ModelLayout) -> Vec<&'a TensorInfo> {
        let (name, tensors) = (&self.weight.name, layout.get_tensors());
        let stripe =
            layout.iterate_group_stripes(Group::Expert(self.experts[0])).next().expect("an expert has a stripe");
        let expert_name = &tensors[layout.get_stripe(stripe).slices[0].tensor_index].name;
        let mut prefixes = name.rmatch_indices('.').map(|(index, _)| &name[..=index]);
        let prefix = prefixes.find(|prefix| expert_name.starts_with(prefix)).unwrap_or("");
        let siblings = tensors[tensors.partition_point(|tensor| tensor.name.as_str() < prefix)..].iter();
        let is_selection_bias = |tensor: &&TensorInfo| {
            tensor.name.ends_with("_bias")
                && !matches!(tensor.role, TensorRole::Expert { .. } | TensorRole::FusedExperts { .. })
                && tensor.shape.iter().product::<u64>() == self.experts.len() as u64
        };
        siblings.take_while(|tensor| tensor.name.starts_with(prefix)).filter(is_selection_bias).collect()
    }

    fn count_remaining_experts(&self, masked_experts: &BTreeSet<ExpertIndex>) -> usize {
        self.experts.iter().filter(|expert| !masked_experts.contains(expert)).count()
    }
}

/// Returns the position and the value of each whole number that one of `keys` has, at any depth of `config`.
fn find_config_numbers(config: &str, keys: &[&str]) -> Vec<(Range<usize>, usize)> {
    let parse_value = |key_end: usize| {
        let text = config[key_end..].trim_start().strip_prefix(':')?.trim_start();
        let (start, length) = (config.len() - text.len(), text.bytes().take_while(u8::is_ascii_digit).count());
        Some((start..start + length, text[..length].parse().ok()?))
    };
    let find_key = |key: &&str| {
        Vec::from_iter(config.match_indices(&format!("\"{key}\"")).map(|(index, text)| index + text.len()))
    };
    let mut numbers: Vec<_> = keys.iter().flat_map(find_key).filter_map(parse_value).collect();
    numbers.sort_by_key(|(range, _)| range.start);
    numbers
}

/// Returns the number of experts that a token chooses in a layer, if config.json states it.
fn find_choice_count(layout: &ModelLayout) -> Option<usize> {
    find_config_numbers(&layout.get_spec().files.config, &CHOICE_COUNT_KEYS).iter().map(|(_, count)| *count).max()
}

/// Returns config.json for the model without `masked_experts`, if one number can describe all its layers.
fn rewrite_config(layout: &ModelLayout, routers: &[Router], masked_experts: &BTreeSet<ExpertIndex>) -> Option<String> {
    let count_experts = |router: &Router| (router.experts.len(), router.count_remaining_experts(masked_experts));
    let (expert_count, remaining_count) = count_experts(routers.first()?);
    let mut config = layout.get_spec().files.config.clone();
    let mut counts = find_config_numbers(&config, &EXPERT_COUNT_KEYS);
    counts.retain(|(_, count)| *count == expert_count);
    let routed_count = BTreeSet::from_iter(routers.iter().flat_map(|router| &router.experts)).len();
    let is_uniform = routed_count == layout.get_expert_count() as usize
        && routers.iter().all(|router| count_experts(router) == (expert_count, remaining_count));
    counts.iter().rev().for_each(|(range, _)| config.replace_range(range.clone(), &remaining_count.to_string()));
    // transformers builds a dense layer for one expert.
    (is_uniform && !counts.is_empty() && remaining_count > 1).then_some(config)
}

/// The error says why no checkpoint can express the mask.
pub fn choose_mask_method(layout: &ModelLayout, masked_experts: &BTreeSet<ExpertIndex>) -> Result<MaskMethod, String> {
    let routers = list_routers(layout);
    let routed_experts: BTreeSet<_> = routers.iter().flat_map(|router| router.experts.iter().copied()).collect();
    if let Some(expert) = masked_experts.difference(&routed_experts).next() {
        return Err(format!("no matrix with the role router has a row for expert {expert}"));
    }
    let is_masked = |router: &&Router| router.count_remaining_experts(masked_experts) < router.experts.len();
    let (mut averaged_experts, mut mirrored_experts) = (BTreeSet::new(), BTreeSet::new());
    let (min_remaining_count, mut overwrite_error) = (find_choice_count(layout).unwrap_or(1), None);
    let has_groups =
        find_config_numbers(&layout.get_spec().files.config, &GROUP_COUNT_KEYS).iter().any(|(_, count)| *count > 1);
    for router in routers.iter().filter(is_masked) {
        let (name, remaining_count) = (&router.weight.name, router.count_remaining_experts(masked_experts));
        if remaining_count < min_remaining_count {
            return Err(format!("{name} would keep {remaining_count} experts, which is fewer than a token chooses"));
        }
        if has_groups {
            return Err(format!("{name} chooses among groups of experts, whose sizes must stay equal"));
        }
        if let Some(tensor) = router.list_selection_biases(layout).first() {
            overwrite_error = Some(format!("{} can select an expert whatever its logit is", tensor.name));
        } else if router.bias.is_none() && MIN_LAYER_SIZE_FACTOR * remaining_count <= router.experts.len() {
            mirrored_experts.extend(router.experts.iter().filter(|expert| !masked_experts.contains(expert)));
        } else if router.bias.is_none() {
            averaged_experts.extend(router.experts.iter().filter(|expert| masked_experts.contains(expert)));
            if remaining_count < MIN_AVERAGED_ROW_COUNT {
                overwrite_error =
                    Some(format!("{name} has no bias and would keep fewer than {MIN_AVERAGED_ROW_COUNT} experts"));
            }
        }
    }
    let is_exact = overwrite_error.is_none() && averaged_experts.is_empty() && mirrored_experts.is_empty();
    match (rewrite_config(layout, &routers, masked_experts).filter(|_| !is_exact), overwrite_error) {
        (Some(config), _) => Ok(MaskMethod::Remove { config }),
        (None, None) => Ok(MaskMethod::Overwrite { averaged_experts, mirrored_experts }),
        (None, Some(cause)) => Err(format!(
            "{cause}, and removing experts needs a config.json with their count, and the same count in every layer"
        )),
    }
}

/// Returns the experts that `site` must not route to: those of other sites and, if a checkpoint can express that, all
/// the others in a layer in which it has its own. It trains only its own there, and a router that is free to choose
/// would have to learn from a few hundred patients to prefer them.
pub fn list_masked_experts(layout: &ModelLayout, reservations: &[Reservation], site: &str) -> BTreeSet<ExpertIndex> {
    let [own_experts, excluded_experts] = partition_reserved_experts(reservations, site);
    if own_experts.is_empty() {
        return excluded_experts;
    }
    let layers = list_routers(layout).into_iter().map(|router| BTreeSet::from_iter(router.experts));
    let others = layers.filter(|layer| !layer.is_disjoint(&own_experts)).flat_map(|layer| &layer - &own_experts);
    let masked_experts = others.chain(excluded_experts.clone()).collect();
    if choose_mask_method(layout, &masked_experts).is_ok() { masked_experts } else { excluded_experts }
}

/// Returns how many experts of each layer an automatic reservation takes, or why this model can have none.
pub fn count_automatic_experts(layout: &ModelLayout) -> Result<usize, String> {
    let (routers, count) = (list_routers(layout), find_choice_count(layout).unwrap_or(0).max(2));
    if routers.is_empty() || routers.iter().any(|router| router.experts.len() < MIN_LAYER_SIZE_FACTOR * count) {
        return Err(format!("each layer needs a router with at least {} experts", MIN_LAYER_SIZE_FACTOR * count));
    }
    let sample = routers.iter().flat_map(|router| router.experts[..count].iter().copied()).collect();
    choose_mask_method(layout, &sample).map(|_| count)
}
