//! Starts site processes, passes on their events, and restarts those that crash as scripted.
//!
//! Dropping a [`SiteGroup`], or the future that runs it, kills its processes and waits for them.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use moefed_protocol::Encoding;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{ChildStdin, ChildStdout};

use super::SitePlan;
use super::process::load_site_config;
use crate::history::{Event, SiteEvent};
use crate::share::Share;
use crate::workload::Workload;

#[derive(Clone, Debug)]
pub struct SiteOptions {
    /// The `moefed` executable.
    pub binary: PathBuf,
    pub encoding: Encoding,
    /// How long a request may make no progress, and a round may overrun, before the run fails.
    pub timeout: Duration,
}

struct KillOnDrop(Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        // Both fail only if the process has already been waited for.
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

struct SiteProcess {
    child: KillOnDrop,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

impl SiteProcess {
    /// Returns once the site has reached the cluster.
    async fn start(binary: &Path, plan: &SitePlan) -> anyhow::Result<Self> {
        let mut command = Command::new(binary);
        // In its own process group, a site does not receive the terminal's SIGINT before the supervisor does.
        command.args(["simulate", "site-process"]).stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        let mut child = KillOnDrop(command.spawn().with_context(|| format!("cannot run {}", binary.display()))?);
        let mut input = ChildStdin::from_std(child.0.stdin.take().expect("stdin is piped"))?;
        let mut output =
            BufReader::new(ChildStdout::from_std(child.0.stdout.take().expect("stdout is piped"))?).lines();
        input.write_all((serde_json::to_string(plan)? + "\n").as_bytes()).await?;
        ensure!(output.next_line().await?.is_some(), "the process of {} failed to start", plan.config_path.display());
        Ok(Self { child, input, output })
    }
}

pub(crate) struct SiteGroup {
    binary: PathBuf,
    sites: Vec<(SitePlan, SiteProcess)>,
}

impl SiteGroup {
    /// Starts the sites in `share`. They wait for [`Self::run`].
    pub async fn start(
        workload: &Workload,
        share: Share,
        options: &SiteOptions,
        get_config_path: impl Fn(usize) -> PathBuf,
    ) -> anyhow::Result<Self> {
        let mut submissions = vec![Vec::new(); workload.sites.len()];
        for (round, submission) in workload.iterate_submissions().filter(|(_, entry)| share.contains(entry.site)) {
            submissions[submission.site].push((round, submission.clone()));
        }
        let sites = submissions.into_iter().enumerate().filter(|(_, submissions)| !submissions.is_empty());
        let sites = sites.map(|(site, submissions)| {
            let plan = SitePlan {
                config_path: get_config_path(site),
                seed: workload.seed,
                expert_bytes: workload.model.expert_bytes,
                link: workload.sites[site],
                encoding: options.encoding,
                timeout: options.timeout,
                submissions,
                is_resuming: false,
            };
            async move { SiteProcess::start(&options.binary, &plan).await.map(|process| (plan, process)) }
        });
        Ok(Self { binary: options.binary.clone(), sites: try_join_all(sites).await? })
    }

    /// Runs every site's submissions. It fails as soon as one site fails.
    pub async fn run(self, record_event: impl Fn(&Event) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let sites =
            self.sites.into_iter().map(|(plan, process)| supervise_site(&self.binary, plan, process, &record_event));
        try_join_all(sites).await.map(drop)
    }
}

async fn supervise_site(
    binary: &Path,
    mut plan: SitePlan,
    mut process: SiteProcess,
    record_event: &impl Fn(&Event) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    process.input.write_all(b"\n").await?;
    while let Some((round, submission)) = plan.submissions.first_mut() {
        let site = submission.site;
        let Some(line) = process.output.next_line().await? else {
            bail!("the process of site {site} ended in round {round}: {}", process.child.0.wait()?);
        };
        let event = serde_json::from_str(&line).with_context(|| format!("invalid event from site {site}"))?;
        record_event(&event)?;
        match event {
            Event::Site(_, SiteEvent::Decided(_)) => _ = plan.submissions.remove(0),
            Event::Site(_, SiteEvent::Failed { message }) => bail!("site {site} failed in round {round}: {message}"),
            Event::Site(_, SiteEvent::Crashed { .. }) => {
                let crash = submission.crash.take().context("a site crashed without a scripted crash")?;
                (submission.train_seconds, submission.finish_before_close_seconds) = (None, None);
                plan.is_resuming = !crash.lose_state;
                drop(process);
                if crash.lose_state {
                    tokio::fs::remove_dir_all(load_site_config(&plan.config_path)?.state_directory).await?;
                }
                tokio::time::sleep(Duration::from_secs_f64(crash.restart_seconds)).await;
                process = SiteProcess::start(binary, &plan).await?;
                process.input.write_all(b"\n").await?;
            }
            _ => {}
        }
    }
    // Waiting for a process blocks, and the other sites' events must not wait for it.
    Ok(tokio::task::spawn_blocking(move || drop(process)).await?)
}
