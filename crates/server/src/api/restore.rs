//! The creation of a cluster from a backup.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use moefed_ledger::{Ledger, Operation};
use moefed_platform::process::{generate_random_u64, get_unix_millis};
use moefed_protocol::backup::{Restore, RestoreOutcome, choose_first_version};
use moefed_protocol::limits::MAX_GENESIS_BYTES;
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, TimelineId, Version};

use super::administration::check_membership;
use super::authentication::{Caller, ClusterOperator, WithoutQuorum};
use super::error::HttpResult;
use super::extractors::read_json;
use super::restored_version::read_recorded_version;
use crate::fencing::check_former_nodes;
use crate::node::NodeContext;

/// Refuses a `moefed` that would derive the new cluster's accounts and ancestry from a history which nothing maintains.
/// A generic HTTP client states no level.
pub(super) fn check_client_release(caller_level: FeatureLevel) -> Result<(), ApiError> {
    if (FeatureLevel::V2..FeatureLevel::V5).contains(&caller_level) {
        let message = "a restore or a next study on these nodes needs release 0.4.0: upgrade `moefed` on this machine";
        return Err(ApiError::new(ErrorCode::Conflict, message));
    }
    Ok(())
}

/// Returns `None` if the request can only repeat the creation of a ledger that has no timeline ids.
pub(super) fn generate_timeline_id(context: &NodeContext) -> Option<TimelineId> {
    let has_ids = |ledger: &Ledger| ledger.get_layout().is_none() || ledger.get_feature_level() >= FeatureLevel::V5;
    context.ledger.read(has_ids).then(|| TimelineId::from_random_bits(generate_random_u64()))
}

/// Create the cluster from a backup
///
/// Import the backup's records and weights afterwards, then open the cluster and execute `confirm_restore`. A repeated
/// request only adds to the revoked tokens.
#[utoipa::path(
    post, path = "/v1/cluster/restore", tag = "operator", request_body = Restore,
    responses((status = 200, body = RestoreOutcome))
)]
pub(super) async fn restore_cluster(
    caller: Caller<WithoutQuorum<ClusterOperator>>,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<Json<RestoreOutcome>> {
    let (mut restore, _reservation) = read_json::<Restore>(&context, &caller.name, body, MAX_GENESIS_BYTES).await?;
    check_membership(&context, &restore.backup.cluster_id, &restore.nodes)?;
    check_client_release(caller.feature_level)?;
    restore.timeline = generate_timeline_id(&context);
    let known_version = restore.known_version.max(restore.backup.version).max(read_recorded_version(&context).await);
    if restore.version == Version(0) {
        restore.version = choose_first_version(known_version, get_unix_millis());
    } else if restore.version <= known_version && context.ledger.read(|ledger| ledger.get_layout().is_none()) {
        let message = format!("version is {}, expected above the published version {known_version}", restore.version);
        return Err(ApiError::invalid_input(message).into());
    }
    check_former_nodes(&context, &restore).await?;
    context.ledger.propose_first(Operation::RestoreCluster(Arc::new(restore))).await?;
    let get_version = |ledger: &Ledger| {
        ledger.get_restored_version().ok_or_else(|| ApiError::unavailable("the restore is not applied yet"))
    };
    let version = context.ledger.read_or_catch_up(get_version).await?;
    tracing::warn!(%version, "cluster restored from a backup");
    Ok(Json(RestoreOutcome { version }))
}
