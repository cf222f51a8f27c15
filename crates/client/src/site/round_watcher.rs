//! What a site knows of the cluster: the model's layout, the latest round, and the highest version that it has seen.
//!
//! No version below the high-water mark is returned (P4), and the mark is durable before its version reaches the user.
//! Every round passes through [`RoundWatcher::observe_round`], which compares its position with that of the stored state.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use moefed_platform::process::{run_blocking, spawn};
use moefed_protocol::api::{ClusterInfo, RoundInfo};
use moefed_protocol::study::DEFAULT_STUDY_NAME;
use moefed_protocol::{Ancestry, FeatureLevel, ModelLayout, TimelineId, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

use super::state_directory::{Durability, StateDirectory};
use super::timelines::{Position, Studies};
use super::training_configs::TrainingConfigs;
use crate::connection::{Connection, Request};
use crate::{ClientError, Result};

pub(super) const HIGH_WATER_MARK_FILE: &str = "high-water-mark";
pub(super) const LAYOUT_FILE: &str = "layout";
pub(super) const CLUSTER_FILE: &str = "cluster";
/// Release 0.3.1 reads the second name, and fails on a feature level that it does not know.
const ENCODING_LIMITS_FILES: [&str; 2] = ["encoding-limits-5", "encoding-limits"];
/// After this time a call continues with what the site has stored.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const LAYOUT_RETRY_DELAY: Duration = Duration::from_millis(250);

/// The fields of a round that encoding depends on. They are stored, so that a site can spool while the cluster is down.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct EncodingLimits {
    pub feature_level: FeatureLevel,
    pub max_abs_delta: f32,
}

impl From<&RoundInfo> for EncodingLimits {
    fn from(round: &RoundInfo) -> Self {
        Self { feature_level: round.get_feature_level(), max_abs_delta: round.settings.max_abs_delta }
    }
}

pub(super) struct RoundWatcher {
    connection: Arc<Connection>,
    directory: StateDirectory,
    study_directory: StateDirectory,
    /// Has the files that are keyed by version. The default study's versions continue from its predecessor's, but a named
    /// study that is created again begins at 0.
    pub version_directory: StateDirectory,
    /// Every part of the site holds the watcher, so the lock outlives them all.
    pub directory_lock: Mutex<Option<Box<dyn Send + Sync>>>,
    pub training_configs: TrainingConfigs,
    /// The package that this site declares.
    pub package_hash: Mutex<Option<moefed_protocol::Hash>>,
    layout: OnceCell<Arc<ModelLayout>>,
    /// `None` while the state directory is empty.
    position: Mutex<Option<Position>>,
    encoding_limits: Mutex<Option<EncodingLimits>>,
    /// Orders the writes of the position, the origin and the limits.
    position_file_lock: Arc<Mutex<()>>,
    placement_epoch: AtomicU64,
    last_round: Mutex<Option<RoundInfo>>,
    high_water_mark: AtomicU64,
    /// Locked while it is written, so that the file never moves backwards.
    durable_high_water_mark: Mutex<Version>,
}

impl RoundWatcher {
    /// Reads the state directory, and so blocks.
    pub fn open(
        connection: Arc<Connection>,
        directory: StateDirectory,
        studies: &Studies,
        directory_lock: Box<dyn Send + Sync>,
    ) -> Result<Self> {
        let study_directory = studies.current.clone();
        let cluster_info: Option<ClusterInfo> = study_directory.read_record(CLUSTER_FILE)?;
        let layout: Option<Arc<ModelLayout>> = study_directory.read_record(LAYOUT_FILE)?;
        let is_default = connection.study == DEFAULT_STUDY_NAME;
        let version_directory = if is_default { &directory } else { &study_directory }.clone();
        let high_water_mark: Version = version_directory.read_record(HIGH_WATER_MARK_FILE)?.unwrap_or_default();
        cluster_info.iter().for_each(|info| connection.set_cluster_info(info));
        let info_directory = study_directory.clone();
        connection.cluster_info_writer.get_or_init(|| {
            Box::new(move |info| {
                let directory = info_directory.clone();
                Box::pin(
                    async move { directory.write_record_async(CLUSTER_FILE, info, Durability::Recomputable).await },
                )
            })
        });
        let watcher = Self {
            directory_lock: Mutex::new(Some(directory_lock)),
            package_hash: Mutex::default(),
            training_configs: TrainingConfigs::open(study_directory.clone())?,
            layout: OnceCell::new_with(layout.filter(|_| cluster_info.is_some())),
            // Nodes that release 0.3.1 listed have no zone, and are fetched again.
            placement_epoch: AtomicU64::new(cluster_info.map_or(0, |info| {
                if info.nodes.iter().all(|node| node.zone.is_some()) { info.placement_epoch } else { u64::MAX }
            })),
            position: Mutex::new(studies.position.clone()),
            encoding_limits: Mutex::new(
                directory.read_record(ENCODING_LIMITS_FILES[0])?.or(directory.read_record(ENCODING_LIMITS_FILES[1])?),
            ),
            position_file_lock: Arc::default(),
            last_round: Mutex::default(),
            high_water_mark: AtomicU64::new(high_water_mark.0),
            durable_high_water_mark: Mutex::new(high_water_mark),
            connection,
            directory,
            study_directory,
            version_directory,
        };
        *watcher.connection.study_id.lock() = watcher.get_root_id();
        Ok(watcher)
    }

