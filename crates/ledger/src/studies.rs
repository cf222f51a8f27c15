//! The named studies, which the default study's [`Ledger`] contains; see journal/studies.md.
//!
//! Each is a [`Ledger`] of its own with a read-only copy of the accounts and the nodes, so the rules of one study have no
//! access to another. Its archive keys have a prefix. An index is never used again, because a node that was down may
//! still hold the blobs of a deleted study.

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_protocol::admin::{Account, ActionRecord, AdminAction, Role};
use moefed_protocol::limits::validate_name;
use moefed_protocol::study::{
    DEFAULT_STUDY_NAME, MAX_STUDY_COUNT, NewStudy, StudyInfo, StudySource, StudyState, format_study_id,
};
use moefed_protocol::{ApiError, ErrorCode, Hash, StripePlacement, StudyIndex, TimelineId, Version, quote_excerpt};
use moefed_record::hash_message;
use serde::{Deserialize, Serialize};

use crate::archive::{ArchiveRecords, format_manifest_key, format_study_key};
use crate::state::create_conflict;
use crate::{Command, Ledger, Operation, Outcome, Response};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Studies {
    pub by_index: BTreeMap<StudyIndex, Arc<Ledger>>,
    /// The index of the study that was created last.
    last_index: StudyIndex,
    /// The highest version that the restore of a named study has published.
    restored_version: Option<Version>,
}

/// A retry may have another restored version and timeline.
fn compute_creation_hash(study: &NewStudy) -> Hash {
    match &study.source {
        StudySource::Model { .. } => hash_message(study).into(),
        StudySource::Backup { restore } => hash_message(&(&study.members, &restore.backup, restore.reverted_to)).into(),
    }
}

fn append_study_records(archive: &mut ArchiveRecords, study: StudyIndex, records: ArchiveRecords) {
    archive.extend(records.into_iter().map(|(key, value)| (format_study_key(study, &key).into_owned(), value)));
}

impl Ledger {
    pub fn get_study_name(&self) -> &str {
        self.study_name.as_deref().unwrap_or(DEFAULT_STUDY_NAME)
    }

    pub fn is_default_study(&self) -> bool {
        self.study_name.is_none()
    }

    /// Returns the `cluster_id` of this study's manifests.
    pub fn format_study_id(&self) -> String {
        format_study_id(&self.cluster_id, self.study_name.as_deref(), self.get_ancestry().get_root().id)
    }

    /// A named study contains no other, so the methods from here on are for the default study's ledger.
    pub fn get_study(&self, index: StudyIndex) -> Option<&Self> {
        if index == StudyIndex::DEFAULT { Some(self) } else { self.studies.by_index.get(&index).map(Arc::as_ref) }
    }

    pub(crate) fn get_study_mut(&mut self, index: StudyIndex) -> Option<&mut Self> {
        if index == StudyIndex::DEFAULT { Some(self) } else { self.studies.by_index.get_mut(&index).map(Arc::make_mut) }
    }

    /// Yields the default study first.
    pub fn iterate_studies(&self) -> impl Iterator<Item = (StudyIndex, &Self)> + Clone {
        let named_studies = self.studies.by_index.iter().map(|(index, study)| (*index, study.as_ref()));
        std::iter::once((StudyIndex::DEFAULT, self)).chain(named_studies)
    }

    pub fn find_study(&self, name: &str) -> Option<(StudyIndex, &Self)> {
        self.iterate_studies().find(|(_, study)| study.get_study_name() == name)
    }

    /// The result is final, so a ledger of any age may be asked.
    pub fn is_study_deleted(&self, index: StudyIndex) -> bool {
        index <= self.studies.last_index && self.get_study(index).is_none()
    }

    pub fn count_deleted_studies(&self) -> usize {
        usize::from(self.studies.last_index.0) - self.studies.by_index.len()
    }

    /// Returns the highest version that a restore of the cluster or of any study has published.
    pub fn get_last_restored_version(&self) -> Option<Version> {
        self.get_restored_version().max(self.studies.restored_version)
    }

