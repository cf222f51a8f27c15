//! The sites' reports of how well the model fits their records.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use moefed_ledger::Operation;
use moefed_protocol::fit::FitReport;
use moefed_protocol::limits::MAX_EXPERT_COUNT;

use super::authentication::{Caller, Site};
use super::error::HttpResult;
use super::extractors::read_json;
use crate::node::NodeContext;

const MAX_BODY_BYTES: usize = 1024 + 24 * MAX_EXPERT_COUNT as usize;

/// Report the site's error share and routing, from which the cluster reserves experts for small sites
#[utoipa::path(put, path = "/v1/fit", tag = "site", request_body = FitReport, responses((status = 200)))]
pub(super) async fn report_fit(
    caller: Caller<Site>,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<Json<()>> {
    caller.check_rate(&context.admission.submission_requests)?;
    let (report, _reservation) = read_json::<FitReport>(&context, &caller.name, body, MAX_BODY_BYTES).await?;
    // An invalid report must not enter the log.
    context.ledger.read(|ledger| ledger.get_layout().map(|layout| report.validate(layout))).transpose()?;
    caller
        .credential
        .propose_operation(&context, Operation::ReportFit { site: caller.name.to_string(), report })
        .await?;
    Ok(Json(()))
}
