//! One run of a package's command, with its sandbox and its broker.
//!
//! | In the study's directory | In the sandbox | Contents |
//! |---|---|---|
//! | `package/` | `/study`, read-only | The package's files |
//! | `site.toml` | `/study/site.toml`, read-only | A kit without the site's secrets |
//! | `broker.sock` | `/run/broker.sock` | The broker |
//! | `state/` | `/state` | The client's cache, spool and receipts |
//! | `synthetic/` | `/state` is its `state/` | What the synthetic run stores, and its budgets. It is removed afterwards |
//! | `lock` | Standard input | Locked until the sandbox's last process has ended, also after a crash of the agent |

use std::convert::Infallible;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use moefed_client::broker::RELEASE;
use moefed_platform::file_system::get_parent_directory;
use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, OsFileSystem};
use moefed_protocol::Hash;
use moefed_protocol::agent_config::{AgentConfig, BrokerConfig};
use moefed_protocol::config::{ConnectionConfig, SiteConfig, Token};
use moefed_protocol::privacy::{PrivacyConfig, PrivacyMode};
use rustix::fs::{CWD, Mode, OFlags};
use tokio::net::UnixListener;
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until};

use crate::broker::{Activity, Broker};
use crate::environment::Environment;
use crate::files::{LOCK_INTERVAL, is_acquired, measure_directory_bytes, remove_directory};
use crate::output::Output;
use crate::sandbox::Sandbox;
use crate::study::{ApprovedPackage, Study};

const KIT_FILE: &str = "site.toml";
const SOCKET_FILE: &str = "broker.sock";
const SOCKET_MOUNT_PATH: &str = "/run/broker.sock";
/// They select the machine's resources, or come from `moefed run`.
const INHERITED_VARIABLES: &[&str] = &[
    "CUDA_VISIBLE_DEVICES",
    "MOEFED_DOWNLINK_MBPS",
    "MOEFED_LAST_VERSION",
    "MOEFED_SITE_COUNT",
    "MOEFED_SITE_INDEX",
    "MOEFED_UPLINK_MBPS",
    "OMP_NUM_THREADS",
];
/// Enough for two versions of a 10 GB model, with its spool and its carried progress.
const DEFAULT_MAX_STATE_BYTES: u64 = 100 << 30;
const STATE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Counted from the synthetic run's last download, and at least [`SYNTHETIC_TIMEOUT_ROUND_COUNT`] rounds.
const MIN_SYNTHETIC_TIMEOUT: Duration = Duration::from_secs(600);
const SYNTHETIC_TIMEOUT_ROUND_COUNT: u32 = 3;

pub(crate) enum ProgramEnd {
    /// The program has exited with status 0, or has ended a round on the synthetic patients.
    Completed,
    /// It has seen a round of another package, and has nothing left to deliver.
    Replaced,
}

pub(crate) struct Program<'a> {
    study: &'a Study,
    approved: &'a ApprovedPackage,
    directory: PathBuf,
    pub environment: Environment,
}

