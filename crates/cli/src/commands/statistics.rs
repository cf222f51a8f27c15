//! `moefed statistics`.

use std::collections::BTreeMap;

use anyhow::Result;
use moefed_protocol::Version;
use moefed_protocol::evaluation::{EvaluationPage, EvaluationQuery};
use moefed_protocol::statistics::{
    AUROC_SUFFIX, COHORT_PREFIX, CalibrationBin, Estimate, ScoreHistogram, Statistic, StatisticDefinition, StatisticRow,
};
use serde::Serialize;
use serde_json::json;

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::format_table;
use crate::exit::ExitStatus;

/// Show the cohort statistics and a version's calibration, from the sum of the sites' noisy counts
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed statistics --config admin.toml")]
pub struct StatisticsCommand {
    #[command(flatten)]
    admin: AdminOptions,
    /// Show only this site's
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
    /// Show this version's histograms of scores, instead of the last evaluated version's
    #[arg(long)]
    version: Option<Version>,
}

#[derive(Serialize)]
pub struct PooledStatistic {
    pub name: String,
    /// The version that a histogram of scores is of.
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<Version>,
    pub site_count: u32,
    #[serde(flatten)]
    statistic: Statistic,
    rows: Vec<StatisticRow>,
    #[serde(skip_serializing_if = "Option::is_none")]
    calibration: Option<Vec<CalibrationBin>>,
}

/// A site counts once in each result, however many versions it has sent it with.
pub fn pool_statistics(page: &EvaluationPage, score_version: Option<Version>) -> Vec<PooledStatistic> {
    let mut groups = BTreeMap::<(&str, Option<Version>), Vec<(&String, &Statistic)>>::new();
    for evaluation in page.versions.iter().rev() {
        for (site, name, value) in
            evaluation.sites.iter().flat_map(|(site, it)| it.iter().map(move |it| (site, it.0, it.1)))
        {
            let Some(statistic) = value.statistic.as_deref() else { continue };
            let key = match statistic.definition {
                StatisticDefinition::Scores { .. } => (name.strip_suffix(AUROC_SUFFIX), Some(evaluation.version)),
                _ => (name.strip_prefix(COHORT_PREFIX), None),
            };
            let group = groups.entry((key.0.unwrap_or(name), key.1)).or_default();
            if !group.iter().any(|(other_site, other)| *other_site == site && other.definition == statistic.definition)
            {
                group.push((site, statistic));
            }
        }
    }
    let score_version = score_version.or(groups.keys().filter_map(|(_, version)| *version).max());
    groups.retain(|(_, version), _| version.is_none() || *version == score_version);
    let results = groups.into_iter().flat_map(|((name, version), group)| {
        Statistic::pool_sums(group.into_iter().map(|it| it.1)).into_iter().map(move |(statistic, site_count)| {
            let calibration = ScoreHistogram::decode(&statistic).map(|histogram| histogram.list_calibration_bins());
            PooledStatistic {
                name: name.into(),
                version,
                site_count,
                rows: statistic.list_rows(),
                calibration,
                statistic,
            }
        })
    });
    results.collect()
}

impl StatisticsCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let Self { admin, site, version } = self;
        let query = EvaluationQuery { all_sites: site.is_none(), site, statistics: true, ..EvaluationQuery::default() };
        let page =
            admin.read_with_either_role(context, async |client| client.list_evaluations(query.clone()).await).await?;
        let results = pool_statistics(&page, version);
        context.print_result(&json!({"statistics": results}), || {
            if results.is_empty() {
                return "No statistics have been reported. Sites report them with report_statistics.".into();
            }
            let note = "Each ± is the standard error of the privacy noise. It can make a count negative.";
            results.iter().map(|result| format_result(result) + "\n\n").collect::<String>() + note
        })?;
        Ok(ExitStatus::Success)
    }
}

/// Rounds to the second significant digit of the error.
pub fn format_estimate(Estimate { value, standard_error }: Estimate) -> String {
    let digit_count = (1.0 - standard_error.log10().floor()).clamp(0.0, 6.0) as usize;
    format!("{value:.digit_count$} ± {standard_error:.digit_count$}")
}

fn format_result(result: &PooledStatistic) -> String {
    let version = result.version.map(|version| format!(", version {version}")).unwrap_or_default();
    let title = format!("{}{version} (sites: {})", result.name, result.site_count);
    let share_title = if result.rows[0].share.is_some() { "SHARE" } else { "" };
    let rows = (result.rows.iter())
        .map(|it| [it.label.clone(), format_estimate(it.estimate), it.share.map(format_estimate).unwrap_or_default()]);
    let text = format_table([&title, "VALUE", share_title], rows);
    let Some(bins) = &result.calibration else { return text };
    let rows = bins.iter().map(|bin| {
        let is_only_noise = bin.patients.value < 2.0 * bin.patients.standard_error;
        let ratios = [format!("{:.3}", bin.mean_score), format_estimate(bin.positive_share)];
        let [mean_score, positive_share] = ratios.map(|text| if is_only_noise { "-".into() } else { text });
        [format!("{} to {}", bin.low, bin.high), format_estimate(bin.patients), mean_score, positive_share]
    });
    format!("{text}\n\n{}", format_table(["SCORES", "PATIENTS", "MEAN SCORE", "POSITIVE SHARE"], rows))
}
