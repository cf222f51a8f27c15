//! The mapping from tensors to stripes.
//!
//! A group (the gate, one expert, or the frozen tensors) is the concatenation of its tensors' slices in name order,
//! split into stripes of nearly equal length. The mapping is a pure function of [`LayoutSpec`], which the ledger
//! stores, so it must never change for a given `format`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize, Serializer};
use utoipa::ToSchema;

use crate::limits::{MAX_EXPERT_COUNT, MAX_STRIPE_BYTES, MAX_STRIPE_COUNT, MAX_TENSOR_COUNT};
use crate::model_files::ModelFiles;
use crate::tensor::Statistic;
use crate::{ApiError, ExpertIndex, StripeIndex, TensorInfo, TensorRole};

pub const LAYOUT_FORMAT: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid model layout: {0}")]
pub struct LayoutError(pub String);

/// How a group is split into stripes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Striping {
    pub max_stripe_bytes: u32,
    /// The stripe count is rounded up to a multiple of this value. Four stripes of three replicas cover 12 nodes evenly.
    pub stripe_count_multiple: u32,
    /// The rounding stops where it would make stripes smaller than this.
    pub min_stripe_bytes: u32,
}

impl Default for Striping {
    fn default() -> Self {
        Self { max_stripe_bytes: 2 << 20, stripe_count_multiple: 4, min_stripe_bytes: 32 << 10 }
    }
}

impl Striping {
    fn count_stripes(&self, word_count: u64) -> u64 {
        let required_count = word_count.div_ceil(u64::from(self.max_stripe_bytes / 4));
        let rounded_count = required_count.next_multiple_of(self.stripe_count_multiple.into());
        rounded_count.min(word_count / u64::from(self.min_stripe_bytes / 4)).max(required_count)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LayoutSpec {
    pub format: u32,
    pub expert_count: u32,
    pub striping: Striping,
    pub tensors: Vec<TensorInfo>,
    /// The checkpoint's safetensors metadata, which exports repeat.
    #[serde(default)]
    pub metadata: BTreeMap<String, String>,
    /// The names of merged tensors that are statistics. Standard names such as `*.running_var` need not be listed.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub statistics: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub files: ModelFiles,
}

impl LayoutSpec {
    /// Returns the kind of `tensor` if it is a statistic.
    pub fn find_statistic(&self, tensor: &TensorInfo) -> Option<Statistic> {
        Statistic::classify_tensor(&tensor.name, self.statistics.contains(&tensor.name))
            .filter(|_| tensor.role.is_merged())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Group {
    Gate,
    Expert(ExpertIndex),
    /// Frozen and local tensors. Their stripes hold raw bytes, not f32 values, and never receive chunks.
    Frozen,
}

impl fmt::Display for Group {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Gate => formatter.write_str("the gate"),
            Self::Expert(expert) => write!(formatter, "expert {expert}"),
            Self::Frozen => formatter.write_str("the frozen tensors"),
        }
    }
}

/// A contiguous part of one tensor within one stripe. Offsets and lengths count 32-bit words.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    pub tensor_index: usize,
    pub tensor_offset: u64,
    pub stripe_range: Range<usize>,
    /// The expert whose router row this slice is part of.
    pub router_row: Option<ExpertIndex>,
    pub statistic: Option<Statistic>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stripe {
    pub group: Group,
    pub parameter_count: usize,
    /// In order, without gaps.
    pub slices: Vec<Slice>,
}

impl Stripe {
    /// Returns the size of the stripe's weights, or of its deltas before they are encoded.
    pub fn get_f32_bytes(&self) -> usize {
        size_of::<f32>() * self.parameter_count
    }

    /// Splits the stripe into maximal ranges of statistics and of trained parameters. The flag is true for statistics.
    pub fn iterate_ranges(&self) -> impl Iterator<Item = (Range<usize>, bool)> {
        let runs = self.slices.chunk_by(|left, right| left.statistic.is_some() == right.statistic.is_some());
        runs.map(|run| (run[0].stripe_range.start..run[run.len() - 1].stripe_range.end, run[0].statistic.is_some()))
    }

    pub fn list_statistic_ranges(&self) -> Vec<Range<usize>> {
        self.iterate_ranges().filter_map(|(range, is_statistic)| is_statistic.then_some(range)).collect()
    }
}

/// A validated [`LayoutSpec`] with its stripes. It is serialized as the spec alone.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "LayoutSpec")]
pub struct ModelLayout {
    spec: LayoutSpec,
    stripes: Vec<Stripe>,
    /// The first stripe of the gate, of each expert and of the frozen tensors, and then the stripe count.
    group_starts: Vec<u32>,
}

impl Serialize for ModelLayout {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.spec.serialize(serializer)
    }
}

/// The part of a tensor that belongs to one group, before it is split into stripes.
struct TensorSpan {
    tensor_index: usize,
    words: Range<u64>,
    router_row: Option<ExpertIndex>,
    statistic: Option<Statistic>,
}

impl TryFrom<LayoutSpec> for ModelLayout {
    type Error = LayoutError;

