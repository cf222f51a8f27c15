//! The endpoints through which operators create and change a cluster.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use http::StatusCode;
use moefed_ledger::{Ledger, Operation, Outcome};
use moefed_platform::process::get_unix_millis;
use moefed_protocol::admin::{AccountState, ActionRecord, ActionRequest, AdminAction, Genesis, Role};
use moefed_protocol::backup::choose_first_version;
use moefed_protocol::limits::{MAX_GENESIS_BYTES, MAX_REQUEST_BYTES};
use moefed_protocol::private_settings::flatten_private_settings;
use moefed_protocol::{ApiError, ErrorCode, Hash, NodeSpec, StripeIndex, quote_excerpt};
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep};

use super::authentication::{Caller, ClusterOperator, Operator, WithoutQuorum};
use super::error::HttpResult;
use super::extractors::{Binary, Path, convert_json_error, get_stripe_bytes, read_body, read_json};
use super::omitted_settings::check_omitted_settings;
use super::restore::{check_client_release, generate_timeline_id};
use super::restored_version::read_recorded_version;
use crate::fencing::check_configured_nodes;
use crate::node::NodeContext;
use crate::probes::NodeProbes;
use crate::problems::describe_missing_majority;
use crate::replicated_ledger::convert_consensus_error;

const IMPORT_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const IMPORT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Checks that a request to create a cluster is meant for this node.
pub(super) fn check_membership(context: &NodeContext, cluster_id: &str, nodes: &[NodeSpec]) -> Result<(), ApiError> {
    if !context.is_default_study() {
        return Err(ApiError::invalid_input("a cluster is created with its default study: omit the study's name"));
    }
    let config = &context.config;
    if cluster_id == config.cluster_id && nodes.iter().any(|node| node.id == config.node_id) {
        return Ok(());
    }
    Err(ApiError::invalid_input(format!(
        "this is node {} of cluster {}, which the request for cluster {} does not list",
        config.node_id,
        config.cluster_id,
        quote_excerpt(cluster_id)
    )))
}

