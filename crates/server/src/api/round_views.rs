//! Small parts of a round's record, whose whole size is that of the sites times their experts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::State;
use moefed_merge::list_capped_tokens;
use moefed_protocol::round::Refusal;
use moefed_protocol::{ExpertIndex, SubmissionId, Version};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::authentication::{Caller, Operator};
use super::error::HttpResult;
use super::extractors::{Path, Query};
use super::records::load_round_record;
use crate::node::NodeContext;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SummaryQuery {
    /// Lists the commits and the refusals of this site.
    site: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Commit {
    submission_id: SubmissionId,
    committed_at_ms: u64,
}

/// The fields with the names of a round record's have its values.
#[derive(Serialize, ToSchema)]
pub(super) struct RoundSummary {
    round: Version,
    reverted_to: Option<Version>,
    opened_at_ms: u64,
    due_at_ms: Option<u64>,
    closed_at_ms: Option<u64>,
    published_at_ms: Option<u64>,
    /// The sites with a contribution.
    site_count: usize,
    commits: Vec<Commit>,
    refusals: Vec<Refusal>,
}

/// Get a round's times and its number of sites
#[utoipa::path(
    get, path = "/v1/rounds/{round}/summary", tag = "operator", params(SummaryQuery),
    responses((status = 200, body = RoundSummary))
)]
pub(super) async fn get_round_summary(
    _: Caller<Operator>,
    State(context): State<NodeContext>,
    Path(round): Path<Version>,
    Query(SummaryQuery { site }): Query<SummaryQuery>,
) -> HttpResult<Json<RoundSummary>> {
    let mut record = load_round_record(&context, round).await?;
    let commits = (record.contributions.iter().filter(|it| Some(&it.site) == site.as_ref()))
        .map(|it| Commit { submission_id: it.submission_id, committed_at_ms: it.committed_at_ms });
    Ok(Json(RoundSummary {
        round,
        reverted_to: record.reverted_to,
        opened_at_ms: record.opened_at_ms,
        due_at_ms: record.due_at_ms,
        closed_at_ms: record.closed_at_ms,
        published_at_ms: record.published_at_ms,
        site_count: BTreeSet::from_iter(record.contributions.iter().map(|it| &it.site)).len(),
        commits: commits.collect(),
        refusals: site.and_then(|site| record.refusals.remove(&site)).unwrap_or_default(),
    }))
}

#[derive(Serialize, ToSchema)]
pub(super) struct ExpertShare {
    site: String,
    /// The site's weight in the merge, after any token cap.
    token_count: u64,
}

/// List the contributors of one expert in a round, largest first
#[utoipa::path(
    get, path = "/v1/rounds/{round}/experts/{expert}", tag = "operator",
    responses((status = 200, body = Vec<ExpertShare>))
)]
pub(super) async fn list_expert_shares(
    _: Caller<Operator>,
    State(context): State<NodeContext>,
    Path((round, expert)): Path<(Version, ExpertIndex)>,
) -> HttpResult<Json<Vec<ExpertShare>>> {
    let record = load_round_record(&context, round).await?;
    let mut token_counts = BTreeMap::<&str, u64>::new();
    for (contribution, tokens) in record.contributions.iter().zip(list_capped_tokens(&record)) {
        if let Some(count) = tokens.0.get(&expert) {
            *token_counts.entry(&contribution.site).or_default() += u64::from(*count);
        }
    }
    let shares = token_counts.into_iter().map(|(site, token_count)| ExpertShare { site: site.into(), token_count });
    let mut shares = Vec::from_iter(shares);
    shares.sort_by_key(|share| Reverse(share.token_count));
    Ok(Json(shares))
}