    pub fn list_studies(&self, account: &Account) -> Vec<StudyInfo> {
        let studies = self.iterate_studies().filter(|(_, study)| study.is_member(account));
        let describe_study = |(_, study): (_, &Self)| {
            let info = study.describe_study();
            StudyInfo { members: info.members.filter(|_| account.spec.role != Role::Site), ..info }
        };
        studies.map(describe_study).collect()
    }

    pub fn describe_study(&self) -> StudyInfo {
        StudyInfo {
            name: self.get_study_name().into(),
            id: self.get_ancestry().get_root().id,
            state: self.get_study_state(),
            version: self.latest_version,
            members: Some(self.members.clone()),
        }
    }

    /// Yields the distinct placements of each study's stripes.
    pub fn iterate_distinct_placements(&self) -> impl Iterator<Item = &StripePlacement> {
        self.iterate_studies().flat_map(|(_, study)| study.placement.stripes.iterate_distinct())
    }

    pub fn get_study_state(&self) -> StudyState {
        match self.get_final_version() {
            _ if !self.is_open() => StudyState::Importing,
            Some(_) => StudyState::Finished,
            None if self.is_paused => StudyState::Paused,
            None => StudyState::Open,
        }
    }

    /// Returns what requests and tasks that outlast this study's deletion read: a study that is not open, and that no
    /// account can use.
    pub fn create_tombstone(&self) -> Self {
        Self {
            cluster_id: self.cluster_id.clone(),
            study_name: self.study_name.clone(),
            feature_level: self.feature_level,
            layout: self.layout.clone(),
            placement: self.placement.clone(),
            nodes: self.nodes.clone(),
            latest_version: self.latest_version,
            open_round: self.latest_version.get_next(),
            versions: self
                .versions
                .get_key_value(&self.latest_version)
                .map(|(k, v)| (*k, v.clone()))
                .into_iter()
                .collect(),
            ..Self::default()
        }
    }

    /// The error is retryable, because the name may belong to a new study by now.
    pub fn check_not_deleted(&self) -> Result<(), ApiError> {
        let is_tombstone = !self.is_default_study() && !self.accounts.is_copy();
        if is_tombstone { Err(ApiError::unavailable("the study has just been deleted")) } else { Ok(()) }
    }

    fn copy_cluster_state(&mut self, cluster: &Self) {
        (self.accounts, self.nodes) = (cluster.accounts.create_copy(), cluster.nodes.create_copy());
        self.timelines.unconfirmed_restore.clone_from(&cluster.timelines.unconfirmed_restore);
    }

    /// Renews the named studies' outdated copies of the cluster's state, and returns their indexes.
    pub(crate) fn share_cluster_state(&mut self) -> Vec<StudyIndex> {
        let mut studies = std::mem::take(&mut self.studies.by_index);
        let outdated_studies = studies.iter_mut().filter(|(_, study)| {
            !(study.accounts.is_copy_of(&self.accounts) && study.nodes.is_copy_of(&self.nodes))
                || study.get_unconfirmed_restore() != self.get_unconfirmed_restore()
        });
        let renew_copy = |(index, study): (&StudyIndex, &mut Arc<Self>)| {
            Arc::make_mut(study).copy_cluster_state(self);
            *index
        };
        let indexes = outdated_studies.map(renew_copy).collect();
        self.studies.by_index = studies;
        indexes
    }

    pub(crate) fn apply_in_study(
        &mut self,
        index: StudyIndex,
        operation: Operation,
        time_ms: u64,
        archive: &mut ArchiveRecords,
    ) -> Response {
        if index == StudyIndex::DEFAULT || operation.is_cluster_wide() {
            return Err(ApiError::invalid_input("an InStudy operation needs a named study, and an operation of one"));
        }
        let charges = match &operation {
            Operation::WitnessCharges { site, privacy } => Some((site.clone(), *privacy)),
            _ => None,
        };
        let has_new_charges = charges.as_ref().map(|(site, privacy)| self.check_charges(site, privacy)).transpose()?;
        let study = self.get_study_mut(index);
        let study = study.ok_or_else(|| ApiError::new(ErrorCode::Forbidden, "the study has been deleted"))?;
        let mut records = ArchiveRecords::new();
        let response = match (&charges, has_new_charges) {
            (Some((site, privacy)), Some(has_new_charges)) => {
                study.check_open().and_then(|()| study.record_charges(site.clone(), *privacy, has_new_charges))
            }
            _ => study.apply(Command { time_ms, operation }, &mut records),
        }?;
        append_study_records(archive, index, records);
        self.privacy.charges_in_studies.extend(charges);
        self.remove_empty_nodes();
        Ok(response)
    }