/// Create the cluster
///
/// A node without a ledger accepts the bootstrap token. Repeating the same request has no effect.
#[utoipa::path(post, path = "/v1/cluster", tag = "operator", request_body = Genesis, responses((status = 204)))]
pub(super) async fn create_cluster(
    caller: Caller<WithoutQuorum<ClusterOperator>>,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<StatusCode> {
    let (mut genesis, _reservation) = read_json::<Genesis>(&context, &caller.name, body, MAX_GENESIS_BYTES).await?;
    check_membership(&context, &genesis.cluster_id, &genesis.nodes)?;
    if let Some(previous) = &mut genesis.previous_study {
        check_client_release(caller.feature_level)?;
        let recorded_version = read_recorded_version(&context).await;
        if previous.get_next_first_version() <= recorded_version {
            previous.next_first_version = choose_first_version(recorded_version, get_unix_millis());
        }
    }
    genesis.timeline = generate_timeline_id(&context);
    context.ledger.propose_first(Operation::CreateCluster(Arc::new(genesis))).await?;
    tracing::info!(cluster = context.config.cluster_id, "cluster created");
    Ok(StatusCode::NO_CONTENT)
}

/// Import one stripe of a version as raw little-endian f32
#[utoipa::path(
    put, path = "/v1/weights/{stripe}/{hash}", tag = "operator",
    request_body(content = Binary, content_type = "application/octet-stream"), responses((status = 204))
)]
pub(super) async fn import_weights(
    caller: Caller<Operator>,
    State(context): State<NodeContext>,
    Path((stripe, hash)): Path<(StripeIndex, Hash)>,
    body: Body,
) -> HttpResult<StatusCode> {
    let (data, _reservation) = read_body(&context, &caller.name, body, get_stripe_bytes(&context, stripe)?).await?;
    context.shard.uploads.import_weights(stripe, hash, data).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Open the first round, once every stripe is imported
#[utoipa::path(post, path = "/v1/cluster/open", tag = "operator", responses((status = 204)))]
pub(super) async fn open_cluster(
    caller: Caller<Operator>,
    State(context): State<NodeContext>,
) -> HttpResult<StatusCode> {
    let get_layout = |ledger: &Ledger| {
        let error = || ApiError::new(ErrorCode::Conflict, "the cluster has not been created");
        ledger.get_layout().cloned().ok_or_else(error)
    };
    let layout = context.ledger.read_or_catch_up(get_layout).await?;
    let deadline = Instant::now() + IMPORT_CHECK_TIMEOUT;
    while !context.ledger.read(Ledger::is_open) {
        let probes = NodeProbes::probe_nodes(&context).await;
        let has_weights = |_, node| probes.find_probe(node).is_some_and(|probe| probe.report.shard.is_reconciled);
        match context.ledger.read(|ledger| describe_missing_majority(ledger, layout.iterate_stripes(), has_weights)) {
            None => {
                caller.credential.propose_operation(&context, Operation::OpenCluster).await?;
                break;
            }
            Some(_) if Instant::now() < deadline => sleep(IMPORT_CHECK_INTERVAL).await,
            Some(description) => {
                return Err(ApiError::unavailable(format!("the model is not fully imported: {description}")).into());
            }
        }
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Execute and record an action
#[utoipa::path(
    post, path = "/v1/actions", tag = "operator", request_body = ActionRequest,
    responses((status = 200, body = ActionRecord))
)]
pub(super) async fn execute_action(
    caller: Caller<Operator>,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<Json<ActionRecord>> {
    let (body, _reservation) = read_json::<Box<RawValue>>(&context, &caller.name, body, MAX_REQUEST_BYTES).await?;
    let mut request: ActionRequest = serde_json::from_str(body.get()).map_err(convert_json_error)?;
    // A stored config that an earlier release accepted must not prevent a change of another setting.
    if let AdminAction::UpdateSettings { settings } = &mut request.action
        && context.ledger.read(|ledger| ledger.get_settings().training_config != settings.training_config)
    {
        settings.training_config = settings.training_config.take().map(flatten_private_settings).transpose()?;
    }
    if !matches!(request.action, AdminAction::AddNode { .. }) {
        check_configured_nodes(&context)?;
    }
    if matches!(request.action, AdminAction::RevertModel { .. }) {
        // A stale ledger can lack the target, whose weights would then not be checked.
        context.ledger.wait_for_barrier().await?;
    }
    if let AdminAction::RevertModel { version } = request.action
        && context.ledger.read(|ledger| ledger.find_action_result(&caller.name, &request)).is_none()
        && (NodeProbes::probe_nodes(&context).await.list_lost_versions().contains(&version)
            || context.shard.has_missing_weights(version).await?)
    {
        let message = format!(
            "some weights of version {version} are missing or damaged on every replica that is up: start any node \
             that is down, or choose another version"
        );
        return Err(ApiError::new(ErrorCode::Conflict, message).into());
    }
    if let AdminAction::UpdateSettings { settings } = &request.action {
        settings.validate()?;
        context.ledger.wait_for_barrier().await?;
        let (current_settings, first_result) = context
            .ledger
            .read(|ledger| (ledger.get_settings().clone(), ledger.find_action_result(&caller.name, &request)));
        if first_result.is_none() {
            check_omitted_settings(body.get(), settings, &current_settings)?;
        }
    }
    if request.expected_settings.is_some() {
        context.ledger.wait_for_barrier().await?;
    }
    let operator = caller.name.to_string();
    let retry = context
        .ledger
        .read(|ledger| authorizes_operator(ledger, &request.action))
        .then(|| Operation::ExecuteAction { operator: operator.clone(), request: request.clone() });
    let outcome = caller.credential.propose_operation(&context, Operation::ExecuteAction { operator, request }).await?;
    let Outcome::Action(record) = outcome else {
        unreachable!("the ledger answers an action with its record");
    };
    // A voter stores its commit index with the next entry, and after a power loss it applies only that much of its log
    // before `cluster resume`, which may need the new token. A retry is an entry without an effect.
    if let Some(retry) = retry
        && let Err(error) = context.ledger.propose(retry).await
    {
        tracing::warn!(%error, "the commit index of the action may not be durable yet");
    }
    // The parameters include token hashes, so only the action's name is logged.
    let action = serde_json::to_value(&record.action).expect("wire types have a JSON form");
    tracing::info!(
        operator = record.operator,
        action = action["action"].as_str(),
        request_id = record.request_id,
        "action executed"
    );
    Ok(Json(record))
}

/// Resume the ledger without its missing voters
///
/// The caller confirms that no node's disk was restored from an older image.
#[utoipa::path(post, path = "/v1/consensus/resume", tag = "operator", responses((status = 204)))]
pub(super) async fn resume_consensus(
    caller: Caller<WithoutQuorum<ClusterOperator>>,
    State(context): State<NodeContext>,
) -> HttpResult<StatusCode> {
    tracing::warn!(operator = &*caller.name, "resuming the ledger on a majority of its voters");
    context.ledger.consensus.resume_on_majority().await.map_err(convert_consensus_error)?;
    Ok(StatusCode::NO_CONTENT)
}

/// Returns whether `action` makes the token of an operator valid.
fn authorizes_operator(ledger: &Ledger, action: &AdminAction) -> bool {
    match action {
        AdminAction::AddAccounts { accounts } => accounts.iter().any(|spec| spec.role == Role::Operator),
        AdminAction::RotateToken { name, .. } | AdminAction::SetAccountState { name, state: AccountState::Active } => {
            ledger.get_account(name).is_ok_and(|account| account.spec.role == Role::Operator)
        }
        _ => false,
    }
}
