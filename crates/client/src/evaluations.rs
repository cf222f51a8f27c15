//! Sends a site's metrics, and reads all sites' metrics page by page.

use std::sync::Arc;

use moefed_platform::process::get_unix_millis;
use moefed_protocol::evaluation::{EvaluationPage, EvaluationQuery, MetricReport, ReportResponse, ReportStatus};
use moefed_protocol::limits::validate_name;

use crate::Result;
use crate::connection::{Connection, Request, build_path};

/// The clock only proposes the sequence number. If the site has used a later one, the cluster names the next.
pub(crate) async fn send_report(connection: &Arc<Connection>, report: MetricReport) -> Result<ReportStatus> {
    let mut sequence = get_unix_millis();
    loop {
        let request = Request::post_json(format!("/v1/evaluations?sequence={sequence}"), &report);
        match connection.request_json(request).await? {
            ReportResponse { min_sequence: Some(min_sequence), .. } => sequence = min_sequence,
            ReportResponse { status, .. } => return Ok(status),
        }
    }
}

/// Returns the whole range as one page.
pub(crate) async fn fetch_evaluations(connection: &Arc<Connection>, query: EvaluationQuery) -> Result<EvaluationPage> {
    query.site.iter().try_for_each(|site| validate_name("site", site))?;
    let mut joined = EvaluationPage { next_to_version: query.to_version, ..EvaluationPage::default() };
    loop {
        let parameters = [
            query.from_version.map(|version| format!("from_version={version}")),
            joined.next_to_version.map(|version| format!("to_version={version}")),
            query.site.as_ref().map(|site| format!("site={site}")),
            query.all_sites.then(|| "all_sites=true".into()),
            query.statistics.then(|| "statistics=true".into()),
        ];
        let request = Request::get(build_path("/v1/evaluations", parameters));
        let mut page: EvaluationPage = connection.request_json(request).await?;
        page.versions.append(&mut joined.versions);
        if page.next_to_version.is_none() {
            return Ok(page);
        }
        joined = page;
    }
}
