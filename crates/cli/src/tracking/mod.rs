//! Copies the means of a study's metrics into TensorBoard and MLflow.
//!
//! Invariant: a tracker's own contents say what has been written, so no restart or lost response repeats a value.

mod mlflow;
mod tensorboard;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use moefed_client::Admin;
use moefed_protocol::api::RoundInfo;
use moefed_protocol::evaluation::{EvaluationPage, EvaluationQuery, MAX_REPORT_AGE};
use moefed_protocol::{Ancestry, TimelineId, Version};

use self::mlflow::MlflowRun;
use self::tensorboard::EventDirectory;
use crate::exit::{ExitStatus, get_exit_status};

const POLLS_PER_ROUND: u32 = 30;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);

/// Values by step and then by name.
type Points = BTreeMap<(u64, String), f64>;

#[derive(clap::Args)]
pub struct TrackingOptions {
    /// Keep running, and print or write each new mean; it waits through outages
    #[arg(long, conflicts_with_all = ["json", "version", "to_version", "by_site"])]
    follow: bool,
    /// Write the means as a run in this TensorBoard log directory
    #[arg(long, value_name = "DIR", conflicts_with_all = ["json", "version", "by_site"])]
    tensorboard: Option<PathBuf>,
    /// Write the means as a run on this MLflow server; MLFLOW_TRACKING_TOKEN, or _USERNAME and _PASSWORD, authenticate
    #[arg(long, value_name = "URL", conflicts_with_all = ["json", "version", "by_site"])]
    mlflow: Option<http::Uri>,
    #[arg(long, value_name = "NAME", env = "MLFLOW_EXPERIMENT_NAME", default_value = "moefed")]
    mlflow_experiment: String,
}

/// One study in a tracker.
struct Run {
    name: String,
    /// Tells apart studies of one name.
    study_id: TimelineId,
}

/// Counts the rounds that have led to `version`, because a restore or a next study skips about 10^12 version numbers.
fn compute_step(ancestry: &Ancestry, version: Version) -> u64 {
    let earlier_timelines =
        ancestry.ancestors.iter().map(|it| (it.timeline.initial_version, it.last_version.get_next()));
    let ranges = earlier_timelines.chain([(ancestry.current.initial_version, version)]);
    ranges.map(|(start, end)| end.min(version).0.saturating_sub(start.0)).sum()
}

/// Yields each mean, and each selected site's value as `sites/SITE/METRIC`.
fn iterate_values(page: &EvaluationPage) -> impl Iterator<Item = ((Version, String), f64)> {
    page.versions.iter().flat_map(|evaluation| {
        let means = evaluation.means.iter().map(|(name, mean)| (name.clone(), mean.mean));
        let site_values = evaluation.sites.iter().flat_map(|(site, metrics)| {
            metrics.iter().map(move |(name, metric)| (format!("sites/{site}/{name}"), metric.value))
        });
        means.chain(site_values).map(|(name, value)| ((evaluation.version, name), value))
    })
}

/// The copy of one timeline.
struct Follower {
    ancestry: Ancestry,
    query: EvaluationQuery,
    previous_values: Option<BTreeMap<(Version, String), f64>>,
    points: Points,
    tensorboard: Option<EventDirectory>,
    mlflow: Option<MlflowRun>,
}

impl Follower {
    fn open(options: &TrackingOptions, study: &str, round: &RoundInfo, query: EvaluationQuery) -> Result<Self> {
        let ancestry = round.get_ancestry();
        let create_run = || Run { name: study.into(), study_id: ancestry.get_root().id };
        let open_mlflow = |url| MlflowRun::new(url, &options.mlflow_experiment, create_run(), &round.settings);
        Ok(Self {
            tensorboard: options.tensorboard.as_ref().map(|it| EventDirectory::open(it, &create_run())).transpose()?,
            mlflow: options.mlflow.as_ref().map(open_mlflow).transpose()?,
            ancestry,
            query,
            previous_values: None,
            points: Points::new(),
        })
    }

    /// A mean changes with each site's report. It is taken once two polls agree on it or it is final, and is replaced
    /// if a late report changes it again.
    async fn fetch_points(&mut self, client: &Admin, round: &RoundInfo) -> Result<()> {
        let values = BTreeMap::from_iter(iterate_values(&client.list_evaluations(self.query.clone()).await?));
        let min_open_version = Version(round.version.0.saturating_sub(MAX_REPORT_AGE));
        for (key @ (version, name), value) in &values {
            let is_stable = self.previous_values.as_ref().is_none_or(|previous| previous.get(key) == Some(value));
            if (is_stable || *version < min_open_version || round.is_read_only)
                && self.points.insert((compute_step(&self.ancestry, *version), name.clone()), *value) != Some(*value)
            {
                crate::context::print_line(&format!("{version},{name},{value:?}"))?;
            }
        }
        self.query.from_version = self.query.from_version.max(Some(min_open_version));
        self.previous_values = Some(values);
        Ok(())
    }

    async fn write_points(&mut self) -> Result<()> {
        self.tensorboard.iter_mut().try_for_each(|directory| directory.write_points(&self.points))?;
        let Some(run) = &mut self.mlflow else { return Ok(()) };
        run.write_points(&self.points).await
    }
}

impl TrackingOptions {
    pub fn is_active(&self) -> bool {
        self.follow || self.tensorboard.is_some() || self.mlflow.is_some()
    }

    /// With `--follow`, it returns only once the study is finished and backed up, or for an error that a retry repeats.
    pub async fn copy_metrics(&self, client: &Admin, query: &EvaluationQuery) -> Result<()> {
        let (mut current, mut interval) = (None::<Follower>, MIN_POLL_INTERVAL);
        loop {
            let poll = async {
                let round = client.get_round().await?;
                interval = (round.get_duration() / POLLS_PER_ROUND).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
                if current.is_none() {
                    crate::context::print_line("version,metric,value")?;
                }
                current.take_if(|follower| follower.ancestry != round.get_ancestry());
                let follower = match &mut current {
                    Some(follower) => follower,
                    None => current.insert(Follower::open(self, client.get_study_name(), &round, query.clone())?),
                };
                follower.fetch_points(client, &round).await?;
                follower.write_points().await.map(|()| round.is_read_only)
            };
            match poll.await {
                Ok(false) if self.follow => {}
                Err(error) if self.follow && get_exit_status(&error) == ExitStatus::Unavailable => {
                    tracing::warn!("retrying: {error:#}");
                }
                result => return result.map(drop),
            }
            tokio::time::sleep(interval).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_begin_at_zero_and_continue_after_a_restore() {
        let restores = [(Version(5000), Version(1007)), (Version(9000), Version(5001))].into();
        let ancestry = Ancestry::new(Version(1000), &restores, &BTreeMap::new());
        let steps = [1000, 1007, 5000, 5001, 9000, 9003].map(|version| compute_step(&ancestry, Version(version)));
        assert_eq!(steps, [0, 7, 8, 9, 10, 13]);
    }
}