    pub(crate) fn create_study(
        &mut self,
        operator: String,
        request: &NewStudy,
        timeline: TimelineId,
        time_ms: u64,
        archive: &mut ArchiveRecords,
    ) -> Response {
        let (name, genesis_hash) = (&request.name, Some(compute_creation_hash(request)));
        self.accounts.check_role(&operator, Role::Operator)?;
        validate_name("study", name)?;
        if let Some((_, study)) = self.find_study(name) {
            let is_retry = study.genesis_hash == genesis_hash
                && study.latest_version == study.get_ancestry().current.initial_version;
            let message = format!("study {name} already exists: choose another name, or delete it first");
            return if is_retry { Ok(Outcome::Applied) } else { Err(create_conflict(message)) };
        }
        self.check_study_count()?;
        let mut study = Self {
            cluster_id: self.cluster_id.clone(),
            study_name: Some(name.clone()),
            feature_level: self.feature_level,
            genesis_hash,
            ..Self::default()
        };
        study.copy_cluster_state(self);
        study.set_members(request.members.clone())?;
        let mut records = ArchiveRecords::new();
        match &request.source {
            StudySource::Model { layout, stripe_hashes, settings } => {
                study.initialize_model(layout, stripe_hashes, settings)?;
            }
            StudySource::Backup { restore } => study.restore_study(restore, time_ms, &mut records)?,
        }
        study.timelines.random_ids.insert(study.latest_version, timeline);
        study.reserve_import_space();
        self.check_space_for_study(&study)?;

        let index = StudyIndex(self.studies.last_index.0 + 1);
        append_study_records(archive, index, records);
        let action = AdminAction::CreateStudy { name: name.clone() };
        self.archive_action(&ActionRecord { request_id: 0, operator, time_ms, action, version: None }, archive);
        self.adopt_charges(&study.privacy.sites);
        self.studies.restored_version = self.studies.restored_version.max(study.get_restored_version());
        self.studies.last_index = index;
        self.studies.by_index.insert(index, study.into());
        Ok(Outcome::Applied)
    }

    fn check_study_count(&self) -> Result<(), ApiError> {
        if self.iterate_studies().count() >= MAX_STUDY_COUNT {
            return Err(create_conflict(format!("the cluster has {MAX_STUDY_COUNT} studies: delete a finished one")));
        }
        if self.studies.last_index == StudyIndex::MAX {
            let message = format!("the cluster has created {} studies: back it up and restore it", StudyIndex::MAX);
            return Err(create_conflict(message));
        }
        Ok(())
    }

    /// The sites' witnessed charges stay.
    pub(crate) fn delete_study(
        &mut self,
        name: &str,
        id: TimelineId,
        archive: &mut ArchiveRecords,
    ) -> Result<(), ApiError> {
        let study = self.find_study(name).filter(|(_, study)| study.get_ancestry().get_root().id == id);
        let (index, study) = study.ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, format!("unknown study {} with id {id}", quote_excerpt(name)))
        })?;
        if index == StudyIndex::DEFAULT {
            return Err(create_conflict("the default study cannot be deleted"));
        }
        // A study whose round cannot be published never finishes, but it can be paused.
        if study.get_study_state() == StudyState::Open {
            return Err(create_conflict(format!("study {name} is not finished or paused")));
        }
        let manifest_ids = study.archived_submissions.keys().chain(&study.released_manifests);
        let keys =
            study.iterate_archive_keys(study.latest_version).chain(manifest_ids.map(|id| format_manifest_key(*id)));
        append_study_records(archive, index, keys.map(|key| (key, Vec::new())).collect());
        self.studies.by_index.remove(&index);
        self.remove_empty_nodes();
        Ok(())
    }
}
