//! Which timeline a site has seen last, and the directory of each study's files.
//!
//! A study's layout, cache, spool and receipts are in `timelines/ID/`, named by the timeline that began it. Those of the
//! site's first study are in the state directory itself, where every release keeps them. A restore continues in its
//! study's directory: the cache is addressed by hashes, and each receipt names its timeline. The default study's
//! high-water mark, the privacy log and the patients' budgets belong to no timeline. For a named study, the state directory
//! in this module is `studies/NAME/`, and the next study is one that was created again under that name.
//!
//! An open site never changes its study. It records the position that the cluster reports, and the next one opens that.

use std::collections::BTreeMap;
use std::time::Duration;

use moefed_platform::process::run_blocking;
use moefed_protocol::api::{ClusterInfo, RoundInfo};
use moefed_protocol::{Ancestry, Hash, ModelLayout, TimelineId, Version};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::Site;
use super::cache::WeightsCache;
use super::round_watcher::{CLUSTER_FILE, HIGH_WATER_MARK_FILE, LAYOUT_FILE};
use super::spool::Spool;
use super::state_directory::{Durability, StateDirectory};
use crate::{ClientError, Result};

const TIMELINES_DIRECTORY: &str = "timelines";
const POSITION_FILE: &str = "position";
/// In each study's directory.
const ORIGIN_FILE: &str = "origin";
/// What releases up to 0.3.1 have in place of [`POSITION_FILE`].
const RESTORES_FILE: &str = "restores";
/// What release 0.3.0 has in place of [`ORIGIN_FILE`]: the study's first version, unless that is 0.
const STUDY_FILE: &str = "study";

/// After this time a site that has failed to reach a node is opened with the model that it has, so that it can spool.
const OFFLINE_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for a site whose connections are still being opened, as through a slow proxy or resolver.
const MAX_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Identifies the study that a directory's files came from. Only `study_id` is needed if both sides have it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    /// The timeline that began the study, if that was at feature level 5 or later.
    #[serde(default)]
    study_id: Option<TimelineId>,
    pub first_version: Version,
    /// The version that the latest restore or study began with, or 0.
    restored_version: Version,
    incarnation_id: Option<u64>,
    layout_hash: Option<Hash>,
    /// If no file names the study, the highest version that the state directory refers to.
    #[serde(skip)]
    highest_version: Option<Version>,
}

impl Origin {
    pub fn has_same_study(&self, other: &Self) -> bool {
        if let Some((id, other_id)) = self.study_id.zip(other.study_id) {
            return id == other_id;
        }
        let is_recreated = self.restored_version == other.restored_version
            && self.incarnation_id.zip(other.incarnation_id).is_some_and(|(id, other_id)| id != other_id);
        (self.first_version == other.first_version || self.highest_version >= Some(other.first_version))
            && !is_recreated
            && self.layout_hash.zip(other.layout_hash).is_none_or(|(hash, other_hash)| hash == other_hash)
    }

    fn format_directory_name(&self) -> String {
        let id = self.study_id.map(String::from);
        id.unwrap_or_else(|| format!("{:016x}", self.incarnation_id.unwrap_or(self.first_version.0)))
    }
}

/// The study and the timeline that a cluster has reported.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Position {
    pub origin: Origin,
    pub ancestry: Ancestry,
}

impl Position {
    pub fn from_round(round: &RoundInfo) -> Result<Self> {
        if round.layout_hash.is_none() {
            let message = "a node runs a release before 0.3.1: ask the cluster's operator to upgrade every node";
            return Err(ClientError::InvalidResponse(message.into()));
        }
        let ancestry = round.get_ancestry();
        let origin = Origin {
            study_id: Some(ancestry.get_root().id).filter(|id| id.is_random()),
            first_version: round.first_version,
            restored_version: ancestry.current.initial_version,
            incarnation_id: round.incarnation_id,
            layout_hash: round.layout_hash,
            highest_version: None,
        };
        Ok(Self { origin, ancestry })
    }
}

/// The directories of all studies that a site has been in.
pub(super) struct Studies {
    /// `None` until the site has reached a cluster.
    pub position: Option<Position>,
    /// That of the study of `position`.
    pub current: StateDirectory,
    pub others: Vec<StateDirectory>,
}

impl StateDirectory {
    /// Without [`ORIGIN_FILE`], which releases before 0.3.1 do not write, the origin is derived from the other files.
    fn read_origin(&self) -> Result<Option<Origin>> {
        let mut origin: Origin = self.read_record(ORIGIN_FILE)?.unwrap_or_default();
        if origin == Origin::default() {
            let info: Option<ClusterInfo> = self.read_record(CLUSTER_FILE)?;
            origin.first_version = info.map(|info| info.first_version).unwrap_or_default();
            origin.highest_version = self.list_bases()?.pop().max(self.read_record(HIGH_WATER_MARK_FILE)?);
        }
        if let Some(first_version) = self.read_record(STUDY_FILE)? {
            origin.highest_version = None;
            // Release 0.3.0 has joined another study, and has left the previous one's `ORIGIN_FILE`.
            if first_version != origin.first_version {
                origin = Origin { first_version, ..Origin::default() };
            }
        }
        if origin.layout_hash.is_none() {
            origin.layout_hash = self.read_record::<ModelLayout>(LAYOUT_FILE)?.as_ref().map(ModelLayout::compute_hash);
        }
        Ok(Some(origin).filter(|origin| *origin != Origin::default()))
    }

