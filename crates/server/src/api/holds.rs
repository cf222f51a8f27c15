//! Retains a version until its download ends.

use axum::extract::State;
use http::StatusCode;
use moefed_ledger::Operation;
use moefed_protocol::{ApiError, Version};

use super::authentication::{AnyRole, Caller};
use super::error::HttpResult;
use super::extractors::Path;
use crate::hold_grants::request_hold;
use crate::node::NodeContext;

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
    if context.ledger.read(|ledger| version >= ledger.get_latest_version()) {
        // This node may have missed a publication.
        context.ledger.wait_for_barrier().await?;
    }
    let is_superseded = context.ledger.read(|ledger| {
        ledger.get_retained_version(version)?;
        Ok::<_, ApiError>(version < ledger.get_latest_version())
    })?;
    if is_superseded {
        let operation = Operation::HoldVersions([version].into());
        context.ledger.read_or_catch_up(|ledger| ledger.check_feature_level(&operation)).await?;
        request_hold(&context, (caller.name.to_string(), version)).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}