    fn try_from(mut spec: LayoutSpec) -> Result<Self, LayoutError> {
        spec.tensors.sort_by(|left, right| left.name.cmp(&right.name));
        validate_spec(&spec).map_err(LayoutError)?;
        let mut stripes = Vec::new();
        for (group, spans) in collect_spans(&spec).map_err(LayoutError)? {
            append_stripes(&mut stripes, group, spans, &spec.striping).map_err(LayoutError)?;
        }
        stripes.shrink_to_fit();
        let experts = (0..spec.expert_count).map(|index| Group::Expert(ExpertIndex(index)));
        let groups = [Group::Gate].into_iter().chain(experts).chain([Group::Frozen]);
        let starts = groups.map(|group| stripes.partition_point(|stripe| stripe.group < group)).chain([stripes.len()]);
        let group_starts = starts.map(|start| start as u32).collect();
        let layout = Self { spec, stripes, group_starts };
        let mut groups = std::iter::once(Group::Gate).chain(layout.iterate_experts().map(Group::Expert));
        match groups.find(|group| layout.iterate_group_stripes(*group).len() == 0) {
            Some(group) => Err(LayoutError(format!("{group} has no parameters"))),
            None => Ok(layout),
        }
    }
}

fn validate_spec(spec: &LayoutSpec) -> Result<(), String> {
    let Striping { max_stripe_bytes, stripe_count_multiple, min_stripe_bytes } = spec.striping;
    if spec.format != LAYOUT_FORMAT {
        return Err(format!("format is {}, but this release reads format {LAYOUT_FORMAT}", spec.format));
    }
    if !(1..=MAX_EXPERT_COUNT).contains(&spec.expert_count) {
        return Err(format!("expert_count is {}, expected 1 to {MAX_EXPERT_COUNT}", spec.expert_count));
    }
    if spec.tensors.len() > MAX_TENSOR_COUNT {
        return Err(format!("{} tensors exceed the limit of {MAX_TENSOR_COUNT}", spec.tensors.len()));
    }
    if !(4..=MAX_STRIPE_BYTES).contains(&max_stripe_bytes) || min_stripe_bytes < 4 || stripe_count_multiple == 0 {
        return Err(format!(
            "{:?} needs stripe sizes of 4 to {MAX_STRIPE_BYTES} bytes and a positive multiple",
            spec.striping
        ));
    }
    spec.files.validate_names()?;
    if let Some(pair) = spec.tensors.windows(2).find(|pair| pair[0].name == pair[1].name) {
        return Err(format!("tensor {} appears twice", pair[0].name));
    }
    match spec.tensors.iter().find(|tensor| tensor.role.is_merged() && !tensor.dtype.is_trainable()) {
        Some(tensor) => Err(format!(
            "tensor {} has dtype {:?}, which cannot be merged; make it frozen or local",
            tensor.name, tensor.dtype
        )),
        None => Ok(()),
    }
}

fn collect_spans(spec: &LayoutSpec) -> Result<BTreeMap<Group, Vec<TensorSpan>>, String> {
    const MAX_EXTENT_COUNT: u64 = 8 * MAX_TENSOR_COUNT as u64;
    let mut spans = BTreeMap::<Group, Vec<TensorSpan>>::new();
    let mut span_count = 0;
    for (tensor_index, tensor) in spec.tensors.iter().enumerate() {
        let (first_expert, row_count) = match tensor.role {
            TensorRole::Expert { expert } => (expert.0, 1),
            TensorRole::FusedExperts { first_expert } | TensorRole::Router { first_expert } => {
                let row_count = tensor.shape.first().filter(|row_count| **row_count > 0);
                (first_expert.0, *row_count.ok_or_else(|| format!("tensor {} has no expert axis", tensor.name))?)
            }
            TensorRole::Shared | TensorRole::Frozen | TensorRole::Local => (0, 1),
        };
        let last_expert = u64::from(first_expert).saturating_add(row_count - 1);
        if last_expert >= spec.expert_count.into() {
            return Err(format!(
                "tensor {} with shape {:?} refers to expert {last_expert}, but the model has {} experts",
                tensor.name, tensor.shape, spec.expert_count
            ));
        }
        span_count += row_count;
        if span_count > MAX_EXTENT_COUNT {
            return Err(format!("tensors and per-expert rows exceed the limit of {MAX_EXTENT_COUNT}"));
        }
        let statistic = spec.find_statistic(tensor);
        let row_length = tensor.get_word_count() / row_count;
        for row in 0..row_count {
            let expert = ExpertIndex(first_expert + row as u32);
            let (group, router_row) = match tensor.role {
                TensorRole::Expert { .. } | TensorRole::FusedExperts { .. } => (Group::Expert(expert), None),
                TensorRole::Router { .. } => (Group::Gate, Some(expert)),
                TensorRole::Shared => (Group::Gate, None),
                TensorRole::Frozen | TensorRole::Local => (Group::Frozen, None),
            };
            let words = row * row_length..(row + 1) * row_length;
            spans.entry(group).or_default().push(TensorSpan { tensor_index, words, router_row, statistic });
        }
    }
    Ok(spans)
}

fn append_stripes(
    stripes: &mut Vec<Stripe>,
    group: Group,
    spans: Vec<TensorSpan>,
    striping: &Striping,
) -> Result<(), String> {
    let word_count = spans.iter().fold(0u64, |sum, span| sum.saturating_add(span.words.end - span.words.start));
    let stripe_count = striping.count_stripes(word_count.min(1 << 60));
    if stripe_count > (MAX_STRIPE_COUNT - stripes.len()) as u64 {
        return Err(format!("{group} takes the model beyond the limit of {MAX_STRIPE_COUNT} stripes"));
    }
    let mut spans = spans.into_iter().filter(|span| !span.words.is_empty()).peekable();
    for index in 0..stripe_count {
        let parameter_count = (word_count * (index + 1) / stripe_count - word_count * index / stripe_count) as usize;
        let mut slices = Vec::with_capacity(1);
        let mut position = 0;
        while position < parameter_count {
            let span = spans.peek_mut().expect("the spans hold word_count words");
            let length = (span.words.end - span.words.start).min((parameter_count - position) as u64);
            slices.push(Slice {
                tensor_index: span.tensor_index,
                tensor_offset: span.words.start,
                stripe_range: position..position + length as usize,
                router_row: span.router_row,
                statistic: span.statistic,
            });
            position += length as usize;
            span.words.start += length;
            spans.next_if(|span| span.words.is_empty());
        }
        stripes.push(Stripe { group, parameter_count, slices });
    }
    Ok(())
}

impl ModelLayout {
    /// Sites compare it with the cluster's, so every release must compute the same value: hash no further field.
    pub fn compute_hash(&self) -> crate::Hash {
        // A site of release 0.1.0 stored the layout without `statistics` and `files`.
        let LayoutSpec { expert_count, striping, tensors, metadata, .. } = &self.spec;
        let encoded = serde_json::to_vec(&(expert_count, striping, tensors, metadata));
        crate::Hash::compute(&encoded.expect("a layout has a JSON form"))
    }

