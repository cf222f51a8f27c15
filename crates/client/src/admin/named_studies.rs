//! Lists, creates, restores and deletes the studies of a running cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_protocol::admin::AdminAction;
use moefed_protocol::backup::Restore;
use moefed_protocol::config::AdminConfig;
use moefed_protocol::study::{DEFAULT_STUDY_NAME, NewStudy, StudyInfo, StudyMembers, StudySource, StudyState};
use moefed_protocol::{ApiError, ErrorCode, ModelLayout, Settings, Version, quote_excerpt};

use super::model::hash_model;
use super::restore::prepare_request;
use super::{Admin, BackupDamage, BackupDirectory, Predecessor};
use crate::connection::Request;
use crate::{Result, StripeSource};

/// What a study is created from, besides the weights.
#[derive(Clone)]
pub struct StudySpec {
    pub name: String,
    pub members: StudyMembers,
    pub layout: ModelLayout,
    pub settings: Settings,
}

impl Admin {
    /// Returns a client of the study `name`, with the same tokens. It sends no request.
    pub fn select_study(&self, name: &str) -> Result<Self> {
        if name == self.get_study_name() {
            return Ok(self.clone());
        }
        let config = AdminConfig { study: Some(name.into()), ..AdminConfig::clone(&self.config) };
        Self::open(config, self.reader.options.clone(), self.transport.clone())
    }

    pub fn get_study_name(&self) -> &str {
        self.config.get_study()
    }

    /// Returns the studies that this account can use, whichever this client addresses.
    pub async fn list_studies(&self) -> Result<Vec<StudyInfo>> {
        let cluster = self.select_study(DEFAULT_STUDY_NAME)?;
        match cluster.reader.request_json(Request::get("/v1/studies".into())).await {
            // Nodes of release 0.3.1 lack the endpoint.
            Err(error) if error.get_api_code() == Some(ErrorCode::NotFound) => {
                let round = cluster.get_round().await?;
                let state = match (round.final_version, round.remaining_ms) {
                    (Some(_), _) => StudyState::Finished,
                    (None, None) => StudyState::Paused,
                    (None, Some(_)) => StudyState::Open,
                };
                let (name, id) = (DEFAULT_STUDY_NAME.into(), round.get_ancestry().get_root().id);
                Ok(vec![StudyInfo { name, id, state, version: round.version, members: Some(StudyMembers::default()) }])
            }
            result => result,
        }
    }

    /// Describes the study that this client addresses.
    pub async fn get_study(&self) -> Result<StudyInfo> {
        let study = self.list_studies().await?.into_iter().find(|study| study.name == self.get_study_name());
        let message = format!("unknown study {}", quote_excerpt(self.get_study_name()));
        Ok(study.ok_or_else(|| ApiError::new(ErrorCode::NotFound, message))?)
    }

    async fn request_study(&self, study: &NewStudy) -> Result<StudyInfo> {
        let (cluster, request) =
            (self.select_study(DEFAULT_STUDY_NAME)?, Request::post_json("/v1/studies".into(), study));
        match cluster.get_operator()?.request_json(request).await {
            Err(error) if error.get_api_code() == Some(ErrorCode::NotFound) => {
                let message = "a further study needs release 0.4.0: upgrade every node first";
                Err(ApiError::new(ErrorCode::Conflict, message).into())
            }
            result => result,
        }
    }

    /// Adds a study with `model` as version 0, opens its first round, and returns its client. After an interruption, the
    /// same call completes it.
    pub async fn create_study(&self, spec: StudySpec, model: Arc<dyn StripeSource>) -> Result<Self> {
        let StudySpec { name, members, layout, settings } = spec;
        let (client, shared_layout) = (self.select_study(&name)?, Arc::new(layout.clone()));
        let hashes = hash_model(&shared_layout, &model).await?;
        let source = StudySource::Model { layout, stripe_hashes: hashes.clone(), settings };
        if self.request_study(&NewStudy { name, members, source }).await?.state == StudyState::Importing {
            client.complete_import(&shared_layout, &hashes, model).await?;
        }
        Ok(client)
    }

    /// Adds the study of `backup` as `name`, and returns the version that publishes its weights. `restore` and `damage` are
    /// from [`Self::plan_restore`]. Members whose accounts the cluster lacks are left out. After an interruption, the same
    /// call completes it.
    pub async fn restore_study(
        &self,
        name: &str,
        backup: &BackupDirectory,
        restore: &Restore,
        damage: &BackupDamage,
    ) -> Result<Version> {
        let (client, restore) = (self.select_study(name)?, prepare_request(restore, damage)?);
        let accounts = self.select_study(DEFAULT_STUDY_NAME)?.list_accounts().await?;
        let (names, mut members) =
            (BTreeSet::from_iter(accounts.iter().map(|it| &it.name)), restore.backup.members.clone());
        members.sites.iter_mut().chain([&mut members.operators]).for_each(|it| it.retain(|name| names.contains(name)));
        let study = self
            .request_study(&NewStudy { name: name.into(), members, source: StudySource::Backup { restore } })
            .await?;
        if study.state == StudyState::Importing {
            client.complete_restore(backup, damage).await?;
        }
        Ok(study.version)
    }

    /// Follows [`Self::complete_restore`] of the cluster's `backup`, whose version is `version`. Returns each named study's
    /// version and damage. A study that fails does not keep the others from being restored.
    pub async fn restore_named_studies(
        &self,
        backup: &BackupDirectory,
        version: Version,
    ) -> BTreeMap<String, Result<(Version, BackupDamage)>> {
        let mut results = BTreeMap::new();
        for name in &backup.get_ledger().named_studies {
            let restore_study = async {
                let backup = backup.open_study(name).await?;
                let (mut restore, damage) = self.plan_restore(&backup, Vec::new(), &Predecessor::default()).await?;
                if version > restore.backup.version {
                    restore.version = version;
                }
                Ok((self.restore_study(name, &backup, &restore, &damage).await?, damage))
            };
            results.insert(name.clone(), restore_study.await);
        }
        results
    }

    /// Deletes a finished, paused or importing study with all its weights and records. The sites' charges stay.
    pub async fn delete_study(&self, study: &StudyInfo) -> Result<()> {
        let action = AdminAction::DeleteStudy { name: study.name.clone(), id: study.id };
        self.select_study(DEFAULT_STUDY_NAME)?.execute(action).await.map(drop)
    }
}