impl<'a> Program<'a> {
    pub async fn install(study: &'a Study, approved: &'a ApprovedPackage, environment: Environment) -> Result<Self> {
        let directory = study.config.get_agent_study_directory();
        OsFileSystem.create_directory(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let program = Self { study, approved, directory, environment };
        let _lock = program.wait_for_previous_sandbox().await?;
        program.remove_foreign_state().await?;
        let (package, path) = (approved.package.clone(), program.directory.join("package"));
        remove_directory(&path).await?;
        run_blocking(move || package.extract(&path)).await?;
        Ok(program)
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join("output.log")
    }

    /// The lock is on a new FIFO, in which a program can store nothing, and leave nothing for a later synthetic run.
    async fn wait_for_previous_sandbox(&self) -> Result<File> {
        let path = self.directory.join("lock");
        let open_lock = || rustix::fs::open(&path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).map(File::from);
        if path.exists() {
            let previous_lock = open_lock().with_context(|| format!("cannot open {}", path.display()))?;
            while !is_acquired(previous_lock.try_lock())? {
                sleep(LOCK_INTERVAL).await;
            }
            fs::remove_file(&path)?;
        }
        rustix::fs::mkfifoat(CWD, &path, Mode::RUSR).with_context(|| format!("cannot create {}", path.display()))?;
        let lock = open_lock()?;
        Ok(lock.try_lock().map(|()| lock)?)
    }

    /// What a program stored must not reach one that is approved for another data set, or for a later study of this name.
    async fn remove_foreign_state(&self) -> Result<()> {
        let path = self.directory.join("state-owner");
        let owner = format!("{}\n{}\n", self.approved.study_identity, self.approved.package.get_spec().dataset);
        if path.try_exists()? && fs::read(&path)? == owner.as_bytes() {
            return Ok(());
        }
        remove_directory(&self.directory.join("state")).await?;
        Ok(run_blocking(move || {
            OsFileSystem.sync_directory(get_parent_directory(&path))?;
            OsFileSystem.write_file_atomically(&path, owner.as_bytes())
        })
        .await?)
    }

    pub async fn run_on_synthetic_patients(
        &self,
        activity: watch::Sender<Activity>,
        output: &mut Output,
    ) -> Result<ProgramEnd> {
        let (lock, directory) = (self.wait_for_previous_sandbox().await?, self.directory.join("synthetic"));
        remove_directory(&directory).await?;
        let mut sandbox = self.environment.create_sandbox(&self.study.kit.list_private_paths(None))?;
        let patients = self.directory.join("package").join(&self.approved.package.get_spec().synthetic_patients);
        sandbox.mount_read_only(patients, "/dataset");
        let broker = Broker::new(self.study, self.approved, Some(&directory), activity.clone())?;
        let wait_for_timeout = async {
            loop {
                let Activity { downloaded_at, clock, .. } = *activity.borrow();
                let timeout = MIN_SYNTHETIC_TIMEOUT.max(SYNTHETIC_TIMEOUT_ROUND_COUNT * clock.duration);
                let timeout_text = humantime::format_duration(timeout);
                ensure!(downloaded_at.elapsed() < timeout, "the program has ended no round in {timeout_text}");
                sleep_until(downloaded_at + timeout).await;
            }
        };
        // In differential mode, the program would hold its step until the end of the round.
        let privacy = PrivacyMode::Public.into();
        let result = tokio::select! {
            result = self.run_command(sandbox, broker, privacy, directory.join("state"), lock, output) => result,
            result = wait_for_timeout => result,
        };
        let _lock = self.wait_for_previous_sandbox().await?;
        remove_directory(&directory).await.and(result)
    }

    pub async fn run_on_dataset(
        &self,
        dataset: &Path,
        activity: watch::Sender<Activity>,
        output: &mut Output,
    ) -> Result<ProgramEnd> {
        let lock = self.wait_for_previous_sandbox().await?;
        let mut sandbox = self.environment.create_sandbox(&self.study.kit.list_private_paths(Some(dataset)))?;
        sandbox.mount_read_only(dataset, "/dataset");
        let broker = Broker::new(self.study, self.approved, None, activity)?;
        let privacy = PrivacyConfig { key_file: None, ..self.study.config.privacy.clone() };
        self.run_command(sandbox, broker, privacy, self.directory.join("state"), lock, output).await
    }

    fn format_kit(&self, privacy: PrivacyConfig) -> Result<String> {
        let config = &self.study.config;
        // The client derives a key and its first node from the token, so this differs between sites and is stable.
        let token = Hash(blake3::derive_key("moefed sandbox token 1", config.token.0.as_bytes()));
        let broker = BrokerConfig {
            release: RELEASE.into(),
            socket: SOCKET_MOUNT_PATH.into(),
            package_hash: self.approved.package.get_hash(),
        };
        Ok(toml::to_string(&SiteConfig {
            format: config.format,
            cluster_id: config.cluster_id.clone(),
            site: config.site.clone(),
            study: config.study.clone(),
            token: Token(token.to_string()),
            state_directory: "/state".into(),
            connection: ConnectionConfig { ca_file: None, ..config.connection.clone() },
            privacy,
            reviewers: Vec::new(),
            agent: AgentConfig { broker: Some(broker), ..AgentConfig::default() },
        })?)
    }

    /// The sandbox mounts the socket's inode, so no process of an earlier sandbox reaches this broker.
    fn bind_socket(&self) -> Result<UnixListener> {
        _ = fs::remove_file(self.directory.join(SOCKET_FILE));
        // A socket's path has at most 107 bytes.
        let directory = File::open(&self.directory)?;
        let listener = UnixListener::bind(format!("/proc/self/fd/{}/{SOCKET_FILE}", directory.as_raw_fd()));
        listener.with_context(|| format!("cannot create a socket in {}", self.directory.display()))
    }

    async fn run_command(
        &self,
        mut sandbox: Sandbox,
        broker: Broker,
        privacy: PrivacyConfig,
        state_directory: PathBuf,
        lock: File,
        output: &mut Output,
    ) -> Result<ProgramEnd> {
        OsFileSystem.create_directory(&state_directory)?;
        fs::write(self.directory.join(KIT_FILE), self.format_kit(privacy)?)?;
        let listener = self.bind_socket()?;
        for entry in self.directory.join("package").read_dir()? {
            let entry = entry?;
            if entry.file_name() != KIT_FILE {
                sandbox.mount_read_only(entry.path(), Path::new("/study").join(entry.file_name()));
            }
        }
        sandbox
            .mount_read_only(self.directory.join(KIT_FILE), "/study/site.toml")
            .mount_read_only(self.directory.join(SOCKET_FILE), SOCKET_MOUNT_PATH)
            .mount_writable(&state_directory, "/state")
            .set_working_directory("/study")
            .inherit_variables(INHERITED_VARIABLES)
            .set_variable("MOEFED_SITE_CONFIG", "/study/site.toml")
            .set_variable("MOEFED_DATASET", "/dataset")
            .set_variable("MOEFED_PACKAGE_HASH", self.approved.package.get_hash().to_string())
            .set_variable("PYTHONUNBUFFERED", "1");
        if self.study.config.agent.allow_gpu {
            sandbox.share_gpus()?;
        }
        tokio::select! {
            status = sandbox.run(&self.approved.package.get_spec().command, lock, output) => match status? {
                status if status.success() => Ok(ProgramEnd::Completed),
                status => bail!("the program ended with {status}"),
            },
            end = broker.serve(listener) => end,
            result = self.watch_state_size(state_directory) => match result? {},
        }
    }

    async fn watch_state_size(&self, directory: PathBuf) -> Result<Infallible> {
        let max_bytes = self.study.config.agent.max_state_bytes.unwrap_or(DEFAULT_MAX_STATE_BYTES);
        loop {
            let root = directory.clone();
            let byte_count = run_blocking(move || measure_directory_bytes(root)).await;
            let byte_count = byte_count.with_context(|| format!("cannot measure {}", directory.display()))?;
            ensure!(
                byte_count <= max_bytes,
                "the program stores {byte_count} bytes, but agent.max_state_bytes is {max_bytes}"
            );
            sleep(STATE_CHECK_INTERVAL).await;
        }
    }
}