    pub fn new(expert_count: u32, tensors: Vec<TensorInfo>, striping: Striping) -> Result<Self, LayoutError> {
        let (metadata, statistics, files) = Default::default();
        LayoutSpec { format: LAYOUT_FORMAT, expert_count, striping, tensors, metadata, statistics, files }.try_into()
    }

    pub fn get_spec(&self) -> &LayoutSpec {
        &self.spec
    }

    /// Returns the tensors in name order, which [`Slice::tensor_index`] refers to.
    pub fn get_tensors(&self) -> &[TensorInfo] {
        &self.spec.tensors
    }

    pub fn get_expert_count(&self) -> u32 {
        self.spec.expert_count
    }

    pub fn check_expert(&self, expert: ExpertIndex) -> Result<(), ApiError> {
        let last_expert = self.spec.expert_count - 1;
        if expert.0 > last_expert {
            return Err(ApiError::invalid_input(format!("unknown expert {expert}: expected 0 to {last_expert}")));
        }
        Ok(())
    }

    pub fn iterate_experts(&self) -> impl ExactSizeIterator<Item = ExpertIndex> + use<> {
        (0..self.spec.expert_count).map(ExpertIndex)
    }

    pub fn get_stripe_count(&self) -> usize {
        self.stripes.len()
    }