    pub(super) fn read_restores(&self) -> Result<BTreeMap<Version, Version>> {
        Ok(self.read_record(RESTORES_FILE)?.unwrap_or_default())
    }

    /// Only reads, so it works while another process has the site open.
    pub(super) fn read_studies(&self) -> Result<Studies> {
        let (stored, restores) = (self.read_record::<Position>(POSITION_FILE)?, self.read_restores()?);
        // Release 0.3.1 may have seen a later restore or study. Its files are all in the state directory itself.
        let is_current =
            |position: &Position| restores.keys().all(|version| *version <= position.origin.restored_version);
        let Some(position) = stored.clone().filter(is_current) else {
            let timelines = stored.iter().flat_map(|position| position.ancestry.iterate_timelines());
            let ids = timelines.map(|timeline| (timeline.initial_version, timeline.id)).collect();
            let position = self
                .read_origin()?
                .map(|origin| Position { ancestry: Ancestry::new(origin.first_version, &restores, &ids), origin });
            return Ok(Studies { position, current: self.clone(), others: self.list_timeline_directories()? });
        };
        let (mut current, mut others) = (None, Vec::new());
        for directory in [self.clone()].into_iter().chain(self.list_timeline_directories()?) {
            let origin = directory.read_origin()?;
            if current.is_none() && origin.is_some_and(|origin| origin.has_same_study(&position.origin)) {
                current = Some(directory);
            } else {
                others.push(directory);
            }
        }
        let current = current.unwrap_or_else(|| self.get_timeline_directory(&position.origin.format_directory_name()));
        others.retain(|directory| directory.get_path() != current.get_path());
        Ok(Studies { position: Some(position), current, others })
    }

    fn get_timeline_directory(&self, name: &str) -> Self {
        self.get_subdirectory(&format!("{TIMELINES_DIRECTORY}/{name}"))
    }

    fn list_timeline_directories(&self) -> Result<Vec<Self>> {
        let names = self.list_directory(TIMELINES_DIRECTORY)?.into_iter();
        Ok(names
            .filter(|name| name.parse::<TimelineId>().is_ok())
            .map(|name| self.get_timeline_directory(&name))
            .collect())
    }

    /// Like [`Self::read_studies`]. It creates the current directory, and leaves only the receipts in the others.
    pub(super) fn open_studies(&self) -> Result<Studies> {
        let studies = self.read_studies()?;
        if let Some(position) = &studies.position
            && studies.current.read_origin()?.is_none()
        {
            tracing::warn!(first_version = %position.origin.first_version, "the cluster has begun another study");
            studies.current.create_directory("")?;
            studies.current.write_origin(position)?;
        }
        for directory in &studies.others {
            WeightsCache::remove_files(directory)?;
            Spool::remove_files(directory)?;
        }
        Ok(studies)
    }

    pub(super) fn write_origin(&self, position: &Position) -> Result<()> {
        self.write_record(ORIGIN_FILE, &position.origin, Durability::Durable)
    }

    /// Release 0.3.1 may share the state directory, and needs `restores`.
    pub(super) fn write_position(&self, position: &Position, restores: &BTreeMap<Version, Version>) -> Result<()> {
        self.write_record(POSITION_FILE, position, Durability::Durable)?;
        if self.read_restores()?.last_key_value() < restores.last_key_value() {
            self.write_record(RESTORES_FILE, restores, Durability::Durable)?;
        }
        Ok(())
    }
}

impl Site {
    /// Opens the site again if the cluster has another study. It must have no clone.
    pub async fn join_current_study(self) -> Result<Self> {
        if !self.rounds.has_position() {
            return Ok(self);
        }
        let wait_until_offline = async {
            sleep(OFFLINE_CONFIRMATION_TIMEOUT).await;
            if !self.connection.has_unreachable_endpoint() {
                std::future::pending().await
            }
        };
        let max_duration =
            self.connection.options.timeout.clamp(OFFLINE_CONFIRMATION_TIMEOUT, MAX_CONFIRMATION_TIMEOUT);
        let is_replaced = tokio::select! {
            biased;
            result = timeout(max_duration, self.rounds.refresh_round()) => {
                matches!(result, Ok(Err(ClientError::StudyReplaced(_))))
            }
            () = wait_until_offline => false,
        };
        if !is_replaced {
            return Ok(self);
        }
        let (config, connection, directory) = ((*self.config).clone(), self.connection.clone(), self.directory.clone());
        let budget = self.submitter.budget.clone();
        let budget_state = budget.get_state().await?;
        run_blocking(move || {
            drop(self);
            Self::load_state(config, connection, directory, budget, budget_state)
        })
        .await
    }
}
