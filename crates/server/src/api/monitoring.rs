//! Status, metrics, health checks and the API's description. None of them needs a quorum to answer.

use std::sync::LazyLock;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::header::CONTENT_TYPE;
use moefed_ledger::Ledger;
use moefed_platform::process::run_sized_compute;
use moefed_protocol::ErrorCode;
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::version_query::parse_expert_list;
use serde::Deserialize;
use utoipa::IntoParams;

use super::authentication::{Caller, Operator, OperatorOrAuditor, WithoutQuorum};
use super::error::HttpResult;
use super::extractors::Query;
use crate::idle_sites::{collect_idle_sites, describe_idle_sites};
use crate::node::NodeContext;
use crate::response_cache::{create_json_response, encode_json};
use crate::site_states::{SiteStates, fetch_contacts};
use crate::{metrics, probes, status};

static DESCRIPTION: LazyLock<Bytes> = LazyLock::new(|| encode_json(&super::build_openapi()));

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StatusQuery {
    /// Comma-separated indexes of the experts whose stripes to list. Absent for all experts; empty for none.
    experts: Option<String>,
}

/// Get the cluster's status, from fresh probes of all nodes
#[utoipa::path(get, path = "/v1/status", tag = "operator", params(StatusQuery), responses((status = 200, body = ClusterStatus)))]
pub(super) async fn get_status(
    caller: Caller<WithoutQuorum<Operator>>,
    State(context): State<NodeContext>,
    Query(query): Query<StatusQuery>,
) -> HttpResult<Response> {
    let experts = query.experts.as_deref().map(parse_expert_list).transpose()?;
    let build_status = status::build_status(&context, experts.as_ref());
    let (mut status, idle_sites, ()) =
        tokio::join!(build_status, collect_idle_sites(&context), fetch_contacts(&context));
    SiteStates::collect(&context, &idle_sites).add_to_status(&mut status);
    status.problems.extend(describe_idle_sites(&idle_sites));
    status::add_study_problems(&context, &mut status.problems).await;
    let advice = context.recent_rounds.list_advice(&context.ledger).await;
    let status =
        ClusterStatus { settings: status.settings.restrict_to(caller.feature_level), advice, idle_sites, ..status };
    let stripe_bytes = status.experts.iter().map(|expert| size_of_val(&expert.stripes[..])).sum();
    Ok(run_sized_compute(stripe_bytes, move || Json(status).into_response()).await)
}

/// Get this node's Prometheus metrics
#[utoipa::path(get, path = "/metrics", tag = "operator or auditor", responses((status = 200, body = String)))]
pub(super) async fn get_metrics(
    caller: HttpResult<Caller<WithoutQuorum<OperatorOrAuditor>>>,
    State(context): State<NodeContext>,
) -> HttpResult<impl IntoResponse> {
    let has_ledger = context.ledger.read(|ledger| ledger.get_layout().is_some());
    let text = match caller {
        Ok(_) => metrics::encode_metrics(&context).await,
        Err(error) if error.0.code == ErrorCode::Unavailable && !has_ledger => metrics::encode_not_ready(),
        Err(error) => return Err(error),
    };
    Ok(([(CONTENT_TYPE, metrics::CONTENT_TYPE)], text))
}

/// Check that the process answers
#[utoipa::path(get, path = "/healthz", tag = "public", security(()), responses((status = 200, body = String)))]
pub(super) async fn check_health() -> &'static str {
    "ok\n"
}

/// Check that this node can serve sites
///
/// It can if the cluster is open and the node reaches a ledger quorum, even while it repairs its replicas.
#[utoipa::path(get, path = "/readyz", tag = "public", security(()), responses((status = 200, body = String)))]
pub(super) async fn check_readiness(State(context): State<NodeContext>) -> HttpResult<&'static str> {
    // The cause names other nodes, which a caller without a token has no need to learn.
    if !probes::check_quorum(&context).await {
        return Err(moefed_protocol::ApiError::unavailable("this node reaches no ledger quorum").into());
    }
    if crate::fencing::check_not_fenced(&context).is_err() {
        return Err(moefed_protocol::ApiError::unavailable("this node's ledger may be from before a restore").into());
    }
    context.ledger.read(Ledger::check_open)?;
    Ok("ready\n")
}

/// Check that this node has caught up
///
/// This is the status's `ready`. Once it holds for every node, any one of them may be restarted.
#[utoipa::path(
    get, path = "/readyz/caught-up", tag = "public", security(()), responses((status = 200, body = String))
)]
pub(super) async fn check_caught_up(State(context): State<NodeContext>) -> HttpResult<&'static str> {
    if context.ledger.read(Ledger::is_open) && probes::build_probe(&context).await.is_ready() {
        return Ok("caught up\n");
    }
    Err(moefed_protocol::ApiError::unavailable("this node has not caught up: `moefed status` has the cause").into())
}

/// Get this description
#[utoipa::path(get, path = "/v1/openapi.json", tag = "public", security(()), responses((status = 200, body = Object)))]
pub(super) async fn get_openapi() -> Response {
    create_json_response(DESCRIPTION.clone())
}
