//! The client of one training site.
//!
//! [`Site`] has three parts, and [`interface`] passes its calls to them:
//! - [`round_watcher`] knows the layout, the round, the highest version seen and the [`timelines`]. The other two depend on it.
//! - [`downloader`] brings a version into the [`cache`], and [`background_download`] completes it during the training.
//! - [`submitter`] takes deltas through [`prepare`] into the [`spool`], and from there through [`upload`] to the cluster.
//!   [`early_upload`] and [`backfill`] overlap the last two for a large input, and [`submissions`] remembers each
//!   input's id and receipt, by which [`repetition`] recognizes a retry.

mod backfill;
mod background_download;
mod cache;
mod cache_files;
mod check;
mod downloader;
mod early_upload;
mod encoder;
mod interface;
mod known_nodes;
mod largest_delta;
mod link_budget;
mod link_rates;
mod maintenance;
mod metrics;
mod package;
mod prepare;
mod private_release;
mod repetition;
mod round_watcher;
mod router_decay;
mod screening;
mod spool;
pub(crate) mod state_directory;
mod statistics;
mod stripe_downloads;
mod submissions;
mod submitter;
mod timelines;
mod training_configs;
mod upload;

use std::path::Path;
use std::sync::Arc;

use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, Link, LinkShape, OsFileSystem, Transport, load_config};
use moefed_protocol::config::SiteConfig;

pub use self::check::{AddressCheck, CheckReport, CheckStage, LinkCheck, check_site};
use self::downloader::Downloader;
pub use self::downloader::SyncOutcome;
pub use self::prepare::{PreparedSubmission, SubmissionInput};
use self::round_watcher::RoundWatcher;
pub use self::screening::ScreenedInput;
use self::spool::Spool;
use self::state_directory::StateDirectory;
pub use self::statistics::StatisticDefinitions;
pub use self::submissions::{RETAINED_BASE_COUNT, fetch_receipts, read_receipts};
use self::submitter::Submitter;
use crate::connection::{Connection, create_transport};
use crate::options::select_study;
use crate::{BudgetService, BudgetState, ClientError, ClientOptions, LocalBudget, Result};

/// Clones share one state directory. Calls may run concurrently, and dropping a call's future cancels it safely.
#[derive(Clone)]
pub struct Site {
    config: Arc<SiteConfig>,
    connection: Arc<Connection>,
    directory: StateDirectory,
    rounds: Arc<RoundWatcher>,
    downloader: Arc<Downloader>,
    submitter: Submitter,
    uplink_sharing: Arc<parking_lot::Mutex<link_budget::UplinkSharing>>,
}

/// Reads the site's configuration file and makes its paths absolute, because the working directory may change.
/// [`crate::STUDY_VARIABLE`] replaces its `study`.
pub fn load_site_config(path: &Path) -> Result<SiteConfig> {
    let mut config: SiteConfig = load_config(path)?;
    let path = std::path::absolute(path).map_err(ClientError::wrap_io(path))?;
    config.resolve_paths(path.parent().unwrap_or(Path::new("")));
    select_study(&mut config.study, None)?;
    Ok(config)
}

impl Site {
    /// Opens the site of the configuration file at `config_path`, on the real disk and network.
    pub async fn connect(config_path: &Path, options: ClientOptions, link_shape: LinkShape) -> Result<Self> {
        Self::connect_to_study(config_path, None, options, link_shape).await
    }

    /// Like [`Self::connect`]. `study` replaces the one of the environment and of the file.
    pub async fn connect_to_study(
        config_path: &Path,
        study: Option<String>,
        options: ClientOptions,
        link_shape: LinkShape,
    ) -> Result<Self> {
        let mut config = load_site_config(config_path)?;
        select_study(&mut config.study, study)?;
        let options = ClientOptions { max_uplink_mbps: link_shape.uplink_mbps, ..options };
        if let Some(broker) = config.agent.broker.clone() {
            return crate::broker::open_site(config, options, broker).await;
        }
        let transport = create_transport(&config.connection, Some(Link::new(link_shape)))?;
        Self::open(config, options, Arc::new(OsFileSystem), transport).await?.join_current_study().await
    }

    /// Locks and reads the study's part of the state directory. It sends no request.
    pub async fn open(
        config: SiteConfig,
        options: ClientOptions,
        file_system: Arc<dyn FileSystem>,
        transport: Arc<dyn Transport>,
    ) -> Result<Self> {
        let connection = Connection::open_for_site(&config, options, transport)?;
        let budget = LocalBudget::open_with_connection(&config, file_system.clone(), connection.clone()).await?;
        Self::open_with_connection(config, connection, file_system, Arc::new(budget)).await
    }

    /// Like [`Self::open`]. The site reaches the patients' budgets, their key and the privacy log only through `budget`.
    pub async fn open_with_budget(
        config: SiteConfig,
        options: ClientOptions,
        file_system: Arc<dyn FileSystem>,
        transport: Arc<dyn Transport>,
        budget: Arc<dyn BudgetService>,
    ) -> Result<Self> {
        let connection = Connection::open_for_site(&config, options, transport)?;
        Self::open_with_connection(config, connection, file_system, budget).await
    }

    async fn open_with_connection(
        config: SiteConfig,
        connection: Arc<Connection>,
        file_system: Arc<dyn FileSystem>,
        budget: Arc<dyn BudgetService>,
    ) -> Result<Self> {
        let (directory, state) =
            (StateDirectory::new(file_system, config.get_study_directory()), budget.get_state().await?);
        run_blocking(move || Self::load_state(config, connection, directory, budget, state)).await
    }

    fn load_state(
        config: SiteConfig,
        connection: Arc<Connection>,
        directory: StateDirectory,
        budget: Arc<dyn BudgetService>,
        budget_state: BudgetState,
    ) -> Result<Self> {
        let directory_lock = directory.lock()?;
        directory.claim_identity(&config)?;
        connection.observe_restores(&directory.read_restores()?);
        let studies = directory.open_studies()?;
        studies.position.iter().for_each(|it| connection.observe_restored_version(it.ancestry.current.initial_version));
        let study_directory = studies.current.clone();
        study_directory.remove_replaced_nodes(&config.connection.addresses)?;
        link_rates::restore_rates(&directory, &connection)?;
        let rounds = Arc::new(RoundWatcher::open(connection.clone(), directory.clone(), &studies, directory_lock)?);
        let is_charged = |id| budget_state.charged_submissions.contains(&id);
        let spool = Spool::open(study_directory.clone(), config.privacy.get_mode(), is_charged)?;
        let downloader =
            Arc::new(Downloader::open(connection.clone(), directory.clone(), study_directory.clone(), rounds.clone())?);
        let config = Arc::new(config);
        let submitter = Submitter {
            config: config.clone(),
            connection: connection.clone(),
            directory: directory.clone(),
            study_directory,
            other_study_directories: studies.others.into(),
            rounds: rounds.clone(),
            cache: downloader.cache.clone(),
            spool: Arc::new(spool),
            budget,
            uploads: Default::default(),
            prepare_lock: Arc::default(),
            maintenance_lock: Arc::default(),
            privacy_file_lock: Arc::default(),
        };
        Ok(Self { config, connection, directory, rounds, downloader, submitter, uplink_sharing: Arc::default() })
    }

    /// Disposes of a forked child's copy of the site. The child's descriptors of the locks are closed, so that the
    /// locks end with the parent. The rest is leaked, because its sockets and its epoll instance are the parent's.
    pub fn discard_after_fork(self) {
        self.rounds.directory_lock.lock().take();
        self.submitter.budget.discard_after_fork();
        std::mem::forget(self);
    }
}
