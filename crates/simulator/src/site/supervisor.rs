//! Starts site processes, passes on their events, and restarts those that crash as scripted.
//!
//! Dropping a [`SiteGroup`], or the future that runs it, kills its processes and waits for them.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use moefed_client::load_site_config;
use moefed_protocol::Encoding;
use moefed_protocol::api::WeightsFormat;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{ChildStdin, ChildStdout};

use super::SitePlan;
use crate::history::{Event, SiteEvent};
use crate::share::Share;
use crate::workload::Workload;
use crate::zones::RemoteNodes;

#[derive(Clone, Debug)]
pub struct SiteOptions {
    /// The `moefed` executable.
    pub binary: PathBuf,
    pub encoding: Encoding,
    pub weights_format: WeightsFormat,
    /// How long a request may make no progress, and a round may overrun, before the run fails.
    pub timeout: Duration,
}

/// Owns the child processes, by site.
struct Launcher {
    binary: PathBuf,
    children: Mutex<BTreeMap<usize, Child>>,
}

impl Drop for Launcher {
    /// Signals all processes before it waits for any, because the running ones would delay each exit.
    fn drop(&mut self) {
        // Both calls fail only if the process has already been waited for.
        self.children.get_mut().values_mut().for_each(|child| _ = child.kill());
        self.children.get_mut().values_mut().for_each(|child| _ = child.wait());
    }
}

struct SitePipes {
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

impl Launcher {
    /// Returns once the site has reached the cluster.
    async fn start_site(&self, site: usize, plan: &SitePlan) -> anyhow::Result<SitePipes> {
        let mut command = Command::new(&self.binary);
        // In its own process group, a site does not receive the terminal's SIGINT before the supervisor does.
        command.args(["simulate", "site-process"]).stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        command.envs(moefed_platform::https::build_no_proxy_variable());
        let mut child = command.spawn().with_context(|| format!("cannot run {}", self.binary.display()))?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("stdin and stdout are piped");
        self.children.lock().insert(site, child);
        let mut input = ChildStdin::from_std(input)?;
        let mut output = BufReader::new(ChildStdout::from_std(output)?).lines();
        input.write_all((serde_json::to_string(plan)? + "\n").as_bytes()).await?;
        ensure!(output.next_line().await?.is_some(), "the process of {} failed to start", plan.config_path.display());
        Ok(SitePipes { input, output })
    }

    async fn wait_for_exit(&self, site: usize) -> anyhow::Result<ExitStatus> {
        let mut child = self.children.lock().remove(&site).expect("the site was started");
        Ok(tokio::task::spawn_blocking(move || child.wait()).await??)
    }
}

/// Keeps the patients' budgets, without which a private site must not continue.
fn remove_site_state(directory: &Path) -> std::io::Result<()> {
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            std::fs::remove_dir_all(path)?;
        } else if !path.ends_with("patient-budgets") {
            std::fs::remove_file(path)?;
        }
    }
    Ok(())
}

pub(crate) struct SiteGroup {
    launcher: Launcher,
    sites: Vec<(SitePlan, SitePipes)>,
}

impl SiteGroup {
    /// Starts the sites in `share`. They wait for [`Self::run`].
    pub async fn start(
        workload: &Workload,
        share: Share,
        options: &SiteOptions,
        get_config_path: impl Fn(usize) -> PathBuf,
        list_remote_nodes: impl Fn(usize) -> RemoteNodes,
    ) -> anyhow::Result<Self> {
        let launcher = Launcher { binary: options.binary.clone(), children: Mutex::default() };
        let mut submissions = vec![Vec::new(); workload.sites.len()];
        for (round, submission) in workload.iterate_submissions().filter(|(_, entry)| share.contains(entry.site)) {
            submissions[submission.site].push((round, submission.clone()));
        }
        let sites = submissions.into_iter().enumerate().filter(|(_, submissions)| !submissions.is_empty());
        let sites = sites.map(async |(site, submissions)| {
            let plan = SitePlan {
                config_path: get_config_path(site),
                seed: workload.seed,
                is_private: workload.private,
                model: workload.model,
                round_seconds: workload.round_seconds,
                link: workload.sites[site],
                remote_nodes: list_remote_nodes(site),
                encoding: options.encoding,
                weights_format: options.weights_format,
                timeout: options.timeout,
                submissions,
                is_resuming: false,
                has_crashed: false,
            };
            let state_directory = load_site_config(&plan.config_path)?.state_directory;
            let loses_state = plan.submissions.iter().any(|(_, it)| it.crash.is_some_and(|crash| crash.lose_state));
            ensure!(
                !(loses_state && std::fs::read_dir(&state_directory).is_ok_and(|mut entries| entries.next().is_some())),
                "a scripted crash would delete {}, which is not empty: use a new kit",
                state_directory.display()
            );
            launcher.start_site(site, &plan).await.map(|pipes| (plan, pipes))
        });
        let sites = try_join_all(sites).await?;
        Ok(Self { launcher, sites })
    }

    /// Runs every site's submissions. It fails as soon as one site fails.
    pub async fn run(self, record_event: impl Fn(&Event) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let sites =
            self.sites.into_iter().map(|(plan, pipes)| supervise_site(&self.launcher, plan, pipes, &record_event));
        try_join_all(sites).await.map(drop)
    }
}

async fn supervise_site(
    launcher: &Launcher,
    mut plan: SitePlan,
    mut pipes: SitePipes,
    record_event: &impl Fn(&Event) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    pipes.input.write_all(b"\n").await?;
    while let Some((round, submission)) = plan.submissions.first_mut() {
        let site = submission.site;
        let Some(line) = pipes.output.next_line().await? else {
            bail!("the process of site {site} ended in round {round}: {}", launcher.wait_for_exit(site).await?);
        };
        let event = serde_json::from_str(&line).with_context(|| format!("invalid event from site {site}"))?;
        record_event(&event)?;
        match event {
            Event::Site(_, SiteEvent::Decided(_)) => _ = plan.submissions.remove(0),
            Event::Site(_, SiteEvent::Failed { message }) => bail!("site {site} failed in round {round}: {message}"),
            Event::Site(_, SiteEvent::Crashed { .. }) => {
                let crash = submission.crash.take().context("a site crashed without a scripted crash")?;
                (submission.train_seconds, submission.finish_before_close_seconds) = (None, None);
                (plan.is_resuming, plan.has_crashed) = (!crash.lose_state, true);
                launcher.wait_for_exit(site).await?;
                if crash.lose_state {
                    let directory = load_site_config(&plan.config_path)?.state_directory;
                    tokio::task::spawn_blocking(move || remove_site_state(&directory)).await??;
                }
                tokio::time::sleep(Duration::from_secs_f64(crash.restart_seconds)).await;
                pipes = launcher.start_site(site, &plan).await?;
                pipes.input.write_all(b"\n").await?;
            }
            _ => {}
        }
    }
    Ok(())
}
