//! Operators' actions. Each one that succeeds is archived, and a retry returns its first result.

use std::collections::{BTreeMap, VecDeque};

use moefed_protocol::admin::{ActionRecord, ActionRequest, AdminAction, Role};
use moefed_protocol::study::StudyMembers;
use moefed_protocol::{ApiError, FeatureLevel, Hash, Settings, Version};
use moefed_record::encode_message;
use serde::{Deserialize, Serialize};

use crate::archive::{ArchiveRecords, encode_value, format_action_key};
use crate::state::create_conflict;
use crate::{Ledger, NodeState, Outcome, Response};

/// The number of actions whose retries are recognized without `ActionLog::results`.
const RECENT_ACTION_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RecentAction {
    /// The hash of the operator's name and the request.
    request_hash: Hash,
    time_ms: u64,
    version: Option<Version>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ActionLog {
    pub action_count: u64,
    recent_actions: VecDeque<RecentAction>,
    /// From feature level 4 on, the `time_ms` and `version` of every action but a close, by [`hash_action`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    results: BTreeMap<Hash, (u64, Option<Version>)>,
}

fn hash_request(operator: &str, request: &ActionRequest) -> Hash {
    Hash::compute(&encode_message(&(operator, request)))
}

/// Covers the part of a request that its record keeps.
fn hash_action(operator: &str, request_id: u64, action: &AdminAction) -> Hash {
    Hash::compute(&encode_message(&(operator, request_id, action)))
}

impl Ledger {
    /// Returns the number of action records in the archive.
    pub fn get_action_count(&self) -> u64 {
        self.actions.action_count
    }

    pub fn check_expected_settings(&self, expected: Option<&Settings>) -> Result<(), ApiError> {
        if expected.is_some_and(|expected| expected.convert_to(self.feature_level, &self.settings) != self.settings) {
            return Err(create_conflict("the settings differ from expected_settings: read them again"));
        }
        Ok(())
    }

    /// Returns whether the log has `record`. It is false below feature level 4.
    pub(crate) fn has_action(&self, record: &ActionRecord) -> bool {
        self.actions.results.contains_key(&hash_action(&record.operator, record.request_id, &record.action))
    }

    /// Returns the `time_ms` and `version` of `request` if `operator` has executed it.
    pub fn find_action_result(&self, operator: &str, request: &ActionRequest) -> Option<(u64, Option<Version>)> {
        let request_hash = hash_request(operator, request);
        let recent = self.actions.recent_actions.iter().find(|recent| recent.request_hash == request_hash);
        let find_earlier_result =
            || self.actions.results.get(&hash_action(operator, request.request_id, &request.action)).copied();
        recent.map(|it| (it.time_ms, it.version)).or_else(find_earlier_result)
    }

    pub(crate) fn execute_action(
        &mut self,
        operator: String,
        request: ActionRequest,
        time_ms: u64,
        archive: &mut ArchiveRecords,
    ) -> Response {
        let request_hash = hash_request(&operator, &request);
        let first_result = self.find_action_result(&operator, &request);
        let ActionRequest { request_id, action, expected_settings } = request;
        if let Some((time_ms, version)) = first_result {
            return Ok(Outcome::Action(ActionRecord { request_id, operator, time_ms, action, version }));
        }
        if action.is_cluster_wide() || matches!(action, AdminAction::SetStudyOperators { .. }) {
            self.accounts.check_role(&operator, Role::Operator)?;
        }
        self.check_operator(&operator)?;
        self.check_expected_settings(expected_settings.as_deref())?;
        let version = self.perform_action(&action, time_ms, archive)?;
        let record = ActionRecord { request_id, operator, time_ms, action, version };
        self.archive_action(&record, archive);
        if self.actions.recent_actions.len() == RECENT_ACTION_COUNT {
            self.actions.recent_actions.pop_front();
        }
        self.actions.recent_actions.push_back(RecentAction { request_hash, time_ms, version });
        Ok(Outcome::Action(record))
    }

    pub(crate) fn archive_action(&mut self, record: &ActionRecord, archive: &mut ArchiveRecords) {
        archive.push((format_action_key(self.actions.action_count), encode_value(record)));
        self.actions.action_count += 1;
        self.index_action(record);
    }

    pub(crate) fn index_action(&mut self, record: &ActionRecord) {
        // An operator may close every round, and a second close of a round has no effect.
        if self.feature_level >= FeatureLevel::V4 && !matches!(record.action, AdminAction::CloseRound { .. }) {
            let hash = hash_action(&record.operator, record.request_id, &record.action);
            self.actions.results.entry(hash).or_insert((record.time_ms, record.version));
        }
    }

    /// Returns the version that the action publishes, if any.
    pub(crate) fn perform_action(
        &mut self,
        action: &AdminAction,
        time_ms: u64,
        archive: &mut ArchiveRecords,
    ) -> Result<Option<Version>, ApiError> {
        match action {
            AdminAction::CloseRound { round } => {
                return self.close_round_manually(*round, time_ms, archive).map(|()| Some(*round));
            }
            AdminAction::RevertModel { version } => return self.begin_revert(*version, time_ms, archive).map(Some),
            AdminAction::PauseRounds => self.is_paused = true,
            AdminAction::FinishStudy => return self.finish_study(time_ms, archive).map(Some),
            AdminAction::ResumeRounds => {
                (self.is_finished, self.read_only_version) = (false, None);
                if std::mem::take(&mut self.is_paused) {
                    self.restart_period(time_ms);
                }
            }
            AdminAction::UpdateSettings { settings } => {
                settings.validate()?;
                self.check_reservations(settings)?;
                let settings = settings.convert_to(self.feature_level, &self.settings);
                self.change_best_metric(settings.best_metric.as_deref());
                self.settings = settings;
                self.settings.limit_automatic_reservations();
                self.expire_pending_submissions();
                self.release_expired_data();
            }
            AdminAction::PinVersion { version } => self.pin_version(*version)?,
            AdminAction::UnpinVersion { version } => {
                self.pinned_versions.remove(version);
                self.release_expired_data();
            }
            AdminAction::AddAccounts { accounts } => self.accounts.add_accounts(accounts)?,
            AdminAction::SetAccountState { name, state } => {
                self.check_state_changeable(name)?;
                self.change_account(name, |accounts| accounts.set_state(name, *state))?;
            }
            AdminAction::RotateToken { name, token_hash } => {
                self.change_account(name, |accounts| accounts.rotate_token(name, *token_hash))?;
            }
            AdminAction::PublishPackage { package } => self.publish_package(package)?,
            AdminAction::ConfirmRestore => self.confirm_restore(time_ms),
            AdminAction::CreateStudy { .. } => return Err(ApiError::invalid_input("POST /v1/studies creates a study")),
            AdminAction::DeleteStudy { name, id } => self.delete_study(name, *id, archive)?,
            AdminAction::SetStudySites { sites } => {
                self.set_members(StudyMembers { sites: sites.clone(), ..self.members.clone() })?;
            }
            AdminAction::SetStudyOperators { operators } => {
                self.set_members(StudyMembers { operators: operators.clone(), ..self.members.clone() })?;
            }
            AdminAction::AddNode { node } => self.add_node(node)?,
            AdminAction::DrainNode { name } => self.retire_node(name, NodeState::Draining)?,
            AdminAction::RemoveNode { name } => self.retire_node(name, NodeState::Removing)?,
        }
        Ok(None)
    }
}
