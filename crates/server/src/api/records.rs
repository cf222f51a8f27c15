//! What operators and auditors look up: actions, accounts, receipts, rounds, and the inputs of a recomputation.

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use moefed_ledger::archive::{format_action_key, format_round_key};
use moefed_ledger::{BaseHistory, Ledger};
use moefed_protocol::admin::{AccountInfo, ActionRecord, AdminAction, ReceiptList, ReceiptPage};
use moefed_protocol::round::RoundRecord;
use moefed_protocol::submission::iterate_distinct_receipts;
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, Hash, Manifest, StripeIndex, SubmissionId, Version};
use serde::Deserialize;
use utoipa::IntoParams;

use super::authentication::{Auditor, Caller, ClusterOperator, Operator, OperatorOrAuditor, Site};
use super::error::HttpResult;
use super::extractors::{Binary, Path, Query, get_stripe_bytes, load_response};
use crate::dashboard::{RoundActivity, build_activity};
use crate::node::NodeContext;

/// The number of archive records that one request reads at most.
const PAGE_LENGTH: usize = 1000;
/// Each record of receipts covers all sites, so a page takes about 0.1 s to decode with 400 sites.
const RECEIPT_PAGE_LENGTH: usize = 250;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ActionsQuery {
    /// Lists 1000 actions from this one on, counted from zero. By default the last 1000 are listed.
    first_index: Option<u64>,
    /// Lists null for an action whose record is lost. By default the request then fails with `released`.
    #[serde(default)]
    allow_lost: bool,
}

/// List operators' actions, oldest first
#[utoipa::path(
    get, path = "/v1/actions", tag = "operator or auditor", params(ActionsQuery),
    responses((status = 200, body = Vec<ActionRecord>))
)]
pub(super) async fn list_actions(
    caller: Caller<OperatorOrAuditor>,
    State(context): State<NodeContext>,
    Query(query): Query<ActionsQuery>,
) -> HttpResult<Json<Vec<Option<ActionRecord>>>> {
    context.ledger.wait_for_barrier().await?;
    let action_count = context.ledger.read(Ledger::get_action_count);
    let first_index = query.first_index.unwrap_or(action_count.saturating_sub(PAGE_LENGTH as u64));
    let mut records = Vec::new();
    for index in (first_index..action_count).take(PAGE_LENGTH) {
        records.push(match context.ledger.read_archive::<ActionRecord>(&format_action_key(index)).await {
            Err(error) if query.allow_lost && error.code == ErrorCode::Released => None,
            result => result?,
        });
    }
    for record in records.iter_mut().flatten() {
        if let AdminAction::UpdateSettings { settings } = &mut record.action {
            *settings = settings.restrict_to(caller.feature_level);
        }
    }
    Ok(Json(records))
}

/// List all accounts
#[utoipa::path(get, path = "/v1/accounts", tag = "operator", responses((status = 200, body = Vec<AccountInfo>)))]
pub(super) async fn list_accounts(
    _: Caller<ClusterOperator>,
    State(context): State<NodeContext>,
) -> HttpResult<Json<Vec<AccountInfo>>> {
    context.ledger.wait_for_barrier().await?;
    Ok(Json(context.ledger.read(|ledger| {
        let accounts = ledger.iterate_accounts().map(|account| (&account.spec, account.state));
        accounts
            .map(|(spec, state)| AccountInfo {
                name: spec.name.clone(),
                role: spec.role,
                state,
                token_hash: Some(spec.token_hash),
            })
            .collect()
    })))
}

/// List the hashes of the tokens that were revoked or replaced
#[utoipa::path(get, path = "/v1/revoked-tokens", tag = "operator", responses((status = 200, body = Vec<Hash>)))]
pub(super) async fn list_revoked_tokens(
    _: Caller<ClusterOperator>,
    State(context): State<NodeContext>,
) -> HttpResult<Json<Vec<Hash>>> {
    context.ledger.wait_for_barrier().await?;
    Ok(Json(context.ledger.read(|ledger| ledger.get_revoked_token_hashes().iter().copied().collect())))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ReceiptsQuery {
    /// The first base version. Unless `paged`, at most 1000 stale versions may be in the range, and by default that
    /// many are.
    from_version: Option<Version>,
    /// The last base version; unlimited by default.
    to_version: Option<Version>,
    /// Permits any range, and makes the response a page that says where the range continues.
    #[serde(default)]
    paged: bool,
}

/// List a site's receipts by base version
///
/// A refusal for an archived base is listed under the version that was the latest when it was given.
#[utoipa::path(
    get, path = "/v1/sites/{name}/receipts", tag = "operator or auditor", params(ReceiptsQuery),
    responses((status = 200, body = ReceiptList))
)]
pub(super) async fn list_receipts(
    caller: Caller<OperatorOrAuditor>,
    State(context): State<NodeContext>,
    Path(name): Path<String>,
    Query(query): Query<ReceiptsQuery>,
) -> HttpResult<Json<ReceiptList>> {
    Ok(Json(build_receipt_list(&context, &name, query, caller.feature_level).await?))
}

/// List the calling site's receipts by base version
#[utoipa::path(
    get, path = "/v1/receipts", tag = "site", params(ReceiptsQuery), responses((status = 200, body = ReceiptList))
)]
pub(super) async fn list_own_receipts(
    caller: Caller<Site>,
    State(context): State<NodeContext>,
    Query(query): Query<ReceiptsQuery>,
) -> HttpResult<Json<ReceiptList>> {
    caller.check_rate(&context.admission.receipt_requests)?;
    Ok(Json(build_receipt_list(&context, &caller.name, query, caller.feature_level).await?))
}

