//! The router for other nodes. It refuses the certificate of a node that was removed, or that a restore left out.

use std::io::{self, ErrorKind};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{DefaultBodyLimit, FromRequest, Request, State};
use bytes::Bytes;
use moefed_consensus::MAX_PEER_BODY_BYTES;
use moefed_https_server::ConnectionInfo;
use moefed_ledger::archive::format_action_key;
use moefed_platform::process::run_blocking;
use moefed_protocol::admin::{ActionRecord, AdminAction};
use moefed_protocol::config::REMOVED_NODES_FILE;
use moefed_protocol::{ApiError, ErrorCode, NodeSpec};
use moefed_rpc::build_response;

use crate::data_path::{ECHO_TEST_CHUNK, REQUEST_TEST_CHUNK, exchange_test_chunk};
use crate::hold_grants::{GRANT_HOLD, grant_hold};
use crate::idle_sites::{LIST_IDLE_SITES, list_idle_sites};
use crate::links::{LIST_LINKS, PING, PING_NODE, list_linked_nodes, ping_node};
use crate::node::NodeContext;
use crate::peer_filter::parse_incarnation;
use crate::probes::{BUILD_STATUS, HEARTBEAT, HeartbeatRequest, PROBE, build_probe, build_report};
use crate::upload_activity::LIST_ACTIVE_UPLOADS;
use crate::{fencing, status};

const REMOVAL_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) fn register_handlers(context: &NodeContext) {
    let rpc = &context.rpc;
    crate::site_states::register_handlers(context);
    rpc.register_handler(HEARTBEAT, context, async |context, HeartbeatRequest::Heartbeat(view), _| {
        if context.view.record_heartbeat(view.clone()) && view.leader != Some(context.config.node_id) {
            context.load.adopt_state(view.load);
        }
        Ok(build_report(&context))
    });
    rpc.register_handler(PROBE, context, async |context, _, _| Ok(build_probe(&context).await));
    rpc.register_handler(BUILD_STATUS, context, async |context, _, _| Ok(status::build_local_status(&context).await));
    rpc.register_handler(GRANT_HOLD, context, async |context, hold, _| grant_hold(&context, hold).await);
    rpc.register_handler(LIST_IDLE_SITES, context, async |context, (), _| Ok(list_idle_sites(&context).await));
    rpc.register_handler(LIST_LINKS, context, async |context, (), _| Ok(list_linked_nodes(&context).await));
    rpc.register_handler(PING_NODE, context, async |context, node, _| Ok(ping_node(&context, node).await));
    rpc.register_handler(LIST_ACTIVE_UPLOADS, context, async |context, ids, _| {
        Ok(context.upload_activity.list_active_uploads(&ids))
    });
    rpc.register_handler(REQUEST_TEST_CHUNK, context, async |context, node, _| {
        Ok(exchange_test_chunk(&context, node).await)
    });
    rpc.register_handler(ECHO_TEST_CHUNK, context, async |_, payload, _| Ok(payload.body));
    rpc.register_handler(PING, context, async |_, (), _| Ok(()));
}

pub(crate) fn build_router(context: NodeContext) -> Router {
    let handle_request = async |State(context): State<NodeContext>, request: Request| {
        let mut response = execute_request(&context, request).await.unwrap_or_else(|error| build_response(Err(error)));
        context.peer_filter.insert_header(response.headers_mut());
        response.map(Body::from)
    };
    Router::new().fallback(handle_request).layer(DefaultBodyLimit::max(MAX_PEER_BODY_BYTES)).with_state(context)
}

async fn execute_request(context: &NodeContext, mut request: Request) -> Result<http::Response<Bytes>, ApiError> {
    let name = request.extensions().get::<ConnectionInfo>().and_then(|info| info.client_name.clone());
    if let Some(name) = name.filter(|name| is_revoked(context, name)) {
        let message = format!("node {name} has been removed, so its certificate is no longer accepted");
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    let mut buffered = http::Request::new(Bytes::new());
    (*buffered.uri_mut(), *buffered.headers_mut()) = (request.uri().clone(), std::mem::take(request.headers_mut()));
    let body = Bytes::from_request(request, context).await;
    *buffered.body_mut() = body.map_err(|rejection| ApiError::unavailable(rejection.body_text()))?;
    if buffered.uri().path() == fencing::NOTICE_PATH {
        return fencing::handle_notice(context.clone(), buffered.into_body()).await.map(|()| Default::default());
    }
    // The check follows the body, because this node may join an incarnation while that arrives.
    context.peer_filter.check_incarnation(parse_incarnation(buffered.headers()))?;
    context.data_path.record_request(buffered.uri().path(), buffered.body().len());
    Ok(context.rpc.serve_request(buffered).await)
}

fn is_revoked(context: &NodeContext, name: &str) -> bool {
    let is_former = context.ledger.read(|ledger| {
        ledger.get_former_nodes().iter().chain(ledger.get_removed_nodes()).any(|node| node.name == name)
    });
    // A removed node remains in Raft's membership until the change that drops it, which may need its vote.
    let may_be_caller = |node: &NodeSpec| node.name == name || node.name == node.peer_address;
    (is_former || context.peer_filter.removed_names.lock().contains(name))
        && !context.list_nodes().iter().any(may_be_caller)
}

/// Returns the names of the nodes that have been deleted from the description. A node without a ledger knows no others.
async fn read_removed_names(context: NodeContext) -> io::Result<Vec<String>> {
    let path = context.config.ca_file.with_file_name(REMOVED_NODES_FILE);
    match run_blocking(move || context.file_system.read_file(&path)).await {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        result => Ok(String::from_utf8_lossy(&result?).lines().map(String::from).collect()),
    }
}

/// Collects the names of removed nodes from the archived actions. Before feature level 4, the ledger keeps only their ids.
pub(crate) async fn track_removed_nodes(context: NodeContext) {
    match read_removed_names(context.clone()).await {
        Ok(names) => context.peer_filter.removed_names.lock().extend(names),
        Err(error) => tracing::error!(%error, "cannot read {REMOVED_NODES_FILE}"),
    }
    let mut action_index = 0;
    loop {
        if context.ledger.read(|ledger| ledger.has_node_removals() && action_index < ledger.get_action_count())
            && let result @ (Ok(Some(_)) | Err(ApiError { code: ErrorCode::Released, .. })) =
                context.ledger.read_archive(&format_action_key(action_index)).await
        {
            match result.ok().flatten().map(|record: ActionRecord| record.action) {
                Some(AdminAction::RemoveNode { name }) => drop(context.peer_filter.removed_names.lock().insert(name)),
                Some(AdminAction::AddNode { node }) => context.peer_filter.added_nodes.lock().push(node),
                _ => {}
            }
            action_index += 1;
        } else {
            tokio::time::sleep(REMOVAL_POLL_INTERVAL).await;
        }
    }
}
