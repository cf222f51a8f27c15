//! `moefed metrics`.

use std::collections::BTreeMap;

use anyhow::Result;
use moefed_protocol::Version;
use moefed_protocol::evaluation::{EvaluationPage, EvaluationQuery, MetricMean};
use moefed_protocol::statistics::Estimate;

use super::statistics::format_estimate;
use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::exit::{ExitStatus, create_error};
use crate::tracking::TrackingOptions;

/// Show the metrics that sites reported: each version's mean, weighted by records
#[derive(clap::Args)]
#[command(after_help = "Examples:
  moefed metrics --version 5 --config admin.toml
  moefed metrics --follow --tensorboard runs --mlflow http://localhost:5000")]
pub struct MetricsCommand {
    #[command(flatten)]
    admin: AdminOptions,
    /// Show only this version, with each site's values
    #[arg(long)]
    version: Option<Version>,
    /// The lowest version to show
    #[arg(long, value_name = "VERSION", conflicts_with = "version")]
    from_version: Option<Version>,
    /// The highest version to show
    #[arg(long, value_name = "VERSION", conflicts_with = "version")]
    to_version: Option<Version>,
    /// Show this site's values beside the means
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
    /// Print CSV, with every site's values unless --site is given; the site of a mean is empty
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Show one row for each site and metric: its first, lowest, highest and last value, beside the mean
    #[arg(long, conflicts_with_all = ["json", "csv", "version"])]
    by_site: bool,
    #[command(flatten)]
    tracking: TrackingOptions,
}

impl MetricsCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let Self { admin, version, from_version, to_version, site, csv, by_site, tracking } = self;
        if let Some((from, to)) = from_version.zip(to_version).filter(|(from, to)| from > to) {
            return Err(create_error(ExitStatus::BadInput, format!("--from-version {from} exceeds --to-version {to}")));
        }
        let all_sites =
            site.is_none() && !tracking.is_active() && (version.is_some() || csv || by_site || context.json);
        let query = EvaluationQuery {
            from_version: version.or(from_version),
            to_version: version.or(to_version),
            site,
            all_sites,
            statistics: false,
        };
        if tracking.is_active() {
            let copy_metrics = async |client| tracking.copy_metrics(&client, &query).await;
            return admin.read_with_either_role(context, copy_metrics).await.map(|()| ExitStatus::Success);
        }
        let page =
            admin.read_with_either_role(context, async |client| client.list_evaluations(query.clone()).await).await?;
        context.print_result(&page, || match (csv, by_site) {
            (true, _) => format_csv(&page),
            (_, true) if !page.versions.is_empty() => format_site_table(&page),
            _ => format_table(&page),
        })?;
        Ok(ExitStatus::Success)
    }
}

/// Yields a version, a site or `None` for all sites, a metric's name, and its value.
fn iterate_rows(page: &EvaluationPage) -> impl Iterator<Item = (Version, Option<&str>, &String, MetricMean)> {
    page.versions.iter().flat_map(|evaluation| {
        let means = evaluation.means.iter().map(|(name, mean)| (evaluation.version, None, name, *mean));
        means.chain(evaluation.sites.iter().flat_map(move |(site, metrics)| {
            metrics.iter().map(move |(name, metric)| {
                let value = MetricMean {
                    mean: metric.value,
                    record_count: metric.record_count.into(),
                    site_count: 1,
                    deviation: metric.deviation,
                };
                (evaluation.version, Some(site.as_str()), name, value)
            })
        }))
    })
}

fn format_csv(page: &EvaluationPage) -> String {
    let lines = iterate_rows(page).map(|(version, site, name, MetricMean { mean, record_count, site_count, .. })| {
        format!("\n{version},{},{name},{mean:?},{record_count},{site_count}", site.unwrap_or_default())
    });
    std::iter::once("version,site,metric,value,record_count,site_count".to_owned()).chain(lines).collect()
}

pub fn format_table(page: &EvaluationPage) -> String {
    if page.versions.is_empty() {
        return "No metrics have been reported for these versions. Sites report them with report_metrics.".into();
    }
    let rows = iterate_rows(page).map(|(version, site, name, value)| {
        let (site, records) = (site.unwrap_or("(mean)").to_owned(), value.record_count.to_string());
        let estimate = value.deviation.map(|standard_error| Estimate { value: value.mean, standard_error });
        let text = estimate.map_or(format_value(value.mean), format_estimate);
        [version.to_string(), site, name.clone(), text, records, value.site_count.to_string()]
    });
    let mut text = crate::describe::format_table(["VERSION", "SITE", "METRIC", "VALUE", "RECORDS", "SITES"], rows);
    if let Some(best) = &page.best {
        text += &format!("\nBest: version {}, with {} {}.", best.version, best.metric, format_value(best.mean));
    }
    text
}

/// `page` must have every site's values.
pub fn format_site_table(page: &EvaluationPage) -> String {
    let mut series = BTreeMap::<_, Vec<_>>::new();
    for evaluation in &page.versions {
        for (site, metrics) in &evaluation.sites {
            metrics
                .iter()
                .for_each(|(name, metric)| series.entry((name, site)).or_default().push((evaluation, metric)));
        }
    }
    let rows = series.into_iter().map(|((name, site), reports)| {
        let (values, (evaluation, last)) = (reports.iter().map(|(_, metric)| metric.value), reports[reports.len() - 1]);
        let (minimum, maximum) = (values.clone().fold(last.value, f64::min), values.fold(last.value, f64::max));
        let [first, minimum, maximum, value, mean] =
            [reports[0].1.value, minimum, maximum, last.value, evaluation.means[name].mean].map(format_value);
        let (records, version) = (last.record_count.to_string(), evaluation.version.to_string());
        [name.clone(), site.clone(), records, first, minimum, maximum, value, mean, version]
    });
    let header = ["METRIC", "SITE", "RECORDS", "FIRST", "MIN", "MAX", "LAST", "ALL SITES", "VERSION"];
    crate::describe::format_table(header, rows)
        + "\nIf a small site with a task of its own stays behind or gets worse, reserve experts for it: see `moefed \
           experts reserve`, or --reserve of `moefed run`."
}

fn format_value(value: f64) -> String {
    if value == 0.0 || (0.01..1e6).contains(&value.abs()) { format!("{value:.4}") } else { format!("{value:.3e}") }
}
