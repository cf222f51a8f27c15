//! Finds the nodes with which this node is *linked*: each of the two can open connections to the other. It keeps no
//! state, and runs only when the leader considers a transfer of its leadership, or checks the incoming node of a move.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use moefed_platform::Lane;
use moefed_protocol::NodeId;
use moefed_rpc::Method;

use crate::node::NodeContext;

/// Returns the recipient's result of [`list_linked_nodes`].
pub const LIST_LINKS: Method<(), BTreeSet<NodeId>> = Method::new("node/list-links", Lane::Control);
/// Returns the recipient's result of [`ping_node`].
pub const PING_NODE: Method<NodeId, bool> = Method::new("node/ping-node", Lane::Control);
pub const PING: Method<(), ()> = Method::new("node/ping", Lane::Control);
const CONSENSUS_PING: Method<(), ()> = Method::new(PING.path, Lane::Consensus);
/// Covers a new connection and a request in each direction.
pub(crate) const LINK_TIMEOUT: Duration = Duration::from_millis(700);

/// Includes this node.
pub(crate) async fn list_linked_nodes(context: &NodeContext) -> BTreeSet<NodeId> {
    let checks = context.list_nodes().into_iter().map(|node| async move {
        let result = context.rpc.call_node(&node, &PING_NODE, &context.config.node_id, LINK_TIMEOUT).await;
        matches!(result, Ok(true)).then_some(node.id)
    });
    join_all(checks).await.into_iter().flatten().collect()
}

/// Returns whether each of `nodes` calls this node back within `timeout`.
pub(crate) async fn are_nodes_linked(context: &NodeContext, nodes: &BTreeSet<NodeId>, timeout: Duration) -> bool {
    let checks = context.list_nodes().into_iter().filter(|node| nodes.contains(&node.id)).map(|node| async move {
        context.rpc.call_node(&node, &PING_NODE, &context.config.node_id, timeout).await.unwrap_or(false)
    });
    FuturesUnordered::from_iter(checks).all(std::future::ready).await
}

/// Returns whether `node` answers on both connections that carry requests to a leader.
pub(crate) async fn ping_node(context: &NodeContext, node: NodeId) -> bool {
    let Some(node) = context.list_nodes().into_iter().find(|spec| spec.id == node) else { return false };
    let ping = |method| context.rpc.call_node(&node, method, &(), LINK_TIMEOUT);
    tokio::try_join!(biased; ping(&PING), ping(&CONSENSUS_PING)).is_ok()
}
