//! `moefed run`: a whole study on this machine.

mod local_package;
mod rounds;
mod site_processes;
mod summary;

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result};
use moefed_client::{Admin, load_site_config};
use moefed_protocol::Version;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::evaluation::EvaluationQuery;
use moefed_protocol::privacy::PrivacyMode;
use moefed_provision::LocalCluster;
use moefed_provision::local_cluster::list_site_config_paths;
use serde_json::json;

use self::local_package::LocalPackage;
use self::rounds::{follow_rounds, publish_outdated_round, wait_for_sites};
use self::site_processes::SiteProcesses;
use self::summary::{RunSummary, TokenTally};
use super::local_cluster::{ClusterOptions, describe_dashboard, log_node_exits};
use super::metrics::{format_site_table, format_table};
use super::model::VersionSelector;
use super::site::LinkOptions;
use crate::context::Context;
use crate::exit::{ExitStatus, create_error};
use crate::export::{check_export_path, describe_export, export_version};
use crate::shutdown::run_until_signal;

/// Run a study on this machine: a cluster, and a package or your command once for each site
///
/// A package runs as at a hospital, in the sandbox of `moefed site agent`.
/// Each command gets MOEFED_SITE_CONFIG, MOEFED_SITE_INDEX and MOEFED_SITE_COUNT. A round closes at its deadline, or as
/// soon as every site has submitted. If a site fails, everything stops.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  moefed run my-study --sites 20 --rounds 5\n  moefed run --model model.safetensors --sites 20 --rounds 5 -- python train.py"
)]
pub struct RunCommand {
    /// A study's package: study.toml and the code
    #[arg(value_name = "DIRECTORY", conflicts_with = "command")]
    package_directory: Option<PathBuf>,
    /// Each site's data set, with {site} for its name, such as data/{site} [default: the package's synthetic patients]
    #[arg(long, value_name = "PATH", conflicts_with = "command")]
    dataset: Option<PathBuf>,
    /// Stop after this many rounds [default: when every site has exited]
    #[arg(long = "rounds", value_parser = clap::value_parser!(u32).range(1..))]
    round_count: Option<u32>,
    /// Keeps the cluster; an existing one continues [default: moefed-runs/DATE-TIME]
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Export the best version, or without --best-metric the last, as `model export` does
    #[arg(long, value_name = "FILE|DIR")]
    output: Option<PathBuf>,
    /// Keep the cluster and its dashboard running after the last round, until Ctrl-C
    #[arg(long)]
    keep_running: bool,
    /// How long the sites may run after the last round, as for a final evaluation. Differential sites get one more round
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = humantime::parse_duration)]
    exit_timeout: Duration,
    /// Fail if no version is published for this long [default: three round durations and at least 5m, or 20s after
    /// every site has withheld its training]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    round_timeout: Option<Duration>,
    /// The program of one site, and its arguments
    #[arg(last = true, required_unless_present = "package_directory")]
    command: Vec<OsString>,
    #[command(flatten)]
    link: LinkOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl RunCommand {
    pub async fn run(mut self, context: &Context) -> Result<ExitStatus> {
        let read_package = |directory| LocalPackage::read(directory, self.dataset.as_deref());
        let package = self.package_directory.as_deref().map(read_package).transpose()?;
        if let Some(package) = &package {
            package.apply_model_defaults(&mut self.cluster)?;
            let arguments = ["site", "agent", "--local-run"].map(OsString::from);
            self.command = [std::env::current_exe()?.into()].into_iter().chain(arguments).collect();
        }
        let cluster = run_until_signal(self.run_study(context, package.as_ref())).await?.context("interrupted")?;
        if self.keep_running {
            eprintln!("{} Ctrl-C stops the cluster.", describe_dashboard(&cluster.get_admin_config_path())?);
            run_until_signal(std::future::pending::<Result<()>>()).await?;
        }
        Ok(ExitStatus::Success)
    }

    async fn run_study(&self, context: &Context, package: Option<&LocalPackage>) -> Result<LocalCluster> {
        let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string().replace(':', "-");
        let directory = self.data_directory.clone().unwrap_or_else(|| ["moefed-runs", &time].iter().collect());
        // The cluster's start creates its directory, which may receive the output.
        if let Some(output) = self.output.as_deref().filter(|it| directory.exists() || it.parent() != Some(&directory))
        {
            check_export_path(output)?;
        }
        let cluster = self.cluster.start_cluster(&directory, context).await?;
        eprintln!(
            "The cluster is in {}. {}",
            directory.display(),
            describe_dashboard(&cluster.get_admin_config_path())?
        );
        let admin = cluster.connect_admin()?;
        let (version, summary) = tokio::select! {
            result = self.run_sites(&directory, &admin, package) => result,
            never = log_node_exits(&cluster) => never,
        }?;
        let mut metrics = admin.list_evaluations(EvaluationQuery { all_sites: true, ..Default::default() }).await?;
        if !metrics.versions.is_empty() {
            eprintln!("{}", format_site_table(&metrics));
        }
        metrics.versions.iter_mut().for_each(|evaluation| evaluation.sites.clear());
        let describe_failure =
            || format!("nothing is exported, and the trained cluster remains in {}", directory.display());
        let exported_version = match self.cluster.has_best_metric()? {
            true => VersionSelector::Best.resolve_version(&admin).await.with_context(describe_failure)?,
            false => version,
        };
        if let Some(output) = &self.output {
            let models = export_version(&admin, exported_version, output, &Default::default()).await;
            eprintln!("{}", describe_export(exported_version, &models.with_context(describe_failure)?));
        }
        let result = json!({"version": version, "metrics": metrics, "summary": summary, "admin_config": cluster.get_admin_config_path()});
        context.print_result(&result, || format_table(&metrics))?;
        eprintln!("{summary}");
        Ok(cluster)
    }

    /// Returns the last version. Rounds are then paused, so that no further submission is published.
    async fn run_sites(
        &self,
        directory: &Path,
        admin: &Admin,
        package: Option<&LocalPackage>,
    ) -> Result<(Version, RunSummary)> {
        let config_paths = list_site_config_paths(&std::path::absolute(directory)?);
        if config_paths.is_empty() {
            return Err(create_error(ExitStatus::BadInput, "the cluster has no site; --sites must be at least 1"));
        }
        admin.execute(AdminAction::ResumeRounds).await?;
        publish_outdated_round(admin).await?;
        if let Some(package) = package {
            package.deploy_package(admin, directory, &config_paths).await?;
        }
        let first_version = admin.get_round().await?.version;
        let last_version = self.round_count.map(|count| Version(first_version.0 + u64::from(count)));
        let environment = [
            last_version.map(|version| ("MOEFED_LAST_VERSION", version.to_string())),
            self.link.uplink_mbps.map(|rate| ("MOEFED_UPLINK_MBPS", rate.to_string())),
            self.link.downlink_mbps.map(|rate| ("MOEFED_DOWNLINK_MBPS", rate.to_string())),
        ];
        let environment: Vec<_> = environment.into_iter().flatten().collect();
        let configs = config_paths.iter().map(|path| load_site_config(path)).collect::<Result<_, _>>()?;
        let mut tally = TokenTally::new(configs)?;
        let sites = SiteProcesses::start(&self.command, &config_paths, &environment)?;
        follow_rounds(admin, &sites, last_version, self.round_timeout, &mut tally).await?;
        admin.execute(AdminAction::PauseRounds).await?;
        self.wait_for_evaluations(admin, &sites).await?;
        Ok((admin.get_round().await?.version, tally.summarize(&*admin.get_layout().await?)?))
    }

    /// A differential site holds each evaluation's charged metrics for half a round. It therefore gets a round beyond
    /// `exit_timeout`, which starts again at each charge.
    async fn wait_for_evaluations(&self, admin: &Admin, sites: &SiteProcesses) -> Result<()> {
        loop {
            let status = admin.get_status_summary().await?;
            if status.site_privacy.values().all(|privacy| privacy.mode != PrivacyMode::Differential) {
                return wait_for_sites(admin, sites, self.exit_timeout).await;
            }
            let timeout = self.exit_timeout.saturating_add(status.settings.round_duration);
            let wait_for_charge = async {
                while admin.get_status_summary().await?.site_privacy == status.site_privacy {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                anyhow::Ok(())
            };
            tokio::select! {
                result = wait_for_sites(admin, sites, timeout) => return result,
                result = wait_for_charge => result?,
            }
        }
    }
}
