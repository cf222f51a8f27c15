//! The metrics that sites report for a version.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use moefed_ledger::Operation;
use moefed_ledger::archive::format_evaluation_key;
use moefed_protocol::evaluation::{
    Evaluation, EvaluationPage, EvaluationQuery, MetricReport, MetricValue, ReportStatus, SiteMetrics, compute_means,
};
use moefed_protocol::{ApiError, ErrorCode, Version};

use super::authentication::{AnyRole, Caller, Site};
use super::error::HttpResult;
use super::extractors::{Query, read_json};
use crate::node::NodeContext;

const MAX_REPORT_BYTES: usize = 16 << 10;
/// A page ends once it has read this many values. Each version also counts as `VERSION_COST` values.
const PAGE_VALUE_COUNT: usize = 100_000;
const VERSION_COST: usize = 100;

/// Report metrics of a version
///
/// A metric that the site has already reported for this version is replaced.
#[utoipa::path(
    post, path = "/v1/evaluations", tag = "site", request_body = MetricReport,
    responses((status = 200, body = ReportStatus))
)]
pub(super) async fn report_metrics(
    caller: Caller<Site>,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<Json<ReportStatus>> {
    caller.check_rate(&context.admission.submission_requests)?;
    let (report, _reservation) = read_json::<MetricReport>(&context, &caller.name, body, MAX_REPORT_BYTES).await?;
    report.validate()?;
    let operation = Operation::ReportMetrics { site: caller.name.to_string(), report: report.clone() };
    let is_recorded = match context.ledger.propose(operation).await {
        // This may be a retry of a report that arrived in time.
        Err(error) if error.code == ErrorCode::Released => {
            let recorded = load_metrics(&context, report.version).await?.remove(&*caller.name).unwrap_or_default();
            let MetricReport { record_count, metrics, .. } = report;
            metrics.into_iter().all(|(name, value)| recorded.get(&name) == Some(&MetricValue { value, record_count }))
        }
        result => result.map(|_| true)?,
    };
    Ok(Json(if is_recorded { ReportStatus::Accepted } else { ReportStatus::Refused }))
}

async fn load_metrics(context: &NodeContext, version: Version) -> Result<SiteMetrics, ApiError> {
    match context.ledger.read(|ledger| ledger.get_open_evaluations().get(&version).cloned()) {
        Some(sites) => Ok(sites),
        None => Ok(context.ledger.read_archive(&format_evaluation_key(version)).await?.unwrap_or_default()),
    }
}

/// List the means of the sites' metrics by version
#[utoipa::path(
    get, path = "/v1/evaluations", tag = "any role", params(EvaluationQuery),
    responses((status = 200, body = EvaluationPage))
)]
pub(super) async fn list_evaluations(
    caller: Caller<AnyRole>,
    State(context): State<NodeContext>,
    Query(mut query): Query<EvaluationQuery>,
) -> HttpResult<Json<EvaluationPage>> {
    caller.check_rate(&context.admission.receipt_requests)?;
    if caller.is_site() {
        (query.site, query.all_sites) = (Some(caller.name.to_string()), false);
    }
    context.ledger.wait_for_barrier().await?;
    let (versions, best) = context.ledger.read(|ledger| {
        ledger.check_open()?;
        query.site.as_deref().map(|site| ledger.get_account(site)).transpose()?;
        let versions = ledger.iterate_evaluated_versions(query.to_version.unwrap_or(Version(u64::MAX)));
        let versions = versions.take_while(|version| Some(*version) >= query.from_version);
        let versions = Vec::from_iter(versions.take(PAGE_VALUE_COUNT / VERSION_COST + 1));
        Ok::<_, ApiError>((versions, ledger.find_best_version()))
    })?;
    let (mut page, mut value_count) = (EvaluationPage { best, ..EvaluationPage::default() }, 0);
    for version in versions {
        if value_count >= PAGE_VALUE_COUNT {
            page.next_to_version = Some(version);
            break;
        }
        let mut sites = load_metrics(&context, version).await?;
        value_count += VERSION_COST + sites.values().map(|metrics| metrics.len()).sum::<usize>();
        let means = compute_means(&sites);
        sites.retain(|site, _| query.all_sites || query.site.as_ref() == Some(site));
        page.versions.extend((!means.is_empty()).then_some(Evaluation { version, means, sites }));
    }
    page.versions.reverse();
    if caller.is_site() {
        page.best.iter_mut().for_each(|best| best.site_count = 0);
        for mean in page.versions.iter_mut().flat_map(|evaluation| evaluation.means.values_mut()) {
            (mean.record_count, mean.site_count) = (0, 0);
        }
    }
    Ok(Json(page))
}
