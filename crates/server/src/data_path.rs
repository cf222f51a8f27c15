//! Tests whether this node can receive, store and return a chunk, whatever the cause of a failure; see
//! journal/node-health.md. The test needs no stripe, so it also shows when a replaced node has been repaired.
//!
//! A full disk and a busy link are not failures: replacing such a node would only load the others further.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use moefed_ledger::Ledger;
use moefed_platform::Lane;
use moefed_protocol::{FeatureLevel, NodeId};
use moefed_rpc::{Method, Payload};
use moefed_store::StoreError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::node::NodeContext;

/// Returns the recipient's result of [`exchange_test_chunk`].
pub const REQUEST_TEST_CHUNK: Method<NodeId, bool> = Method::new("node/request-test-chunk", Lane::Control);
/// Returns the request's body, on the connections that carry chunks.
pub const ECHO_TEST_CHUNK: Method<Payload, Bytes> = Method::for_payload("node/echo-test-chunk/");

/// Spans many packets at any MTU, and many disk blocks.
const TEST_CHUNK_BYTES: usize = 64 << 10;
/// A request of this length spans several packets at any MTU, so its arrival shows that the link works.
const MIN_LARGE_REQUEST_BYTES: usize = 16 << 10;
/// One peer's failure to exchange the chunk may be that peer's fault.
const PEER_COUNT: usize = 2;
const TESTS_PER_REPLACEMENT_DELAY: u32 = 4;
const MIN_TEST_INTERVAL: Duration = Duration::from_secs(1);
const MAX_TEST_INTERVAL: Duration = Duration::from_secs(30);
const MIN_EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DataPathStatus {
    /// Also stands for a cluster below feature level 5, which runs no test.
    #[default]
    Passed,
    Untested,
    Failed(String),
}

#[derive(Default)]
pub(crate) struct DataPathMonitor {
    result: Mutex<Option<Result<(), String>>>,
    large_request_count: AtomicU64,
}

fn is_testable(ledger: &Ledger) -> bool {
    ledger.is_open() && ledger.get_feature_level() >= FeatureLevel::V5
}

fn get_test_period(ledger: &Ledger) -> Duration {
    ledger.get_settings().replace_node_after / TESTS_PER_REPLACEMENT_DELAY
}

fn get_exchange_timeout(context: &NodeContext) -> Duration {
    context.ledger.read(get_test_period).max(MIN_EXCHANGE_TIMEOUT)
}

impl DataPathMonitor {
    pub fn record_request(&self, path: &str, body_bytes: usize) {
        if body_bytes >= MIN_LARGE_REQUEST_BYTES && !path.ends_with(ECHO_TEST_CHUNK.path) {
            self.large_request_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn get_status(&self, ledger: &Ledger) -> DataPathStatus {
        match self.result.lock().clone() {
            Some(Err(error)) => DataPathStatus::Failed(error),
            None if is_testable(ledger) => DataPathStatus::Untested,
            _ => DataPathStatus::Passed,
        }
    }
}

/// Returns whether `node` receives a chunk from this node and returns it.
pub(crate) async fn exchange_test_chunk(context: &NodeContext, node: NodeId) -> bool {
    let Some(node) = context.list_nodes().into_iter().find(|spec| spec.id == node) else { return false };
    let payload = Payload { path_suffix: String::new(), body: vec![0xa5; TEST_CHUNK_BYTES].into() };
    let result = context.rpc.call_node(&node, &ECHO_TEST_CHUNK, &payload, get_exchange_timeout(context)).await;
    result.is_ok_and(|body| body == payload.body)
}

pub(crate) async fn run_tests(context: NodeContext) {
    let mut tested_at: Option<Instant> = None;
    for test_index in 0.. {
        let is_due = |ledger: &Ledger| {
            let interval = get_test_period(ledger).min(MAX_TEST_INTERVAL);
            is_testable(ledger) && tested_at.is_none_or(|time| time.elapsed() >= interval)
        };
        while !context.ledger.read(is_due) {
            sleep(MIN_TEST_INTERVAL).await;
        }
        let result = test_disk(&context).await.and(test_links(&context, test_index).await);
        if context.data_path.result.lock().replace(result.clone()) != Some(result.clone())
            && let Err(error) = result
        {
            tracing::warn!(%error, "the test of the data path failed");
        }
        tested_at = Some(Instant::now());
        sleep(MIN_TEST_INTERVAL).await;
    }
}

async fn test_disk(context: &NodeContext) -> Result<(), String> {
    match context.shard.replica.store.test_disk(TEST_CHUNK_BYTES).await {
        Ok(()) | Err(StoreError::DiskFull) => Ok(()),
        Err(error) => Err(error.to_string()),
    }
}

/// Each test asks other peers. It fails only if all of those that answer report a failure.
async fn test_links(context: &NodeContext, test_index: usize) -> Result<(), String> {
    let (own_id, view, mut peers) = (context.config.node_id, context.view.get_current(), context.list_nodes());
    peers.retain(|node| node.id != own_id && !view.down_nodes.contains(&node.id));
    let first_index = (own_id.0 as usize + test_index).checked_rem(peers.len()).unwrap_or(0);
    peers.rotate_left(first_index);
    peers.truncate(PEER_COUNT);
    // Other traffic can delay the test chunk beyond any timeout.
    let measure_traffic =
        || (context.data_path.large_request_count.load(Ordering::Relaxed), context.count_served_bytes());
    let (previous_traffic, timeout) = (measure_traffic(), get_exchange_timeout(context));
    let calls = peers.iter().map(|peer| context.rpc.call_node(peer, &REQUEST_TEST_CHUNK, &own_id, 2 * timeout));
    let answers = Vec::from_iter(join_all(calls).await.into_iter().flatten());
    if answers.is_empty() || answers.contains(&true) || measure_traffic() != previous_traffic {
        return Ok(());
    }
    Err(format!(
        "its peers cannot exchange {TEST_CHUNK_BYTES} bytes with it within {timeout:?}; check the MTU and the firewall"
    ))
}
