//! A site's reports of metrics. Each is in the privacy log before it is sent.

use moefed_platform::process::get_unix_millis;
use moefed_protocol::evaluation::{EvaluationPage, EvaluationQuery, MetricReport, ReportStatus};
use moefed_protocol::fit::FitReport;

use super::Site;
use crate::Result;
use crate::connection::Request;
use crate::evaluations::{fetch_evaluations, send_report};
use crate::privacy::check_exact_release;
use crate::privacy::log::{LOG_FORMAT, ReportLogEntry};

impl Site {
    /// Sends `report`, unless it covers fewer records than the kit's floor.
    pub async fn report_metrics(&self, report: MetricReport) -> Result<ReportStatus> {
        check_exact_release(&self.config.privacy, "exact metrics")?;
        report.validate()?;
        let request = send_report(&self.connection, report.clone());
        let (mode, min_records) = (Some(self.config.privacy.get_mode()), self.config.privacy.get_floors().min_records);
        let is_sent = report.record_count >= min_records;
        let entry = ReportLogEntry {
            unix_ms: get_unix_millis(),
            format: LOG_FORMAT,
            study: String::new(),
            mode,
            max_epsilon: None,
            report,
            routing: Vec::new(),
            min_records,
            is_sent,
        };
        self.append_to_privacy_log(entry).await?;
        if is_sent { request.await } else { Ok(ReportStatus::Withheld) }
    }

    /// Sends `report`, unless it is exact and covers fewer records than the kit's floor. `measured_count` is the number
    /// of those records, or `None` if the report follows from the noisy sums of a charged step.
    pub async fn report_fit(&self, report: FitReport, measured_count: Option<u32>) -> Result<()> {
        let (min_records, max_epsilon) = if measured_count.is_some() {
            check_exact_release(&self.config.privacy, "an exact error share")?;
            (self.config.privacy.get_floors().min_records, None)
        } else {
            self.require_witness().await?;
            // The budget service sets the value.
            (0, Some(0.0))
        };
        let (version, record_count) = (report.version, report.record_count);
        let is_sent = measured_count.unwrap_or(0) >= min_records;
        let entry = ReportLogEntry {
            unix_ms: get_unix_millis(),
            format: LOG_FORMAT,
            study: String::new(),
            mode: Some(self.config.privacy.get_mode()),
            max_epsilon,
            report: MetricReport {
                version,
                record_count,
                metrics: [("error_share".into(), report.error_share.into())].into(),
                ..MetricReport::default()
            },
            routing: report.routing.clone(),
            min_records,
            is_sent,
        };
        self.append_to_privacy_log(entry).await?;
        if is_sent { self.connection.request_json(Request::put_json("/v1/fit".into(), &report)).await } else { Ok(()) }
    }

    /// Returns each version's means, and this site's own metrics.
    pub async fn list_evaluations(&self, query: EvaluationQuery) -> Result<EvaluationPage> {
        fetch_evaluations(&self.connection, query).await
    }
}
