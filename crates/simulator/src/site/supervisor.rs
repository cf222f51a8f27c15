//! Starts site processes, passes on their events, and restarts those that crash as scripted.
//!
//! Dropping a [`SiteGroup`], or the future that runs it, kills its processes and waits for them.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use moefed_client::load_site_config;
use moefed_platform::process::get_core_count;
use moefed_protocol::Encoding;
use moefed_protocol::api::WeightsFormat;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{ChildStdin, ChildStdout};

use super::SitePlan;
use crate::history::{Event, SiteEvent, SubmissionKey};
use crate::share::Share;
use crate::workload::Workload;
use crate::zones::RemoteNodes;

/// By default, more sites on one machine share one process for each core.
const MAX_UNSHARED_SITE_COUNT: usize = 500;

#[derive(Clone, Debug)]
pub struct SiteOptions {
    /// The `moefed` executable.
    pub binary: PathBuf,
    pub encoding: Encoding,
    pub weights_format: WeightsFormat,
    /// How long a request may make no progress, and a round may overrun, before the run fails.
    pub timeout: Duration,
    /// Further sites share these processes. A site with a scripted crash has an additional one.
    pub max_process_count: Option<NonZeroUsize>,
}

/// Owns the child processes, by index.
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
    /// Returns once all its sites have reached the cluster.
    async fn start_process(&self, index: usize, plans: &BTreeMap<usize, SitePlan>) -> anyhow::Result<SitePipes> {
        let mut command = Command::new(&self.binary);
        // In its own process group, a site does not receive the terminal's SIGINT before the supervisor does.
        command.args(["simulate", "site-process"]).stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        command.envs(moefed_platform::https::build_no_proxy_variable());
        let mut child = command.spawn().with_context(|| format!("cannot run {}", self.binary.display()))?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("stdin and stdout are piped");
        self.children.lock().insert(index, child);
        let mut input = ChildStdin::from_std(input)?;
        let mut output = BufReader::new(ChildStdout::from_std(output)?).lines();
        input.write_all((serde_json::to_string(&Vec::from_iter(plans.values()))? + "\n").as_bytes()).await?;
        ensure!(output.next_line().await?.is_some(), "the process of sites {:?} failed to start", plans.keys());
        Ok(SitePipes { input, output })
    }

    async fn wait_for_exit(&self, index: usize) -> anyhow::Result<ExitStatus> {
        let mut child = self.children.lock().remove(&index).expect("the process was started");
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
    /// The plans of each process, by site.
    processes: Vec<(BTreeMap<usize, SitePlan>, SitePipes)>,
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
        let sites = Vec::from_iter(sites);
        let default_count = if sites.len() <= MAX_UNSHARED_SITE_COUNT { sites.len() } else { get_core_count() };
        let process_count = options.max_process_count.map_or(default_count, NonZeroUsize::get);
        let mut plans_by_process = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (position, (site, submissions)) in sites.into_iter().enumerate() {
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
            let state_directory = load_site_config(&plan.config_path)?.get_study_directory();
            let loses_state = plan.submissions.iter().any(|(_, it)| it.crash.is_some_and(|crash| crash.lose_state));
            ensure!(
                !(loses_state && std::fs::read_dir(&state_directory).is_ok_and(|mut entries| entries.next().is_some())),
                "a scripted crash would delete {}, which is not empty: use a new kit",
                state_directory.display()
            );
            let has_crash = plan.submissions.iter().any(|(_, submission)| submission.crash.is_some());
            let process_key = (has_crash, if has_crash { position } else { position % process_count });
            plans_by_process.entry(process_key).or_default().insert(site, plan);
        }
        let processes = plans_by_process.into_values().enumerate();
        let processes = processes
            .map(async |(index, plans)| launcher.start_process(index, &plans).await.map(|pipes| (plans, pipes)));
        let processes = try_join_all(processes).await?;
        Ok(Self { launcher, processes })
    }

    /// Runs every site's submissions, until they are published. It fails as soon as one site fails.
    pub async fn run(self, record_event: impl Fn(&Event) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let processes = self.processes.into_iter().enumerate();
        let processes = processes
            .map(|(index, (plans, pipes))| supervise_process(&self.launcher, index, plans, pipes, &record_event));
        try_join_all(processes).await.map(drop)
    }
}

async fn supervise_process(
    launcher: &Launcher,
    index: usize,
    mut plans: BTreeMap<usize, SitePlan>,
    mut pipes: SitePipes,
    record_event: &impl Fn(&Event) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    pipes.input.write_all(b"\n").await?;
    while let Some(line) = pipes.output.next_line().await? {
        let event =
            serde_json::from_str(&line).with_context(|| format!("invalid event from sites {:?}", plans.keys()))?;
        record_event(&event)?;
        let Event::Site(SubmissionKey { round, site }, event) = event else { continue };
        let plan = plans.get_mut(&site).with_context(|| format!("unexpected event from site {site}"))?;
        match event {
            SiteEvent::Decided(_) => _ = plan.submissions.remove(0),
            SiteEvent::Failed { message } => bail!("site {site} failed in round {round}: {message}"),
            SiteEvent::Crashed { .. } => {
                let (_, submission) = &mut plan.submissions[0];
                let crash = submission.crash.take().context("a site crashed without a scripted crash")?;
                (submission.train_seconds, submission.finish_before_close_seconds) = (None, None);
                (plan.is_resuming, plan.has_crashed) = (!crash.lose_state, true);
                launcher.wait_for_exit(index).await?;
                if crash.lose_state {
                    let directory = load_site_config(&plan.config_path)?.get_study_directory();
                    tokio::task::spawn_blocking(move || remove_site_state(&directory)).await??;
                }
                tokio::time::sleep(Duration::from_secs_f64(crash.restart_seconds)).await;
                pipes = launcher.start_process(index, &plans).await?;
                pipes.input.write_all(b"\n").await?;
            }
            _ => {}
        }
    }
    if let Some((round, submission)) = plans.values().find_map(|plan| plan.submissions.first()) {
        let (site, status) = (submission.site, launcher.wait_for_exit(index).await?);
        bail!("the process of site {site} ended in round {round}: {status}");
    }
    Ok(())
}