    pub fn has_position(&self) -> bool {
        self.position.lock().is_some()
    }

    /// Asks one node, whose answer may be older than the high-water mark.
    pub async fn refresh_round(&self) -> Result<RoundInfo> {
        let round = self.connection.poll_round(None).await?;
        self.observe_round(&round).await.map(|()| round)
    }

    /// Like [`Self::refresh_round`], but returns `None` if the cluster is unavailable for [`CONFIRMATION_TIMEOUT`].
    pub async fn try_refresh_round(&self) -> Result<Option<RoundInfo>> {
        match timeout(CONFIRMATION_TIMEOUT, self.refresh_round()).await {
            Err(_) | Ok(Err(ClientError::Unavailable { .. })) => Ok(None),
            Ok(result) => result.map(Some),
        }
    }

    /// Nodes serve both without a quorum, so one that still holds an earlier study may answer. Only the round is current.
    async fn fetch_current_layout(&self) -> Result<(ClusterInfo, Arc<ModelLayout>)> {
        let (connection, started_at) = (&self.connection, Instant::now());
        loop {
            let layout = connection.request_json::<Arc<ModelLayout>>(Request::get("/v1/model".into()));
            let (info, layout, round) =
                tokio::try_join!(biased; connection.fetch_cluster_info(), layout, connection.poll_round(None))?;
            self.observe_round(&round).await?;
            if info.first_version == round.first_version && round.layout_hash == Some(layout.compute_hash()) {
                return Ok((info, layout));
            }
            let timeout = connection.options.timeout;
            if started_at.elapsed() >= timeout {
                let cause = "a node serves the layout of another study than the cluster's".into();
                return Err(ClientError::Unavailable { request: "GET /v1/model".into(), timeout, cause });
            }
            sleep(LAYOUT_RETRY_DELAY).await;
        }
    }

    pub async fn get_layout(&self) -> Result<Arc<ModelLayout>> {
        let fetch_layout = async || {
            let (info, layout) = Box::pin(self.fetch_current_layout()).await?;
            self.placement_epoch.store(info.placement_epoch, Ordering::Relaxed);
            self.study_directory.write_record_async(LAYOUT_FILE, layout.clone(), Durability::Recomputable).await?;
            self.study_directory.write_record_async(CLUSTER_FILE, info, Durability::Recomputable).await?;
            Ok(layout)
        };
        self.layout.get_or_try_init(fetch_layout).await.cloned()
    }

    pub fn get_last_round(&self) -> Option<RoundInfo> {
        self.last_round.lock().clone()
    }

    /// Repeats a long poll until its version has reached `minimum` and the high-water mark, and raises the mark.
    /// `maintain` runs between the polls.
    pub async fn poll_until<T, F: Future<Output = Result<T>>, M: Future<Output = ()>>(
        &self,
        minimum: Version,
        poll: impl Fn(Option<Version>) -> F,
        get_round: impl Fn(&T) -> &RoundInfo,
        maintain: impl Fn(RoundInfo) -> M,
    ) -> Result<T> {
        let (mut current_at, mut is_behind) = (Instant::now(), false);
        loop {
            let high_water_mark = self.get_high_water_mark();
            let must_wait = is_behind || minimum > high_water_mark;
            let response = poll(must_wait.then_some(minimum.max(high_water_mark))).await?;
            let round = get_round(&response);
            let timeout = self.connection.options.timeout;
            is_behind = round.version < high_water_mark && !self.is_created_again(round);
            if !is_behind {
                current_at = Instant::now();
                self.observe_round(round).await?;
                if round.version >= minimum {
                    self.training_configs.record_round(round).await;
                    return Ok(response);
                }
                maintain(round.clone()).await;
                if let Some(final_version) = round.final_version {
                    return Err(ClientError::StudyFinished(final_version));
                }
            }
            if is_behind && current_at.elapsed() >= timeout {
                let cause =
                    format!("the cluster is at version {}, but this site has seen {high_water_mark}", round.version);
                return Err(ClientError::Unavailable {
                    request: "waiting for the latest version".into(),
                    timeout,
                    cause,
                });
            }
        }
    }

    pub fn get_high_water_mark(&self) -> Version {
        Version(self.high_water_mark.load(Ordering::Relaxed))
    }

