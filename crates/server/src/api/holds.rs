//! Clients' requests to retain a version until their download ends. Heartbeats carry them to the ledger's leader.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::State;
use http::StatusCode;
use moefed_protocol::{ApiError, Version};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::authentication::{AnyRole, Caller};
use super::error::HttpResult;
use super::extractors::Path;
use crate::node::NodeContext;

/// A request is in this node's reports for this long, which covers an election.
const REPORT_DURATION: Duration = Duration::from_secs(3);

/// The time of the latest request for each version.
#[derive(Default)]
pub(crate) struct HoldRequests(Mutex<BTreeMap<Version, Instant>>);

impl HoldRequests {
    pub fn list_recent_versions(&self) -> Vec<Version> {
        let mut requests = self.0.lock();
        requests.retain(|_, requested_at| requested_at.elapsed() < REPORT_DURATION);
        requests.keys().copied().collect()
    }
}

/// Retain a version during its download
///
/// The version stays for 30 s after the last request, unless the disks are full. A request for the latest version has no
/// effect, so repeat it at least once a round.
#[utoipa::path(post, path = "/v1/versions/{version}/hold", tag = "any role", responses((status = 204)))]
pub(super) async fn hold_version(
    caller: Caller<AnyRole>,
    State(context): State<NodeContext>,
    Path(version): Path<Version>,
) -> HttpResult<StatusCode> {
    caller.check_rate(&context.admission.metadata_requests)?;
    let is_superseded = context.ledger.read(|ledger| {
        ledger.get_retained_version(version)?;
        Ok::<_, ApiError>(version < ledger.get_latest_version())
    })?;
    if is_superseded {
        context.hold_requests.0.lock().insert(version, Instant::now());
    }
    Ok(StatusCode::NO_CONTENT)
}
