//! Finds the nodes with which this node is *linked*: each of the two can open connections to the other. It keeps no
//! state, and runs only when the leader considers a transfer of its leadership.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use moefed_protocol::NodeId;

use crate::node::NodeContext;
use crate::peer::{NodeRequest, call_node};

/// Covers a new connection and a request in each direction.
pub(crate) const LINK_TIMEOUT: Duration = Duration::from_millis(700);

/// Includes this node. A node of release 0.1.0 does not know the request, and is never linked.
pub(crate) async fn list_linked_nodes(context: &NodeContext) -> BTreeSet<NodeId> {
    let checks = context.list_nodes().into_iter().map(|node| async move {
        let result = call_node(context, &node, NodeRequest::PingNode(context.config.node_id), LINK_TIMEOUT).await;
        result.unwrap_or(false).then_some(node.id)
    });
    join_all(checks).await.into_iter().flatten().collect()
}

/// Returns whether `node` answers on both connections that carry requests to a leader.
pub(crate) async fn ping_node(context: &NodeContext, node: NodeId) -> bool {
    let Some(node) = context.list_nodes().into_iter().find(|spec| spec.id == node) else { return false };
    let ping =
        |is_consensus_lane| call_node::<()>(context, &node, NodeRequest::Ping { is_consensus_lane }, LINK_TIMEOUT);
    tokio::try_join!(biased; ping(false), ping(true)).is_ok()
}