    /// Stores what has changed, such as a restore. Fails if the cluster has another study than this site was opened with.
    async fn check_position(&self, round: &RoundInfo) -> Result<()> {
        // Outdated nodes may have answered.
        if round.version < self.get_high_water_mark() && !self.is_created_again(round) {
            return Ok(());
        }
        let (stored, reported, limits) = (self.position.lock().clone(), Position::from_round(round)?, round.into());
        if stored.as_ref() == Some(&reported) && *self.encoding_limits.lock() == Some(limits) {
            return Ok(());
        }
        let is_replaced = stored.is_some_and(|stored| !stored.origin.has_same_study(&reported.origin));
        let (directory, study_directory) = (self.directory.clone(), self.study_directory.clone());
        // Only the default study's directory can be shared with release 0.3.1, which needs the restores.
        let restores =
            if self.connection.study == DEFAULT_STUDY_NAME { round.restores.clone() } else { Default::default() };
        let lock = self.position_file_lock.clone();
        let write_files = move || {
            let _file_guard = lock.lock();
            if is_replaced {
                directory.write_position(&reported, &restores)?;
                return Err(ClientError::StudyReplaced(reported.origin.first_version));
            }
            // The position selects a directory by its origin, so that is written first.
            study_directory.write_origin(&reported)?;
            directory.write_position(&reported, &restores)?;
            directory.write_record(ENCODING_LIMITS_FILES[0], &limits, Durability::Recomputable).map(|()| reported)
        };
        let position = run_blocking(write_files).await?;
        (*self.position.lock(), *self.encoding_limits.lock()) = (Some(position), Some(limits));
        *self.connection.study_id.lock() = self.get_root_id();
        Ok(())
    }

    async fn observe_round(&self, round: &RoundInfo) -> Result<()> {
        self.check_position(round).await?;
        self.high_water_mark.fetch_max(round.version.0, Ordering::Relaxed);
        *self.last_round.lock() = Some(round.clone());
        let has_placement = self.layout.initialized();
        if has_placement && self.placement_epoch.swap(round.placement_epoch, Ordering::Relaxed) != round.placement_epoch
        {
            let (connection, directory) = (self.connection.clone(), self.study_directory.clone());
            // An outdated placement costs time only, so nothing waits for the new one.
            spawn(async move {
                let info = connection.fetch_cluster_info().await?;
                directory.write_record_async(CLUSTER_FILE, info, Durability::Recomputable).await
            });
        }
        Ok(())
    }

    /// Must complete before a version is returned to the caller.
    pub async fn persist_high_water_mark(self: &Arc<Self>) -> Result<()> {
        let (watcher, version) = (self.clone(), self.get_high_water_mark());
        run_blocking(move || {
            let mut durable = watcher.durable_high_water_mark.lock();
            if *durable < version {
                watcher.version_directory.write_record(HIGH_WATER_MARK_FILE, &version, Durability::Durable)?;
                *durable = version;
            }
            Ok(())
        })
        .await
    }

    /// Returns the last known round if it has `level`, and otherwise asks the cluster, whose level may have risen.
    pub async fn get_round_for_level(&self, level: FeatureLevel) -> Result<RoundInfo> {
        match self.get_last_round().filter(|round| round.get_feature_level() >= level) {
            Some(round) => Ok(round),
            None => self.refresh_round().await,
        }
    }

    /// Returns the stored limits if they have `level`, or if the cluster, whose level may have risen, is unavailable.
    pub async fn get_encoding_limits(&self, level: FeatureLevel) -> Result<EncodingLimits> {
        let stored = *self.encoding_limits.lock();
        match stored {
            Some(limits) if limits.feature_level >= level => Ok(limits),
            Some(limits) => Ok(self.try_refresh_round().await?.as_ref().map_or(limits, Into::into)),
            None => Ok((&self.refresh_round().await?).into()),
        }
    }

    /// Returns the `max_abs_delta` that this site has seen last. It sends no request.
    pub fn get_known_delta_limit(&self) -> Option<f32> {
        self.encoding_limits.lock().map(|limits| limits.max_abs_delta)
    }

    pub fn get_first_version(&self) -> Version {
        self.position.lock().as_ref().map(|position| position.origin.first_version).unwrap_or_default()
    }

    /// Tells a named study from an earlier one of the same name. It is `None` for the default study.
    pub fn get_root_id(&self) -> Option<TimelineId> {
        let position = self.position.lock();
        position.as_ref().filter(|_| self.connection.study != DEFAULT_STUDY_NAME).map(|it| it.ancestry.get_root().id)
    }

    fn is_created_again(&self, round: &RoundInfo) -> bool {
        self.get_root_id().is_some_and(|id| id != round.get_ancestry().get_root().id)
    }

    pub fn get_ancestry(&self) -> Ancestry {
        self.position.lock().clone().unwrap_or_default().ancestry
    }
}
