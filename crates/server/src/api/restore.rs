//! The creation of a cluster from a backup.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use moefed_ledger::{Ledger, Operation};
use moefed_protocol::ApiError;
use moefed_protocol::backup::{Restore, RestoreOutcome};
use moefed_protocol::limits::MAX_GENESIS_BYTES;

use super::administration::check_membership;
use super::authentication::{Caller, Operator, WithoutQuorum};
use super::error::HttpResult;
use super::extractors::read_json;
use crate::node::NodeContext;

/// Create the cluster from a backup
///
/// Import the backup's records and weights afterwards, then open the cluster. Repeating the request has no effect.
#[utoipa::path(
    post, path = "/v1/cluster/restore", tag = "operator", request_body = Restore,
    responses((status = 200, body = RestoreOutcome))
)]
pub(super) async fn restore_cluster(
    caller: Caller<WithoutQuorum<Operator>>,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<Json<RestoreOutcome>> {
    let (restore, _reservation) = read_json::<Restore>(&context, &caller.name, body, MAX_GENESIS_BYTES).await?;
    check_membership(&context, &restore.backup.cluster_id, &restore.nodes)?;
    context.ledger.propose_first(Operation::RestoreCluster(Arc::new(restore))).await?;
    let get_version = |ledger: &Ledger| {
        ledger.get_restored_version().ok_or_else(|| ApiError::unavailable("the restore is not applied yet"))
    };
    let version = context.ledger.read_or_catch_up(get_version).await?;
    tracing::warn!(%version, "cluster restored from a backup");
    Ok(Json(RestoreOutcome { version }))
}