async fn build_receipt_list(
    context: &NodeContext,
    site: &str,
    query: ReceiptsQuery,
    feature_level: FeatureLevel,
) -> Result<ReceiptList, ApiError> {
    context.ledger.wait_for_barrier().await?;
    let base_versions = query.from_version.unwrap_or_default()..=query.to_version.unwrap_or(Version(u64::MAX));
    let (stale_bases, recent_receipts) = context.ledger.read(|ledger| {
        ledger.get_account(site)?;
        let stale_bases =
            ledger.iterate_published_versions(*base_versions.end()).skip_while(|base| *base >= ledger.get_min_base());
        let stale_bases = stale_bases.take_while(|base| base_versions.contains(base)).take(PAGE_LENGTH + 1);
        let histories = ledger.iterate_histories(site).filter(|(base, _)| base_versions.contains(base));
        let receipts = histories.flat_map(|(_, history)| history.iterate_receipts()).cloned();
        Ok::<_, ApiError>((Vec::from_iter(stale_bases), Vec::from_iter(receipts)))
    })?;
    let page_length = if query.paged { RECEIPT_PAGE_LENGTH } else { PAGE_LENGTH };
    let next_to_version = stale_bases.get(page_length).copied();
    if next_to_version.is_some() && query.from_version.is_some() && !query.paged {
        return Err(ApiError::invalid_input(format!(
            "from_version and to_version span more than {PAGE_LENGTH} stale versions: add paged=true"
        )));
    }
    let mut receipts = Vec::new();
    for base_version in stale_bases.into_iter().take(page_length).rev() {
        let histories = context.ledger.read_histories(base_version).await?;
        receipts.extend(histories.get(site).into_iter().flat_map(BaseHistory::iterate_receipts).cloned());
    }
    let receipts = iterate_distinct_receipts(receipts.into_iter().chain(recent_receipts));
    let receipts = receipts.map(|receipt| receipt.restrict_to(feature_level)).collect();
    Ok(if query.paged {
        ReceiptList::Page(ReceiptPage { receipts, next_to_version })
    } else {
        ReceiptList::Unpaged(receipts)
    })
}

/// Get the record of an open, closing or published round
#[utoipa::path(
    get, path = "/v1/rounds/{round}", tag = "operator or auditor", responses((status = 200, body = RoundRecord))
)]
pub(super) async fn get_round_record(
    _: Caller<OperatorOrAuditor>,
    State(context): State<NodeContext>,
    Path(round): Path<Version>,
) -> HttpResult<Json<RoundRecord>> {
    Ok(Json(load_round_record(&context, round).await?))
}

/// Get each site's state and largest delta, and each expert's use, in a round
#[utoipa::path(
    get, path = "/v1/rounds/{round}/activity", tag = "operator", responses((status = 200, body = RoundActivity))
)]
pub(super) async fn get_round_activity(
    _: Caller<Operator>,
    State(context): State<NodeContext>,
    Path(round): Path<Version>,
) -> HttpResult<Json<RoundActivity>> {
    let record = load_round_record(&context, round).await?;
    Ok(Json(build_activity(&context, &record).await?))
}

pub(super) async fn load_round_record(context: &NodeContext, round: Version) -> Result<RoundRecord, ApiError> {
    context.ledger.wait_for_barrier().await?;
    let record = match context.ledger.read(|ledger| ledger.build_round_record(round)) {
        None => context.ledger.read_archive(&format_round_key(round)).await?,
        record => record,
    };
    record.ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("there is no round {round}")))
}

async fn check_retained(context: &NodeContext, id: SubmissionId) -> Result<(), ApiError> {
    let create_error = || {
        ApiError::new(
            ErrorCode::Released,
            format!("submission {id} is unknown, or its chunks have been released after retained_rounds"),
        )
    };
    context
        .ledger
        .read_or_catch_up(|ledger| ledger.is_submission_retained(&id).then_some(()).ok_or_else(create_error))
        .await
}

/// Get the manifest of a submission whose chunks are retained
#[utoipa::path(get, path = "/v1/submissions/{id}/manifest", tag = "auditor", responses((status = 200, body = Manifest)))]
pub(super) async fn get_manifest(
    _: Caller<Auditor>,
    State(context): State<NodeContext>,
    Path(id): Path<SubmissionId>,
) -> HttpResult<Json<Manifest>> {
    check_retained(&context, id).await?;
    Ok(Json(context.shard.chunk_lists.assemble_manifest(id).await?))
}

/// Download a stored chunk
#[utoipa::path(
    get, path = "/v1/submissions/{id}/chunks/{stripe}", tag = "auditor",
    responses((status = 200, body = Binary, content_type = "application/octet-stream"))
)]
pub(super) async fn download_chunk(
    caller: Caller<Auditor>,
    State(context): State<NodeContext>,
    Path((id, stripe)): Path<(SubmissionId, StripeIndex)>,
) -> HttpResult<Bytes> {
    check_retained(&context, id).await?;
    let read = || context.shard.downloads.read_chunk(id, stripe);
    Ok(load_response(&context, &caller.name, get_stripe_bytes(&context, stripe)?, read).await?)
}
