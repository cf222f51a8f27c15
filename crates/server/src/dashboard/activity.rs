//! One round as the dashboard shows it: every site's state and delta size, and every expert's use.
//!
//! A closed round is described by its record and its receipts alone, so later events never change it.

use std::collections::{BTreeMap, BTreeSet};

use moefed_ledger::{Ledger, SubmissionLookup};
use moefed_merge::list_capped_tokens;
use moefed_protocol::admin::AccountState;
use moefed_protocol::round::{Contribution, RoundRecord};
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, RefusalReason, TokenCounts, Version};
use serde::Serialize;
use utoipa::ToSchema;

use crate::load::STALL_TIMEOUT;
use crate::node::NodeContext;
use crate::probes::NodeProbes;

/// A site is an outlier if its largest delta is over this many times above or below the round's median.
const OUTLIER_FACTOR: f32 = 5.0;
/// With fewer sites, the median does not tell which of them is unusual.
const MIN_SITES_FOR_OUTLIERS: usize = 3;

/// The first variant that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum SiteState {
    Accepted,
    Deferred,
    Suspended,
    Revoked,
    Uploading,
    /// A submission is pending, but no node has received a part of one from the site for 60 s.
    Stalled,
    Refused,
    Absent,
}

#[derive(Serialize, ToSchema)]
struct SiteActivity {
    name: String,
    state: SiteState,
    /// The refusals while the round was open.
    refusal_reasons: Vec<RefusalReason>,
    expert_count: usize,
    token_count: u64,
    encoded_bytes: u64,
    /// The largest absolute delta. Absent for a submission that was committed at feature level 1.
    largest_delta: Option<f32>,
    is_outlier: bool,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct RoundActivity {
    round: Version,
    /// Absent once the round's chunks are released.
    duration_ms: Option<u64>,
    deadline_extension_ms: u64,
    /// False at feature level 1, whose records have neither refusals nor the sites without a contribution.
    has_all_sites: bool,
    sites: Vec<SiteActivity>,
    /// By expert, the number of its contributors.
    expert_site_counts: Vec<u32>,
    /// By expert, the sum of its contributors' weights in the merge, after any token cap.
    expert_token_counts: Vec<u64>,
    median_delta: Option<f32>,
    outlier_factor: f32,
}

pub(crate) async fn build_activity(context: &NodeContext, record: &RoundRecord) -> Result<RoundActivity, ApiError> {
    let private_sites = list_private_sites(context, record).await?;
    let mut activity = context.ledger.read(|ledger| summarize_round(ledger, record));
    count_expert_use(record, &mut activity);
    activity.median_delta = mark_outliers(&mut activity.sites, &private_sites);
    if activity.sites.iter().any(|site| site.state == SiteState::Uploading) {
        let probes = NodeProbes::probe_nodes(context).await;
        for site in activity.sites.iter_mut().filter(|site| site.state == SiteState::Uploading) {
            let is_stalled = probes.0.iter().all(|(node, (_, result))| match result {
                Ok(probe) => probe.uploading_sites.as_ref().is_some_and(|sites| !sites.contains(&site.name)),
                Err(_) => context.view.get_down_duration(*node) >= STALL_TIMEOUT,
            });
            if is_stalled {
                site.state = SiteState::Stalled;
            }
        }
    }
    Ok(activity)
}

/// Returns the sites whose contribution to `record` declared noise. One whose receipt is lost counts as without noise.
async fn list_private_sites<'a>(context: &NodeContext, record: &'a RoundRecord) -> Result<BTreeSet<&'a str>, ApiError> {
    let mut sites = BTreeSet::new();
    for Contribution { site, submission_id, base_version, .. } in &record.contributions {
        let lookup = context.ledger.read(|ledger| ledger.look_up_submission(site, *submission_id, *base_version));
        let max_epsilon = match lookup {
            SubmissionLookup::Decided(receipt) => receipt.max_epsilon,
            SubmissionLookup::Archived => match context.ledger.read_histories(*base_version).await {
                Err(error) if error.code == ErrorCode::Released => None,
                result => result?.get(site).and_then(|history| history.find_receipt(*submission_id)?.max_epsilon),
            },
            SubmissionLookup::Pending | SubmissionLookup::Unknown => None,
        };
        sites.extend(max_epsilon.map(|_| site.as_str()));
    }
    Ok(sites)
}

fn list_account_states<'a>(ledger: &'a Ledger, record: &'a RoundRecord) -> BTreeMap<&'a str, AccountState> {
    if record.closed_at_ms.is_none() && record.published_at_ms.is_none() {
        let accounts = ledger.iterate_sites();
        return accounts.map(|account| (account.spec.name.as_str(), account.state)).collect();
    }
    let contributors = record.contributions.iter().map(|entry| &entry.site);
    let active_sites = contributors.chain(record.refusals.keys()).map(|name| (name.as_str(), AccountState::Active));
    active_sites.chain(record.uncounted_sites.iter().map(|(name, state)| (name.as_str(), *state))).collect()
}

