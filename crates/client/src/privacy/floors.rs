//! Applies the kit's privacy floors to a submission whose caller has counted its records. See docs/floors.md.
//!
//! An expert below the floors is removed. The router rows of every expert that is not sent are zeroed, and so are the
//! shared tensors that are below the floors. Carrying what was withheld is the caller's job.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_platform::process::run_compute;
use moefed_protocol::privacy::PrivacyFloors;
use moefed_protocol::{ExpertIndex, Group, ModelLayout, StripeIndex, TensorInfo, TensorRole};
use serde::{Deserialize, Serialize};

use super::router_rows::{
    RouterRows, Routers, add_scaled, center_rows, collect_routers, list_router_stripes, project_rows,
};
use crate::stripe_io::read_source;
use crate::{ClientError, Result, StripeSource, SubmissionInput};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecordCount {
    pub records: u32,
    /// The distinct (record, position) pairs, if a record is several tokens.
    pub positions: Option<u32>,
    /// This round's own records, if the other counts include progress that was carried from earlier rounds.
    pub round_records: Option<u32>,
}

impl RecordCount {
    /// Returns a lower bound on the counts of this round alone. Each of its records has at least one position.
    fn restrict_to_round(self) -> Self {
        match self.round_records.filter(|records| *records < self.records) {
            Some(records) => Self { records, positions: self.positions.map(|_| records), round_records: None },
            None => self,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct RecordCounts {
    /// Every expert that a record reached, whether or not it is in the submission.
    pub experts: BTreeMap<ExpertIndex, RecordCount>,
    /// Without it, the shared tensors meet the floors if an expert does in this round alone.
    pub shared: Option<RecordCount>,
    /// Replaces `shared` for the named tensors, such as those of an encoder that only some records reach.
    #[serde(default)]
    pub tensors: BTreeMap<String, RecordCount>,
    /// Whether the caller has removed the weight decay that would hide a cancellation of a router's rows.
    #[serde(skip)]
    pub is_router_decay_removed: bool,
}

/// The kit's floors for one model.
#[derive(Clone, Debug)]
pub struct Floors {
    settings: PrivacyFloors,
    widths: Vec<u64>,
}

impl Floors {
    /// An expert's width is the largest rank that one of its matrices can have, or its router's width if that is more.
    pub fn new(settings: PrivacyFloors, layout: &ModelLayout) -> Self {
        let mut widths: Vec<u64> = layout.iterate_experts().map(|_| 1).collect();
        let get_rank =
            |shape: &[u64]| shape.split_first().map_or(1, |(rows, rest)| rest.iter().product::<u64>().min(*rows));
        for TensorInfo { role, shape, .. } in layout.get_tensors() {
            let (first_expert, expert_count, width) = match *role {
                TensorRole::Expert { expert } => (expert, 1, get_rank(shape)),
                TensorRole::FusedExperts { first_expert } => (first_expert, shape[0], get_rank(&shape[1..])),
                TensorRole::Router { first_expert } => (first_expert, shape[0], shape[1..].iter().product()),
                _ => continue,
            };
            for largest_width in &mut widths[first_expert.0 as usize..][..expert_count as usize] {
                *largest_width = width.max(*largest_width);
            }
        }
        Self { settings, widths }
    }

    pub fn get_min_records(&self) -> u32 {
        self.settings.min_records
    }

    /// `None` stands for shared tensors, which take the floor of the widest expert.
    pub fn get_min_positions(&self, expert: Option<ExpertIndex>) -> u64 {
        let width = expert.map_or_else(|| self.widths.iter().max(), |expert| self.widths.get(expert.0 as usize));
        width.map_or(0, |width| width.saturating_mul(self.settings.min_positions_per_width.into()))
    }

    pub fn get_min_positions_per_width(&self) -> u32 {
        self.settings.min_positions_per_width
    }

    /// Returns the records and the positions that `count` lacks.
    pub fn count_missing(&self, expert: Option<ExpertIndex>, count: RecordCount) -> (u32, u64) {
        let subtract_from_floor = |positions: u32| self.get_min_positions(expert).saturating_sub(positions.into());
        (self.settings.min_records.saturating_sub(count.records), count.positions.map_or(0, subtract_from_floor))
    }

    /// Returns the experts for which this round's records alone may be too few.
    fn list_sparse_experts(&self, counts: &RecordCounts) -> BTreeSet<ExpertIndex> {
        let is_sparse = |(expert, count): &(&ExpertIndex, &RecordCount)| {
            self.find_shortfall(Some(**expert), **count).is_some() || count.round_records.is_some()
        };
        counts.experts.iter().filter(is_sparse).map(|(expert, _)| *expert).collect()
    }

    /// Returns `None` if `count` meets the floors, and otherwise the floor that it misses.
    pub fn find_shortfall(&self, expert: Option<ExpertIndex>, count: RecordCount) -> Option<String> {
        match self.count_missing(expert, count) {
            (0, 0) => None,
            (0, _) => Some(format!("{} of {} positions", count.positions?, self.get_min_positions(expert))),
            _ => Some(format!("{} of {} records", count.records, self.settings.min_records)),
        }
    }
}

/// What the floors removed from a submission, each with the floor that it misses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withheld {
    pub experts: BTreeMap<ExpertIndex, String>,
    /// By a description of the tensors.
    pub tensors: BTreeMap<String, String>,
}

/// Returns the deltas of the routers in which weight decay could hide a cancellation from [`apply_floors`].
pub(crate) async fn read_protected_routers(
    settings: PrivacyFloors,
    layout: Arc<ModelLayout>,
    input: &SubmissionInput,
    counts: &RecordCounts,
) -> Result<Routers> {
    let floors = Floors::new(settings, &layout);
    let sparse_experts = floors.list_sparse_experts(counts);
    if settings == PrivacyFloors::OFF || counts.is_router_decay_removed || sparse_experts.is_empty() {
        return Ok(Routers::new());
    }
    let source = input.deltas.clone();
    let mut routers = run_compute(move || {
        let read_stripe = |stripe| Ok((stripe, read_source(&*source, &layout, stripe)?));
        let stripes = list_router_stripes(&layout).into_iter().map(read_stripe).collect::<Result<_>>()?;
        Ok::<_, ClientError>(collect_routers(&layout, &stripes))
    })
    .await?;
    let is_sent = |expert: &&ExpertIndex| {
        let meets_floors = |count: &RecordCount| floors.find_shortfall(Some(**expert), *count).is_none();
        input.tokens.0.contains_key(expert) && counts.experts.get(expert).is_some_and(meets_floors)
    };
    routers
        .retain(|_, rows| rows.keys().any(|it| sparse_experts.contains(it)) && rows.keys().filter(is_sent).count() > 1);
    Ok(routers)
}

/// Removes `router_decay` from `input`, and what is below the floors, which may be every expert. Adds the latter to
/// `withheld`.
pub(crate) async fn apply_floors(
    settings: PrivacyFloors,
    layout: Arc<ModelLayout>,
    input: &mut SubmissionInput,
    counts: &RecordCounts,
    router_decay: Routers,
    withheld: &mut Withheld,
) -> Result<()> {
    let floors = Floors::new(settings, &layout);
    let checked = counts.experts.keys().try_for_each(|expert| layout.check_expert(*expert));
    checked.map_err(|error| ClientError::InvalidInput(format!("the record counts name {error}")))?;
    if let Some(expert) = input.tokens.iterate_experts().find(|expert| !counts.experts.contains_key(expert)) {
        return Err(ClientError::InvalidInput(format!("expert {expert} has a token count but no record count")));
    }
    if settings == PrivacyFloors::OFF {
        return Ok(());
    }
    let sparse_experts = floors.list_sparse_experts(counts);
    for (expert, count) in &counts.experts {
        if let Some(shortfall) = floors.find_shortfall(Some(*expert), *count) {
            input.tokens.0.remove(expert);
            withheld.experts.insert(*expert, shortfall);
        }
    }
    let shared_shortfall = match counts.shared {
        Some(count) => floors.find_shortfall(None, count),
        None => (counts.experts.iter())
            .all(|(expert, count)| floors.find_shortfall(Some(*expert), count.restrict_to_round()).is_some())
            .then(|| "too few records in this round".into()),
    };
    let mut withheld_tensors = BTreeSet::new();
    for (index, tensor) in layout.get_tensors().iter().enumerate().filter(|(_, it)| it.role == TensorRole::Shared) {
        let is_withheld = match counts.tensors.get(&tensor.name) {
            Some(count) => floors.find_shortfall(None, *count).is_some(),
            None => {
                withheld.tensors.extend(shared_shortfall.clone().map(|reason| ("shared tensors".into(), reason)));
                shared_shortfall.is_some()
            }
        };
        withheld_tensors.extend(is_withheld.then_some(index));
    }
    if !input.tokens.0.is_empty() {
        let is_decay_removed = counts.is_router_decay_removed;
        let (source, tokens, counts) = (input.deltas.clone(), input.tokens.clone(), counts.experts.clone());
        let protect_router = move |(tensor_index, rows): (&usize, &mut RouterRows)| {
            for (expert, row) in rows.iter_mut() {
                if let Some(decay) = router_decay.get(tensor_index).and_then(|rows| rows.get(expert)) {
                    add_scaled(row, decay, -1.0);
                }
            }
            let has_sparse_row = rows.keys().any(|expert| sparse_experts.contains(expert));
            let unsent_experts = rows.keys().filter(|expert| !tokens.0.contains_key(expert));
            let unsent_counts = unsent_experts.filter_map(|expert| counts.get(expert));
            let unsent_records: u64 = unsent_counts.map(|it| u64::from(it.round_records.unwrap_or(it.records))).sum();
            rows.retain(|expert, _| tokens.0.contains_key(expert));
            let mut rows: Vec<_> = rows.values_mut().map(Vec::as_mut_slice).collect();
            if has_sparse_row && unsent_records < floors.get_min_records().into() {
                center_rows(&mut rows, is_decay_removed);
            }
            if has_sparse_row {
                project_rows(rows);
            }
        };
        let build_gate = move || ReplacedGate::new(&layout, source, protect_router, &withheld_tensors);
        input.deltas = Arc::new(run_compute(build_gate).await?);
    }
    Ok(())
}

/// The deltas of `source`, with other values in some stripes of the gate.
struct ReplacedGate {
    source: Arc<dyn StripeSource>,
    stripes: BTreeMap<StripeIndex, Vec<f32>>,
}

impl ReplacedGate {
    fn new(
        layout: &ModelLayout,
        source: Arc<dyn StripeSource>,
        protect_router: impl Fn((&usize, &mut RouterRows)),
        withheld_tensors: &BTreeSet<usize>,
    ) -> Result<Self> {
        let mut stripes = BTreeMap::new();
        for stripe in layout.iterate_group_stripes(Group::Gate) {
            let slices = &layout.get_stripe(stripe).slices;
            if slices.iter().all(|slice| slice.router_row.is_none() && !withheld_tensors.contains(&slice.tensor_index))
            {
                continue;
            }
            stripes.insert(stripe, read_source(&*source, layout, stripe)?);
        }
        let mut routers = collect_routers(layout, &stripes);
        routers.iter_mut().for_each(protect_router);
        for (stripe, values) in &mut stripes {
            for slice in &layout.get_stripe(*stripe).slices {
                let output = &mut values[slice.stripe_range.clone()];
                match slice.router_row.map(|expert| routers[&slice.tensor_index].get(&expert)) {
                    Some(Some(row)) => {
                        output.copy_from_slice(&row[slice.tensor_offset as usize % row.len()..][..output.len()])
                    }
                    None if !withheld_tensors.contains(&slice.tensor_index) => {}
                    _ => output.fill(0.0),
                }
            }
        }
        Ok(Self { source, stripes })
    }
}

impl StripeSource for ReplacedGate {
    fn read_stripe(&self, stripe: StripeIndex, output: &mut [f32]) -> Result<(), String> {
        self.read_deltas(stripe, None, output)
    }

    fn read_deltas(&self, stripe: StripeIndex, base: Option<&[f32]>, output: &mut [f32]) -> Result<(), String> {
        let Some(values) = self.stripes.get(&stripe) else { return self.source.read_deltas(stripe, base, output) };
        output.copy_from_slice(values);
        Ok(())
    }

    fn is_reproducible(&self) -> bool {
        self.source.is_reproducible()
    }
}
