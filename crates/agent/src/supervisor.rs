//! Takes one approved package to its data set, and keeps it running.
//!
//! Invariants:
//! - A program gets the data set only after it has completed a round on the synthetic patients in the same environment.
//! - No text of a run with the data set is reported. In differential mode its end changes no state, and causes no
//!   request and no restart, before the round's deadline.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use moefed_package::FailureLogs;
use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, OsFileSystem};
use moefed_protocol::Hash;
use moefed_protocol::api::RoundInfo;
use moefed_protocol::privacy::PrivacyMode;
use moefed_protocol::site_state::AgentState;
use moefed_record::{decode_record, encode_record};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::broker::{Activity, RoundClock};
use crate::environment::Environment;
use crate::output::Output;
use crate::program::{Program, ProgramEnd};
use crate::study::{ApprovedPackage, Study, describe_error};
use crate::{STUDY_LIST_INTERVAL, retry_until_success};

const PROGRESS_FILE: &str = "progress";
const PROGRESS_FORMAT: u32 = 1;
const MIN_RESTART_DELAY: Duration = Duration::from_secs(1);
const MIN_INSTALLATION_RETRY_DELAY: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(900);

/// What a restart of the agent must not repeat.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    study_identity: String,
    package_hash: Option<Hash>,
    /// The key of the environment in which the synthetic run passed.
    tested_environment: Option<Hash>,
    exit: Option<ExitCause>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum ExitCause {
    /// The program runs again if the study is resumed.
    StudyFinished,
    /// Running it again would spend more than its author meant to.
    ProgramCompleted,
}

pub(crate) enum SupervisorEnd {
    /// The package, its approval or the study has changed.
    Replaced,
    /// Only in a local run.
    Exited,
}

pub(crate) struct Supervisor<'a> {
    study: &'a Study,
    approved: &'a ApprovedPackage,
    /// That of the run on the data set, until its end may be reported.
    activity: parking_lot::Mutex<Option<watch::Sender<Activity>>>,
    is_draining: AtomicBool,
}

impl<'a> Supervisor<'a> {
    pub fn new(study: &'a Study, approved: &'a ApprovedPackage) -> Self {
        Self { study, approved, activity: Default::default(), is_draining: false.into() }
    }

    /// Gives the program no further round. Returns whether it may be stopped, `elapsed` after the first call.
    pub fn drain_program(&self, elapsed: Duration) -> bool {
        self.is_draining.store(true, Ordering::Relaxed);
        self.activity.lock().as_ref().is_none_or(|activity| {
            activity.send_modify(|activity| activity.is_draining = true);
            let Activity { is_holding, clock, .. } = *activity.borrow();
            !is_holding && elapsed >= clock.duration
        })
    }

    fn set_state(&self, state: AgentState) {
        self.study.set_state(self.approved.package.get_hash(), state);
    }

    async fn fetch_round(&self) -> RoundInfo {
        retry_until_success("fetch the round", || self.study.client.get_round()).await
    }

