//! The metrics that sites report for a version.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use moefed_ledger::archive::{MetricRecord, format_evaluation_key};
use moefed_ledger::{Ledger, Operation};
use moefed_protocol::evaluation::{
    Evaluation, EvaluationPage, EvaluationQuery, MetricMean, MetricReport, MetricValue, ReportResponse, ReportStatus,
    SiteMetrics, compute_means,
};
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, Version};
use serde::Deserialize;
use utoipa::IntoParams;

use super::authentication::{AnyRole, Caller, Site};
use super::error::HttpResult;
use super::extractors::{Query, read_json};
use crate::node::NodeContext;

const MAX_REPORT_BYTES: usize = 256 << 10;
/// A page ends once it has read this many values. Each version also counts as `VERSION_COST` values.
const PAGE_VALUE_COUNT: usize = 100_000;
const VERSION_COST: usize = 100;
/// A site receives a mean only if this many sites reported it.
const MIN_VISIBLE_SITE_COUNT: u32 = 3;
/// Exact in JSON parsers that use f64.
const MAX_SEQUENCE: u64 = 1 << 53;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ReportQuery {
    /// Rises with each of the site's reports, such as Unix milliseconds, so that a delayed retry replaces no later one.
    sequence: Option<u64>,
}

/// Report metrics of a version
///
/// A metric that the site has already reported for this version is replaced.
#[utoipa::path(
    post, path = "/v1/evaluations", tag = "site", request_body = MetricReport, params(ReportQuery),
    responses((status = 200, body = ReportResponse))
)]
pub(super) async fn report_metrics(
    caller: Caller<Site>,
    State(context): State<NodeContext>,
    Query(ReportQuery { sequence }): Query<ReportQuery>,
    body: Body,
) -> HttpResult<Json<ReportResponse>> {
    caller.check_rate(&context.admission.submission_requests)?;
    let (mut report, _reservation) = read_json::<MetricReport>(&context, &caller.name, body, MAX_REPORT_BYTES).await?;
    report.validate()?;
    if let Some(sequence) = sequence.filter(|sequence| *sequence > MAX_SEQUENCE) {
        // A site that has reached the limit continues with each `min_sequence`.
        let check_sequence = |ledger: &Ledger| match ledger.get_report_sequence(&caller.name) >= Some(sequence - 1) {
            true => Ok(()),
            false => Err(ApiError::invalid_input(format!("sequence is {sequence}, expected at most {MAX_SEQUENCE}"))),
        };
        context.ledger.read_or_catch_up(check_sequence).await?;
    }
    let feature_level = context.ledger.read(Ledger::get_feature_level);
    let sequence = sequence.filter(|_| feature_level >= FeatureLevel::V3);
    if feature_level < FeatureLevel::V5 {
        report.deviations.clear();
        report.statistics.clear();
    }
    let operation = Operation::ReportMetrics { site: caller.name.to_string(), report: report.clone(), sequence };
    let mut response = ReportResponse { status: ReportStatus::Accepted, min_sequence: None };
    match caller.credential.propose_operation(&context, operation).await {
        // This may be a retry of a report that is recorded.
        Err(ApiError { code: code @ (ErrorCode::Released | ErrorCode::Conflict), .. }) => {
            context.ledger.wait_for_barrier().await?;
            let recorded = match load_metrics(&context, report.version).await {
                // The version's record is lost, so the cluster does not have this report.
                Err(ApiError { code: ErrorCode::Released, .. }) => Default::default(),
                result => result?.remove(&*caller.name).unwrap_or_default(),
            };
            // The first attempt may have preceded the rise of the feature level.
            let omit_deviation = |value: &MetricValue| (value.value, value.record_count);
            if report
                .iterate_values()
                .any(|(name, value)| recorded.get(name).map(omit_deviation) != Some(omit_deviation(&value)))
            {
                let last_sequence = context.ledger.read(|ledger| ledger.get_report_sequence(&caller.name));
                let min_sequence = last_sequence.filter(|_| code == ErrorCode::Conflict).map(|last| last + 1);
                response = ReportResponse { status: ReportStatus::Refused, min_sequence };
            }
        }
        result => drop(result?),
    }
    Ok(Json(response))
}

