//! Measures the round trip to every other node, for [`moefed_rpc::RoundTrips`].

use std::time::Duration;

use futures::future::join_all;
use moefed_protocol::NodeSpec;
use tokio::time::{Instant, sleep};

use crate::links::PING;
use crate::node::NodeContext;

const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval for a node that has never answered.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVALS_PER_MEASUREMENT: usize = 10;
/// The first ping may have to open the connection.
const PING_COUNT: usize = 2;

pub(crate) async fn measure_round_trips(context: NodeContext) {
    let round_trips = &context.rpc.round_trips;
    for is_due in (0..RETRY_INTERVALS_PER_MEASUREMENT).map(|index| index == 0).cycle() {
        let mut nodes = context.list_nodes();
        round_trips.retain_nodes(|id| nodes.iter().any(|node| node.id == id));
        nodes.retain(|node| {
            node.id != context.rpc.node_id && (is_due || round_trips.find_round_trip(node.id).is_none())
        });
        join_all(nodes.iter().map(|node| measure_round_trip(&context, node))).await;
        sleep(RETRY_INTERVAL).await;
    }
}

async fn measure_round_trip(context: &NodeContext, node: &NodeSpec) -> Option<()> {
    let mut minimum = Duration::MAX;
    for _ in 0..PING_COUNT {
        let sent_at = Instant::now();
        context.rpc.call_node(node, &PING, &(), PING_TIMEOUT).await.ok()?;
        minimum = minimum.min(sent_at.elapsed());
    }
    context.rpc.round_trips.record_sample(node.id, minimum);
    Some(())
}
