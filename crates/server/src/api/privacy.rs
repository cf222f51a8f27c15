//! The cluster as the witness of a site's charges to its patients' budgets.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use moefed_ledger::Operation;
use moefed_protocol::privacy::{MergedNoise, SitePrivacy};

use super::authentication::{Caller, Site};
use super::error::HttpResult;
use super::extractors::read_json;
use crate::node::NodeContext;

const MAX_BODY_BYTES: usize = 4 << 10;

/// Record the site's privacy mode and its latest charge, and get the noise expected in the open round
///
/// The error `conflict` means that the site's record lacks a charge that the cluster has witnessed.
#[utoipa::path(
    put, path = "/v1/privacy", tag = "site", request_body = SitePrivacy,
    responses((status = 200, body = MergedNoise))
)]
pub(super) async fn witness_charges(
    caller: Caller<Site>,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<Json<MergedNoise>> {
    caller.check_rate(&context.admission.submission_requests)?;
    let (privacy, _reservation) = read_json::<SitePrivacy>(&context, &caller.name, body, MAX_BODY_BYTES).await?;
    // A private site's upload begins with this request, so the close must wait for it.
    let _queue_entry = context.load.queue.add_request();
    caller
        .credential
        .propose_operation(&context, Operation::WitnessCharges { site: caller.name.to_string(), privacy })
        .await?;
    Ok(Json(context.ledger.read(|ledger| ledger.estimate_merged_noise(&caller.name, caller.feature_level))))
}