    /// Returns an upper bound of the JSON manifest of a submission with every expert.
    pub fn estimate_manifest_bytes(&self) -> usize {
        let list_bytes =
            120 * self.get_stripe_count() + 24 * self.get_expert_count() as usize + 8 * self.spec.tensors.len();
        4096 + crate::privacy::MAX_STATISTICS_JSON_BYTES + list_bytes
    }

    pub fn iterate_stripes(&self) -> impl ExactSizeIterator<Item = StripeIndex> + Clone + use<> {
        (0..self.stripes.len() as u32).map(StripeIndex)
    }

    /// Panics if `stripe` is not below [`Self::get_stripe_count`].
    pub fn get_stripe(&self, stripe: StripeIndex) -> &Stripe {
        &self.stripes[stripe.to_usize()]
    }

    /// Yields nothing for an unknown expert.
    pub fn iterate_group_stripes(&self, group: Group) -> impl ExactSizeIterator<Item = StripeIndex> + Clone + use<> {
        let Range { start, end } = self.get_group_range(group);
        (start as u32..end as u32).map(StripeIndex)
    }

    /// Returns the indexes of the stripes of `group`, which are none for an expert that the model lacks.
    pub fn get_group_range(&self, group: Group) -> Range<usize> {
        let index = match group {
            Group::Gate => 0,
            Group::Expert(expert) if expert.0 < self.spec.expert_count => expert.0 as usize + 1,
            Group::Expert(_) => return 0..0,
            Group::Frozen => self.spec.expert_count as usize + 1,
        };
        self.group_starts[index] as usize..self.group_starts[index + 1] as usize
    }

    /// Returns the stripes of the gate and of `experts`: what a submission for those experts uploads.
    pub fn list_submission_stripes(&self, experts: impl IntoIterator<Item = ExpertIndex>) -> Vec<StripeIndex> {
        let groups = std::iter::once(Group::Gate).chain(experts.into_iter().map(Group::Expert));
        groups.flat_map(|group| self.iterate_group_stripes(group)).collect()
    }

    /// Returns the tensor that holds word `position` of `stripe`, with the word's offset in that tensor.
    pub fn locate_parameter(&self, stripe: StripeIndex, position: usize) -> (&TensorInfo, u64) {
        let slices = &self.get_stripe(stripe).slices;
        let slice = &slices[slices.partition_point(|slice| slice.stripe_range.end <= position)];
        (&self.spec.tensors[slice.tensor_index], slice.tensor_offset + (position - slice.stripe_range.start) as u64)
    }
}
