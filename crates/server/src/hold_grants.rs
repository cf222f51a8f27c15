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
const MAX_ATTEMPT_COUNT: usize = 3;

/// Returns once the leader has granted or renewed `hold`. A request in flight is repeated if the leader changes.
pub(crate) async fn request_hold(context: &NodeContext, hold: Hold) -> Result<(), ApiError> {
    let mut leader_ids = context.ledger.consensus.subscribe_leader();
    for _ in 0..MAX_ATTEMPT_COUNT {
        // This node's reports also carry the request to a new leader.
        context.hold_requests.record_request(hold.clone());
        if leader_ids.borrow().is_none() {
            // A barrier waits for an election, and fails if this node is cut off.
            context.ledger.wait_for_barrier().await?;
        }
        let Some(leader_id) = *leader_ids.borrow() else { continue };
        tokio::select! {
            biased;
            _ = leader_ids.wait_for(|id| *id != Some(leader_id)) => {}
            result = context.shard.replica.peers.call_node(NodeId(leader_id), &GRANT_HOLD, &hold) => return result,
        }
    }
    Err(ApiError::unavailable(format!("the leader changed {MAX_ATTEMPT_COUNT} times during the request")))
}

/// Serves [`GRANT_HOLD`].
pub(crate) async fn grant_hold(context: &NodeContext, hold: Hold) -> Result<(), ApiError> {
    let version = hold.1;
    wait_for_hold(context, hold.clone()).await?;
    if !context.hold_requests.try_record_grant(hold) {
        return Err(ApiError::unavailable(format!(
            "the ledger has yet to commit the expiry of the hold on version {version}"
        )));
    }
    context.ledger.read(|ledger| check_hold(ledger, version))?;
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