async fn load_metrics(context: &NodeContext, version: Version) -> Result<SiteMetrics, ApiError> {
    match context.ledger.read(|ledger| ledger.get_open_evaluations().get(&version).cloned()) {
        Some(sites) => Ok(sites),
        None => {
            let record = context.ledger.read_archive::<MetricRecord>(&format_evaluation_key(version)).await?;
            Ok(record.map(SiteMetrics::from).unwrap_or_default())
        }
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
    let (versions, best, min_open_version) = context.ledger.read(|ledger| {
        ledger.check_open()?;
        query.site.as_deref().map(|site| ledger.get_account(site)).transpose()?;
        let versions = ledger.iterate_evaluated_versions(query.to_version.unwrap_or(Version(u64::MAX)));
        let versions = versions.take_while(|version| Some(*version) >= query.from_version);
        let versions = Vec::from_iter(versions.take(PAGE_VALUE_COUNT / VERSION_COST + 1));
        let best = if caller.is_site() { ledger.find_final_best_version() } else { ledger.find_best_version() };
        Ok::<_, ApiError>((versions, best, ledger.get_min_reportable_version()))
    })?;
    let (mut page, mut value_count) = (EvaluationPage { best, ..EvaluationPage::default() }, 0);
    for version in versions {
        if value_count >= PAGE_VALUE_COUNT {
            page.next_to_version = Some(version);
            break;
        }
        let mut sites = load_metrics(&context, version).await?;
        value_count +=
            VERSION_COST + sites.values().flat_map(|metrics| metrics.values()).map(count_values).sum::<usize>();
        let means = compute_means(&sites);
        sites.retain(|site, _| query.all_sites || query.site.as_ref() == Some(site));
        select_values(&mut sites, query.statistics);
        page.versions.extend((!(means.is_empty() && sites.is_empty())).then_some(Evaluation { version, means, sites }));
    }
    page.versions.reverse();
    if caller.is_site() {
        restrict_to_site(&mut page, min_open_version);
    }
    Ok(Json(page))
}

fn count_values(value: &MetricValue) -> usize {
    1 + value.statistic.as_ref().map_or(0, |statistic| statistic.sums.len())
}

/// Keeps either the values that have noisy sums, or the metrics without their sums.
fn select_values(sites: &mut SiteMetrics, selects_statistics: bool) {
    sites.retain(|_, metrics| {
        if selects_statistics {
            Arc::make_mut(metrics).retain(|_, value| value.statistic.is_some());
        } else if metrics.values().any(|value| value.statistic.is_some()) {
            Arc::make_mut(metrics)
                .retain(|_, value| value.statistic.take().is_none_or(|it| !it.definition.is_cohort_statistic()));
        }
        !metrics.is_empty()
    });
}

/// Removes what would reveal another site's value or count: the counts, a mean of few sites, and a mean that can still
/// change, whose successive values differ by one site's report.
fn restrict_to_site(page: &mut EvaluationPage, min_open_version: Version) {
    let is_visible = |version, site_count| version < min_open_version && site_count >= MIN_VISIBLE_SITE_COUNT;
    page.best.take_if(|best| !is_visible(best.version, std::mem::take(&mut best.site_count)));
    for Evaluation { version, means, .. } in &mut page.versions {
        means.retain(|_, mean| is_visible(*version, mean.site_count));
        means.values_mut().for_each(|mean| *mean = MetricMean { mean: mean.mean, ..MetricMean::default() });
    }
    page.versions.retain(|evaluation| !(evaluation.means.is_empty() && evaluation.sites.is_empty()));
}