/// Also sets the sites' counts. This takes time in sites times experts, so it runs outside the ledger's lock.
fn count_expert_use(record: &RoundRecord, activity: &mut RoundActivity) {
    let mut tokens_by_site = BTreeMap::<&str, Vec<TokenCounts>>::new();
    for (contribution, capped_tokens) in record.contributions.iter().zip(list_capped_tokens(record)) {
        tokens_by_site.entry(&contribution.site).or_default().push(capped_tokens);
    }
    let mut last_site_indexes = vec![usize::MAX; activity.expert_site_counts.len()];
    for (site_index, site) in activity.sites.iter_mut().enumerate() {
        for (expert, count) in tokens_by_site.remove(&*site.name).into_iter().flatten().flat_map(|tokens| tokens.0) {
            let index = expert.0 as usize;
            activity.expert_token_counts[index] += u64::from(count);
            if std::mem::replace(&mut last_site_indexes[index], site_index) != site_index {
                activity.expert_site_counts[index] += 1;
                site.expert_count += 1;
            }
        }
    }
}

fn summarize_round(ledger: &Ledger, record: &RoundRecord) -> RoundActivity {
    let mut contributions_by_site = BTreeMap::<&str, Vec<&Contribution>>::new();
    for contribution in &record.contributions {
        contributions_by_site.entry(&contribution.site).or_default().push(contribution);
    }
    let expert_count = ledger.get_layout().map_or(0, |layout| layout.get_expert_count() as usize);
    let sites = list_account_states(ledger, record).into_iter().map(|(name, account_state)| {
        summarize_site(ledger, record, name, account_state, &contributions_by_site.remove(name).unwrap_or_default())
    });
    RoundActivity {
        round: record.round,
        duration_ms: ledger.get_round(record.round).map(|round| round.duration_ms),
        deadline_extension_ms: record.deadline_extension_ms,
        has_all_sites: record.feature_level >= FeatureLevel::V2,
        median_delta: None,
        outlier_factor: OUTLIER_FACTOR,
        sites: sites.collect(),
        expert_site_counts: vec![0; expert_count],
        expert_token_counts: vec![0; expert_count],
    }
}

fn summarize_site(
    ledger: &Ledger,
    record: &RoundRecord,
    name: &str,
    account_state: AccountState,
    contributions: &[&Contribution],
) -> SiteActivity {
    let (round, is_open) = (record.round, record.round == ledger.get_open_round());
    let refusal_reasons: Vec<_> = record.refusals.get(name).into_iter().flatten().map(|entry| entry.reason).collect();
    let is_uploading = is_open && ledger.iterate_histories(name).any(|(_, history)| !history.pending.is_empty());
    let state = match account_state {
        _ if contributions.iter().any(|entry| entry.base_version.get_next() == round) => SiteState::Accepted,
        _ if !contributions.is_empty() => SiteState::Deferred,
        AccountState::Suspended => SiteState::Suspended,
        AccountState::Revoked => SiteState::Revoked,
        AccountState::Active if is_uploading => SiteState::Uploading,
        AccountState::Active if !refusal_reasons.is_empty() => SiteState::Refused,
        AccountState::Active => SiteState::Absent,
    };
    SiteActivity {
        name: name.to_owned(),
        state,
        is_outlier: refusal_reasons.contains(&RefusalReason::Outlier),
        refusal_reasons,
        expert_count: 0,
        token_count: contributions.iter().map(|entry| entry.tokens.get_total()).sum(),
        encoded_bytes: contributions.iter().map(|entry| entry.encoded_bytes).sum(),
        largest_delta: contributions.iter().filter_map(|entry| Some(entry.magnitude?.largest_delta)).reduce(f32::max),
    }
}

/// Returns the median of the sites' largest deltas. A private step's size follows from its noise, so it is left out.
fn mark_outliers(sites: &mut [SiteActivity], private_sites: &BTreeSet<&str>) -> Option<f32> {
    let sites = Vec::from_iter(sites.iter_mut().filter(|site| !private_sites.contains(site.name.as_str())));
    let mut magnitudes: Vec<_> = sites.iter().filter_map(|site| site.largest_delta).collect();
    magnitudes.sort_by(f32::total_cmp);
    let median = *magnitudes.get(magnitudes.len() / 2)?;
    if magnitudes.len() >= MIN_SITES_FOR_OUTLIERS {
        let usual_range = median / OUTLIER_FACTOR..=median * OUTLIER_FACTOR;
        for site in sites {
            site.is_outlier |= site.largest_delta.is_some_and(|magnitude| !usual_range.contains(&magnitude));
        }
    }
    Some(median)
}
