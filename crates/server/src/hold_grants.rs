//! Confirms a hold at the ledger's leader. Another node's ledger can list a hold that the leader is about to expire.

use std::time::Duration;

use moefed_ledger::Ledger;
use moefed_platform::Lane;
use moefed_protocol::{ApiError, ErrorCode, NodeId, Version};
use moefed_rpc::Method;
use tokio::time::sleep_until;

use crate::hold_requests::{Hold, MAX_HELD_COUNT};
use crate::node::NodeContext;

pub(crate) const GRANT_HOLD: Method<Hold, ()> = Method::new("node/grant-hold", Lane::Control);
/// The time within which a heartbeat has usually brought a request to the leader's controller.
const REPORT_DELAY: Duration = Duration::from_millis(500);
const GRANT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns once the leader has granted or renewed `hold`.
pub(crate) async fn request_hold(context: &NodeContext, hold: Hold) -> Result<(), ApiError> {
    // This node's reports also carry the request to a new leader.
    context.hold_requests.record_request(hold.clone());
    let leader = context.ledger.consensus.get_status().leader.map(NodeId);
    let leader = leader.ok_or_else(|| ApiError::unavailable("this node knows no leader"))?;
    match context.shard.replica.peers.call_node(leader, &GRANT_HOLD, &hold).await {
        // Releases before 0.3.1 lack the method.
        Err(error) if error.code == ErrorCode::NotFound => wait_for_hold(context, hold).await,
        result => result,
    }
}

/// Serves [`GRANT_HOLD`].
pub(crate) async fn grant_hold(context: &NodeContext, hold: Hold) -> Result<(), ApiError> {
    wait_for_hold(context, hold).await?;
    let is_leader = context.ledger.consensus.get_status().is_leader;
    is_leader.then_some(()).ok_or_else(|| ApiError::unavailable("the leader has changed"))
}

async fn wait_for_hold(context: &NodeContext, hold: Hold) -> Result<(), ApiError> {
    let version = hold.1;
    let reported_since = context.hold_requests.record_request(hold);
    // An existing hold may expire before the controller learns of this request.
    if context.ledger.read(|ledger| check_hold(ledger, version)).is_ok() {
        sleep_until(reported_since + REPORT_DELAY).await;
        context.ledger.wait_for_barrier().await?;
    }
    context.ledger.read_or_wait(GRANT_TIMEOUT, |ledger| check_hold(ledger, version)).await
}

fn check_hold(ledger: &Ledger, version: Version) -> Result<(), ApiError> {
    ledger.get_retained_version(version)?;
    if ledger.get_held_versions().contains(&version) {
        return Ok(());
    }
    let held_count = ledger.get_held_versions().len();
    let message = format!(
        "version {version} is not held: {held_count} of at most {MAX_HELD_COUNT} others are; repeat the request"
    );
    Err(ApiError::new(ErrorCode::Conflict, message))
}
