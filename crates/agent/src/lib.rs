//! `moefed site agent`: runs the approved package of each study that the site is in. See docs/site-guide.md.
//!
//! [`study`] decides which package may run, and reports the state. [`supervisor`] takes that package from its
//! [`environment`] through a run on synthetic patients to the data set, and restarts it. [`program`] is one such run in a
//! [`sandbox`], whose only way out is the [`broker`].
//!
//! The agent runs on the operating system only. It never opens a file that a package's program could have written.

mod broker;
mod environment;
mod files;
mod interpreter;
mod known_nodes;
mod output;
mod program;
mod sandbox;
mod study;
mod supervisor;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result};
use moefed_client::{ClientError, ClientOptions, PackageClient, create_transport, load_site_config};
use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, Link, LinkShape, OsFileSystem, Transport};
use moefed_protocol::config::SiteConfig;
use moefed_protocol::limits::validate_name;
use moefed_protocol::study::MAX_STUDY_COUNT;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::files::{is_acquired, open_lock_file};
use crate::interpreter::Interpreter;
use crate::known_nodes::KnownNodes;
use crate::sandbox::Sandbox;
use crate::study::{Study, StudyEnd};

/// How soon a change of the kit or of an approval applies.
const LOCAL_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const STUDY_LIST_INTERVAL: Duration = Duration::from_secs(10);
/// A request's failure is logged after this time. The agent then repeats the request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const REQUEST_RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct AgentOptions {
    /// Limits all studies together.
    pub link_shape: LinkShape,
    /// For `moefed run`: print the program's output, and end with the program instead of restarting it.
    pub is_local_run: bool,
}

/// One version of the kit.
struct Kit {
    path: PathBuf,
    config: SiteConfig,
    options: AgentOptions,
    transport: Arc<dyn Transport>,
    nodes: KnownNodes,
}

impl Kit {
    /// Returns what a sandbox must not contain. Only `dataset` and the data sets inside it are exempt.
    fn list_private_paths(&self, dataset: Option<&Path>) -> Vec<PathBuf> {
        let datasets =
            self.config.agent.datasets.values().filter(|path| dataset.is_none_or(|it| !path.starts_with(it)));
        let secrets = [&self.path, &self.config.state_directory].into_iter().chain(&self.config.privacy.key_file);
        secrets.chain(datasets).cloned().collect()
    }

    fn create_client(&self, config: &SiteConfig) -> Result<PackageClient> {
        let options = ClientOptions { timeout: REQUEST_TIMEOUT, ..ClientOptions::default() };
        Ok(PackageClient::open(
            &self.nodes.extend_config(config),
            options,
            Arc::new(OsFileSystem),
            self.transport.clone(),
        )?)
    }
}

/// Returns only an error of the start, or the result of a local run. Dropping the future ends every sandbox.
pub async fn run_agent(config_path: &Path, options: AgentOptions) -> Result<()> {
    let path = std::path::absolute(config_path)?;
    let mut config = load_site_config(&path)?;
    loop {
        let transport = create_transport(&config.connection, Some(Link::new(options.link_shape)))?;
        let nodes = KnownNodes::load(config.get_agent_directory().join("nodes"), config.connection.clone());
        let kit = Arc::new(Kit { path: path.clone(), config, options: options.clone(), transport, nodes });
        tokio::select! {
            result = supervise_studies(kit.clone()) => return result,
            () = wait_for_kit_change(&kit) => tracing::info!("the kit has changed; restarting every study"),
        }
        // An invalid kit may have been meant to revoke something, so nothing runs meanwhile.
        config = retry_until_success("read the kit", || async { load_site_config(&path) }).await;
    }
}

async fn wait_for_kit_change(kit: &Kit) {
    loop {
        sleep(LOCAL_CHECK_INTERVAL).await;
        let path = kit.path.clone();
        if !run_blocking(move || load_site_config(&path)).await.is_ok_and(|config| config == kit.config) {
            return;
        }
    }
}

async fn retry_until_success<T, E: Into<anyhow::Error>, F: Future<Output = Result<T, E>>>(
    action: &str,
    attempt: impl Fn() -> F,
) -> T {
    let mut logged_message = String::new();
    loop {
        let message = match attempt().await {
            Ok(value) => return value,
            Err(error) => format!("{:#}", error.into()),
        };
        if message != logged_message {
            tracing::warn!("cannot {action}, and will retry: {message}");
        }
        logged_message = message;
        sleep(REQUEST_RETRY_DELAY).await;
    }
}

async fn supervise_studies(kit: Arc<Kit>) -> Result<()> {
    let directory = kit.config.get_agent_directory();
    OsFileSystem.create_directory(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let lock = open_lock_file(&directory.join("lock"))?;
    if !is_acquired(lock.try_lock())? {
        return Err(ClientError::StateLocked(directory).into());
    }
    Sandbox::new(&kit.list_private_paths(None))?.run_to_success(&["true".into()]).await?;
    Interpreter::inspect(&kit.config.agent).await?;
    tracing::info!(site = kit.config.site, mode = %kit.config.privacy.get_mode(), "the agent has started");

    let cluster_config = SiteConfig { study: None, ..kit.config.clone() };
    let list_studies = || async { anyhow::Ok(kit.create_client(&cluster_config)?.list_studies().await?) };
    let (mut tasks, mut listed_flags) = (JoinSet::new(), BTreeMap::new());
    loop {
        let studies = retry_until_success("list the site's studies", list_studies).await;
        let mut names = Vec::from_iter(studies.into_iter().map(|study| study.name).take(MAX_STUDY_COUNT));
        // A name becomes a path.
        names.retain(|name| validate_name("study", name).is_ok());
        names.retain(|name| kit.config.study.as_ref().is_none_or(|study| study == name));
        for name in &names {
            if !listed_flags.contains_key(name) {
                let study = Study::new(kit.clone(), name)?;
                listed_flags.insert(name.clone(), study.is_listed.clone());
                tasks.spawn(study.follow_packages());
            }
        }
        listed_flags.iter().for_each(|(name, is_listed)| is_listed.store(names.contains(name), Ordering::Relaxed));
        tokio::select! {
            () = sleep(STUDY_LIST_INTERVAL) => {}
            Some(end) = tasks.join_next() => match end?? {
                StudyEnd::Unlisted(name) => _ = listed_flags.remove(&name),
                StudyEnd::ProgramExited => return Ok(()),
            }
        }
    }
}
