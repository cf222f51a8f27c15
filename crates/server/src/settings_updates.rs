//! Serializes the updates of the settings at feature level 1, whose ledger entries cannot carry `expected_settings`.
//!
//! The ready node with the lowest id checks the condition and proposes the entry under one lock. It need not be the
//! leader, which may run release 0.1.0.

use std::time::Duration;

use moefed_ledger::{Operation, Outcome};
use moefed_platform::Lane;
use moefed_platform::process::spawn;
use moefed_protocol::admin::ActionRequest;
use moefed_protocol::{ApiError, FeatureLevel};
use moefed_rpc::{CallError, Method};
use tokio::sync::oneshot;

use crate::node::NodeContext;
use crate::probes::NodeProbes;

/// The request is the operator's name and the action. Nodes that support feature level 4 have this method.
pub const UPDATE_SETTINGS: Method<(String, ActionRequest), Outcome> =
    Method::new("node/update-settings", Lane::Control);
const UPDATE_TIMEOUT: Duration = Duration::from_secs(10);

/// The caller has checked the token of `operator`.
pub(crate) async fn forward_update(
    context: &NodeContext,
    operator: String,
    request: ActionRequest,
) -> Result<Outcome, ApiError> {
    let probes = NodeProbes::probe_nodes(context).await;
    let (node, _) = probes
        .iterate_probes()
        .find(|(_, probe)| probe.has_quorum && probe.report.feature_level >= FeatureLevel::V4.into())
        .ok_or_else(|| ApiError::unavailable("no upgraded node has a quorum"))?;
    let result = context.rpc.call_node(node, &UPDATE_SETTINGS, &(operator, request), UPDATE_TIMEOUT).await;
    result.map_err(|error| match error {
        CallError::Refused(error) => error,
        error => ApiError::unavailable(format!("{} did not confirm the update of the settings: {error}", node.name)),
    })
}

pub(crate) async fn execute_update(
    context: NodeContext,
    operator: String,
    request: ActionRequest,
) -> Result<Outcome, ApiError> {
    let (sender, result) = oneshot::channel();
    // A cancelled call must not release the lock while its entry is uncommitted.
    spawn(async move { drop(sender.send(propose_update(&context, operator, request).await)) });
    result.await.unwrap_or_else(|_| Err(ApiError::unavailable("the node is shutting down")))
}

async fn propose_update(
    context: &NodeContext,
    operator: String,
    mut request: ActionRequest,
) -> Result<Outcome, ApiError> {
    let _guard = context.settings_lock.lock().await;
    context.ledger.wait_for_barrier().await?;
    context.ledger.read(|ledger| {
        let expected = request.expected_settings.take_if(|_| ledger.get_feature_level() == FeatureLevel::V1);
        let is_new = ledger.find_action_result(&operator, &request).is_none();
        ledger.check_expected_settings(expected.as_deref().filter(|_| is_new))
    })?;
    context.ledger.propose(Operation::ExecuteAction { operator, request }).await
}