    fn read_progress(&self) -> Result<Progress> {
        let path = self.study.config.get_agent_study_directory().join(PROGRESS_FILE);
        let stored: Option<Progress> = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            result => decode_record(PROGRESS_FORMAT, &result.with_context(|| format!("cannot read {path:?}"))?).ok(),
        };
        let (study_identity, package_hash) =
            (self.approved.study_identity.clone(), Some(self.approved.package.get_hash()));
        let current = stored.filter(|it| (&it.study_identity, it.package_hash) == (&study_identity, package_hash));
        Ok(current.unwrap_or(Progress { study_identity, package_hash, ..Progress::default() }))
    }

    async fn write_progress(&self, progress: &Progress) -> Result<()> {
        let (path, record) = (
            self.study.config.get_agent_study_directory().join(PROGRESS_FILE),
            encode_record(PROGRESS_FORMAT, progress),
        );
        run_blocking(move || {
            OsFileSystem.write_file_atomically(&path, &record).with_context(|| format!("cannot write {path:?}"))
        })
        .await
    }

    fn find_dataset(&self) -> Result<PathBuf> {
        let name = &self.approved.package.get_spec().dataset;
        let path = self.study.config.agent.datasets.get(name);
        let path = path.with_context(|| format!("the kit's [agent.datasets] has no data set {name:?}"))?;
        ensure!(path.exists(), "the path of the kit's data set {name:?} does not exist, or is not accessible");
        Ok(path.clone())
    }

    /// Returns an error only in a local run.
    pub async fn supervise_package(&self) -> Result<SupervisorEnd> {
        let hash = self.approved.package.get_hash();
        tracing::info!(max_epsilon = self.approved.max_epsilon, "starting package {hash}");
        self.set_state(AgentState::Installing);
        let mut retry_delay = MIN_INSTALLATION_RETRY_DELAY;
        loop {
            let (state, error) = match self.install_package().await {
                Err(error) => (AgentState::InstallationFailed(describe_error(&error)), error),
                Ok((program, dataset, mut progress)) => match self.test_program(&program, &mut progress).await {
                    Err(error) => (AgentState::SyntheticRunFailed(describe_error(&error)), error),
                    Ok(ProgramEnd::Replaced) => return Ok(SupervisorEnd::Replaced),
                    Ok(ProgramEnd::Completed) => return self.train_on_dataset(&program, &dataset, progress).await,
                },
            };
            self.set_state(state);
            if self.study.kit.options.is_local_run {
                return Err(error);
            }
            tracing::warn!("package {hash} has failed, and is retried in {retry_delay:?}: {error:#}");
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
    }

    async fn install_package(&self) -> Result<(Program<'a>, PathBuf, Progress)> {
        let dataset = self.find_dataset()?;
        let environment = Environment::prepare(&self.study.kit, &self.approved.package).await?;
        let program = Program::install(self.study, self.approved, environment).await?;
        Ok((program, dataset, self.read_progress()?))
    }

    async fn test_program(&self, program: &Program<'_>, progress: &mut Progress) -> Result<ProgramEnd> {
        let environment_key = Some(program.environment.key);
        if progress.tested_environment == environment_key {
            return Ok(ProgramEnd::Completed);
        }
        let activity = watch::Sender::new(Activity::new(RoundClock::new(&self.fetch_round().await)));
        let mut output = Output::default();
        match program.run_on_synthetic_patients(activity, &mut output).await {
            Err(error) => bail!("{}\nOn the synthetic patients, {error:#}", output.get_tail().trim_end()),
            Ok(ProgramEnd::Replaced) => Ok(ProgramEnd::Replaced),
            Ok(ProgramEnd::Completed) => {
                tracing::info!("the package has completed a round on its synthetic patients");
                progress.tested_environment = environment_key;
                self.write_progress(progress).await.map(|()| ProgramEnd::Completed)
            }
        }
    }

    async fn train_on_dataset(
        &self,
        program: &Program<'_>,
        dataset: &Path,
        mut progress: Progress,
    ) -> Result<SupervisorEnd> {
        let is_local_run = self.study.kit.options.is_local_run;
        let is_differential = self.study.config.privacy.get_mode() == PrivacyMode::Differential;
        let mut restart_delay = MIN_RESTART_DELAY;
        self.set_state(AgentState::Ready);
        loop {
            self.wait_while_exited(progress.exit.take().filter(|_| !is_local_run)).await;
            let first_clock = RoundClock::new(&self.fetch_round().await);
            let activity = watch::Sender::new(Activity::new(first_clock));
            if self.is_draining.load(Ordering::Relaxed) {
                return Ok(SupervisorEnd::Replaced);
            }
            *self.activity.lock() = Some(activity.clone());
            let result = self.run_program(program, dataset, &activity).await;
            let Activity { clock, step_count, .. } = *activity.borrow();
            match result {
                Ok(ProgramEnd::Replaced) => return Ok(SupervisorEnd::Replaced),
                _ if is_local_run => return result.map(|_| SupervisorEnd::Exited),
                Ok(ProgramEnd::Completed) => {
                    tracing::info!("the program has exited successfully");
                    progress.exit =
                        Some(if clock.is_finished { ExitCause::StudyFinished } else { ExitCause::ProgramCompleted });
                    _ = self.write_progress(&progress).await.inspect_err(|error| tracing::warn!("{error:#}"));
                }
                Err(ref error) => tracing::warn!("{error:#}; see {}", program.get_log_path().display()),
            }
            if is_differential {
                sleep_until(clock.get_next_deadline(Instant::now())).await;
            }
            *self.activity.lock() = None;
            if result.is_err() {
                self.set_state(AgentState::Failed);
                // A finished study gets one more run, which can deliver its last results.
                progress.exit = first_clock.is_finished.then_some(ExitCause::StudyFinished);
                restart_delay = if step_count > 0 { MIN_RESTART_DELAY } else { clock.duration.min(2 * restart_delay) };
                sleep(if is_differential { Duration::ZERO } else { restart_delay }).await;
            }
        }
    }

    async fn wait_while_exited(&self, cause: Option<ExitCause>) {
        match cause {
            Some(ExitCause::ProgramCompleted) => {
                self.set_state(AgentState::Withheld);
                std::future::pending().await
            }
            Some(ExitCause::StudyFinished) => {
                while self.fetch_round().await.final_version.is_some() {
                    sleep(STUDY_LIST_INTERVAL).await;
                }
            }
            None => {}
        }
    }

    /// After a failure, the state stays `failed` until the program has ended a round.
    async fn run_program(
        &self,
        program: &Program<'_>,
        dataset: &Path,
        activity: &watch::Sender<Activity>,
    ) -> Result<ProgramEnd> {
        let mut output = Output::open(program.get_log_path(), self.study.kit.options.is_local_run)?;
        let mut changes = activity.subscribe();
        let report_steps = async {
            let mut reported_count = 0;
            while let Ok(step) = changes.wait_for(|it| it.step_count > reported_count).await.map(|it| *it) {
                self.set_state(if step.is_withheld { AgentState::Withheld } else { AgentState::Ready });
                reported_count = step.step_count;
            }
        };
        let result = tokio::select! {
            result = program.run_on_dataset(dataset, activity.clone(), &mut output) => result,
            () = report_steps => unreachable!("the caller holds a sender"),
        };
        if let Err(error) = &result {
            let (logs, hash) =
                (FailureLogs::new(&self.study.config, Arc::new(OsFileSystem)), self.approved.package.get_hash());
            let text = format!("{}\n{error:#}", output.get_tail().trim_end());
            if let Err(error) = run_blocking(move || logs.record_failure(hash, text.as_bytes())).await {
                tracing::warn!(%error, "cannot store the program's failure");
            }
        }
        result
    }
}
