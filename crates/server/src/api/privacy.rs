//! The cluster as the witness of a site's charges to its patients' budgets.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use moefed_ledger::{Ledger, NoiseEstimator, Operation};
use moefed_platform::process::run_sized_compute;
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
    let query = context.ledger.read(|ledger| ledger.create_noise_query(&caller.name, caller.feature_level));
    Ok(Json(load_noise_estimator(&context).await.estimate_merged_noise(&query)))
}

async fn load_noise_estimator(context: &NodeContext) -> Arc<NoiseEstimator> {
    let mut cached = context.responses.noise_estimator.lock().await;
    if let Some(estimator) = cached.as_ref().filter(|it| context.ledger.read(|ledger| it.is_current(ledger))) {
        return estimator.clone();
    }
    let steps = context.ledger.read(Ledger::copy_private_steps);
    let estimator = run_sized_compute(steps.count_bytes(), || NoiseEstimator::new(steps)).await;
    cached.insert(estimator.into()).clone()
}
